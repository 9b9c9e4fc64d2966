# In Python, work ran again though its thread had saved something, or would

**Found by** someone during the work on this release. The finder was not recorded.

**How it showed.** A payment was saved twice in three ways. A function under `@pagefold.retry` gave it to a pool, and then lost. A request gave it to a pool, and then
[began again under the lock](request-left-half-done.md). And a request saved it on a bare connection in a `finally` block, as it was unwound for that.

**Cause.** Only the middlewares followed threads, and beginning again did not ask what a repeat asks.

**Fix.** Every attempt follows its threads and jobs, and theirs in turn, and counts their commits on bare connections. One that has a helper at work does not begin again, and goes on without the lock.
If it has saved something by the time it has unwound, it gets a busy error.

**Test.** In `tests/tests/clients/package.py`: `test_nor_is_one_whose_thread_or_job_has_committed`. In `middleware.py`:
`test_it_does_not_begin_again_while_a_job_of_its_own_may_still_commit` and the next. The one before them shows that an asynchronous view still does begin again.

**Cost.** `@pagefold.retry` and `pagefold.transaction` now wrap `Thread.start` and `submit` too, and pass a busy error on if a thread that the attempt has started goes on.
