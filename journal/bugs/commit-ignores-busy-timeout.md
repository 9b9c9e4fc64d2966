# A large commit ignored its busy timeout

**How it showed.** `server/commit_ignores_busy_timeout`: a COMMIT with a timeout of 0.1 s waited behind a lock for minutes.

**Cause.** The client said `GiveUp` once. An owner that was still storing the commit's pages had nothing to withdraw.

**Fix.** The client says it again every 250 ms, until it has its answer. That works wherever the request is, and with earlier servers.

**Still open.** A commit that is put off because its tenant's waiters have no memory left is sent again until `PAGEFOLD_TIMEOUT`
(`security/memory_wait_ignores_busy_timeout`). `GiveUp` does not help, since the server has nothing to withdraw, and the client treats the refusal as an outage.

**Test.** `a_commit_whose_time_runs_out_before_it_meets_the_lock_is_busy`.

**Cost.** None.
