# A paused source acknowledged a commit after a forced promotion

**Found by** an independent test of the operator's commands.

**How it showed.** The commit was under way at the pause, and the new region lacked it.

**Cause.** The guard was asked only as a commit came in.

**Fix.** It is asked again as any answer says that a commit is saved, also to a client that asks after one, and after an admin's change.
At first such a client never got an answer. It settles an unknown commit before its next snapshot, so it could not read the old source either, which failed a test now and then. After 5 s it now gets a final refusal.

A source that is only cut off still goes on. It can't tell a follower that was promoted from one that was lost, so either it stops whenever `follow` or the second region is away, or the operator's word counts. A lease that `follow` renews would be the first. It was not built, since the manual lets `follow` be down for any length of time.

**Test.** `a_source_that_wakes_after_a_promotion_acknowledges_no_commit_that_was_under_way`.

**Cost.** A shared count of references and one atomic load for each commit; not measured. Such a commit ends with an unknown outcome.
