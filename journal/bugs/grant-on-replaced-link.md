# After a reset, a holder's commit waited for its own lock

**Found by** an independent check of the promises on 634d205, which counted one lost row of `RETURNING` in each of two runs. be8351f has it too. The staged case does not show it on 0f4ad6b.

**How it showed.** A connection was granted a lock, the link was reset, and another connection of the process made a new link before the grant was read. With a `busy_timeout` of 20 ms
the commit was busy, and a row that had been given was lost. Staged, that happened to one row in six.

**Cause.** The holder took the process's present link for the one that had its lock. So it did not reclaim the lock before its commit, which waited behind it until the next heartbeat.

**Fix.** The first request after a grant always reclaims the lock.

**Test.** `nor_does_one_whose_grant_lay_unread_while_another_connection_replaced_the_link`.

**Cost.** One small message for each hold of a lock, and no round trip. Not measured.
