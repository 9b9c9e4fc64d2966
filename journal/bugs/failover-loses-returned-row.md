# A failover lost a row that `RETURNING` had given

**Found by** outside readers of 0f4ad6b, in their check of the promises.

**How it showed.** `promises/failover_loses_returned_row`: an insert outside a transaction gave its id, the owner was killed before the statement was
reset, and another writer's row got that id.

**Cause.** Only a lock that the application had asked for could be reclaimed. The one that such a statement takes could not, nor could a predicate lock.

**Fix.** Every reservation is [reclaimed](../lock-recovery.md). A predicate lock is described to the new owner, which checks it again and takes over its
loose ids. It is not announced until the commits that it rests on are durable. One that had been converted is converted again.

**Test.** In `writers/reclaiming.rs`: `a_row_that_is_out_under_the_lock_outlasts_a_failover`, and the two tests of predicate locks, with exact and loose ids.
`a_commit_that_an_outage_fails_at_its_reset_fails_the_next_use` counted on this bug to lose its row. Its writer now sleeps through the failover, and it asserts the same.

**Cost.** After a failover, writes stop for 3 s longer in a database that has just used `RETURNING` outside a transaction. That ends 2 to 3 s after the
last such statement, or up to 10 s if they come and go. The first after a quiet spell waits for a write of the manifest, and a predicate lock may wait for one write
of the log. With 60 such writers, two kills and a pause of the owner, the longest stops were 3.3 to 3.7 s and none of 60,769 rows was lost.
0f4ad6b stopped for 0.3 to 0.7 s, and lost 125 of 66,514. The effect on throughput was not measured apart from that. No format changes. Both the extension and the servers need this release.
