# A commit gave up after 8 seconds of an outage, whatever its timeout

**Found by** an independent test of failover, on 5645dc8.

**How it showed.** While etcd was restarted, a `COMMIT` was busy after about 8 s, though `PAGEFOLD_TIMEOUT` was 60 s.

**Cause.** The log's writer gives up after 5 s. If the store had never taken the write, the owner answered with a refusal that clients take as final.

**Fix.** It tells them to ask again.

**Test.** `a_commit_that_the_store_never_took_is_to_be_sent_again`.

**Cost.** If a store stays out of reach, a commit fails only after its whole timeout.

**A first form was undone.** A store that is full refuses in the same way. Its commits then waited for the whole timeout, and lost the reason, which failed `a_full_disk_refuses_commits_and_loses_nothing`.
The store now tells `Unreached` from `Refused`, and only the first is tried again. `failover/commit_gives_up_early_in_outage` passes with that.
