# A `follow` that waited for its source through a promotion never fenced it

**Found by** an independent test of the operator's commands.

**How it showed.** It exited when the source answered, and both regions acknowledged commits.

**Cause.** It read the follower's ties once, before the wait.

**Fix.** It reads them after each try for the source, and knows that by its identity as well as its URL.

**Test.** `a_follow_that_waits_for_its_source_through_a_promotion_fences_it`.

**Cost.** None.
