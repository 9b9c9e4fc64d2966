# A slow disk wedged a lone server that had many databases

**Found by** the test suite, in which a test failed now and then.

**How it showed.** Tests of `failed_requests` failed now and then on a busy machine: one server said for 15 s that its commit store did not answer.
With 1,500 new databases, and then syncs of 25 to 50 ms, `pagefold serve` opened no more databases and grew to over 400 threads. Nothing was lost.

**Cause.** Each write to the embedded store had its own thread and its own sync. Once the databases' chores came faster than the disk synced, callers
gave up after 1.5 s and tried again, behind all the writes that they had left.

**Fix.** All writes that wait share the next transaction, in their order, so a write waits for two syncs at most.

**Test.** `writes_that_wait_for_a_slow_disk_hold_up_no_read_and_are_made_in_order` in crates/store/src/embedded.rs.

**Cost.** A write that fails now fails those that share its transaction, with an unknown outcome. `hot` on a lone server is [as fast as it was](../benchmark-runs.md#what-the-fixes-since-0f4ad6b-cost).
