# A large commit ignored its busy timeout

**Found by** outside readers of 0f4ad6b.

**How it showed.** `server/commit_ignores_busy_timeout`: a COMMIT with a timeout of 0.1 s waited behind a lock for minutes.

**Cause.** The client said `GiveUp` once. An owner that was still storing the commit's pages had nothing to withdraw.

**Fix.** The client says it again every 250 ms, until it has its answer. That works wherever the request is, and with earlier servers.

A writer that was put off because its tenant had no memory left was still sent again until `PAGEFOLD_TIMEOUT`
(`security/memory_wait_ignores_busy_timeout`). The server had nothing to withdraw, and the client took the refusal for an outage. It now knows that refusal by its
words, which earlier servers share, and asks the busy handler between its tries. Readers and the holders of locks go on trying as before.

**Test.** `a_commit_whose_time_runs_out_before_it_meets_the_lock_is_busy` and `a_writer_that_finds_no_memory_to_wait_in_is_busy_when_its_own_timeout_says`.

**Cost.** None.
