# A lock ended before its commit was durable

**Found by** an independent test of failover, on 5645dc8.

**How it showed.** The owner was replaced while a holder's commit had waited two seconds for etcd. The new owner let others in at once. The holder's `COMMIT` was busy, and rows that a lone `INSERT … RETURNING` had given were lost, with no error in Python.

**Cause.** A reservation ends as its commit is ordered. Two seconds later the owner took the lock for unused, and removed its generation from the manifest, over another connection than the log's. A successor that finds no generation has no grace period.

**Fix.** The first tick that finds no holder notes the newest ordered version, and the generation stays until that is durable. Waiting for an empty queue of commits would have been simpler, but a busy database never has one, and would pay a grace period at every failover.

**Test.** `a_lock_can_be_reclaimed_from_the_next_owner_until_its_commit_is_durable`.

**Cost.** None outside such an outage.
