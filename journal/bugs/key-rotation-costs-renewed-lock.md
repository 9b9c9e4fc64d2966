# A holder lost its lock when the key of its former token was removed

**Found by** an independent test of failover, on 5645dc8.

**How it showed.** A worker was in `BEGIN EXCLUSIVE` through the three steps of a rotation. At the last, another writer committed, and the worker's `COMMIT` was busy.

**Cause.** The holder's link still showed the old token, and the server freed the lock of a link without a token at once.

**Fix.** Such a link is treated as one that has ended, so its holder has 1.5 s to come back. The heartbeat is denied, reads the file, and does. To read the file with each heartbeat was
rejected: a new token that the servers do not trust yet would then cost a lock that the old one could have kept.

**Test.** `failover/key_rotation_costs_renewed_lock`.

**Cost.** Others wait 1.5 s for the lock of a revoked token, which can commit nothing meanwhile.
