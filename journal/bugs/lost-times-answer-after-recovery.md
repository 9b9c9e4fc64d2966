# After a recovery from a live cluster, the time of a lost commit gave an older state

**Found by** an independent tester of the promises, on be8351f. 0f4ad6b has it too.

**How it showed.** A new cluster ran `recover` on the pack store of a live one, which acknowledged commits for some 4 s more. `at=` their times
opened with no error, and gave the checkpoint's state: 1 row, where that very commit had made 94.

**Cause.** The lost interval ends when the database is adopted. That was at the start of the 10 s in which the old cluster hears of its fence. Only the naming waited.

**Fix.** The recovery waits right after it has announced its fences, before it chooses a checkpoint or adopts anything. An old cluster that is
[cut off from the pack store](old-cluster-commits-after-recovery.md) still goes on past the interval.

**Test.** `the_time_of_a_commit_that_the_old_cluster_took_during_a_recovery_is_refused_as_lost`.

**Cost.** Packs are no longer checked or copied during the wait, so such a recovery takes up to 10 s longer.
