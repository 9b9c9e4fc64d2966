# After a power loss, one broken link kept a group down for minutes

**Found by** outside readers of 0f4ad6b.

**How it showed.** `cluster/broken_link_stalls_restart`.

**Cause.** The two voters that start first were chosen by their logs alone, and the third waited for them.

**Fix.** The second is one that reaches the first. One that has started and turns out not to makes way. If the two that can't talk both have every commit, the third starts
too. No majority can lack the latest log, as before: a voter that lacks it still never runs beside another that does.

**Test.** `behind_a_broken_link_two_voters_start_that_can_talk`. `no_admission_makes_a_majority_that_lacks_the_latest_log` now covers broken links too.

**Cost.** None. Such a start waits 8 s to be sure of the link.
