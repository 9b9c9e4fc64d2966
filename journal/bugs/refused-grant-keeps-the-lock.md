# A grant that was refused at the last moment kept the lock for 3 s

**Found by** an independent tester of 67125d3.

**How it showed.** `replicas/election_strands_relayed_lock`: with relays, an election in etcd left a database's lock with nobody, and its writers were busy.

**Cause.** The sequencer had granted the lock when the owner found its lease overdue, and refused. Nothing took the grant back, and the client went on over another link.

**Fix.** A grant is guarded by `Undelivered` until it has an answer, so any refusal or cancellation takes it back. The client's next try [frees it too](../names-for-holds.md).

**Test.** `a_grant_whose_answer_fails_is_taken_back`.

**Cost.** None on the way of a grant that succeeds.
