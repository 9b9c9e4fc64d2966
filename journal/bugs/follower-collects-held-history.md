# A follower collected history that its source held

**Found by** an independent test of the operator's commands.

**How it showed.** A hold was placed while `follow` was down. After a planned promotion the new region showed the hold, and refused held versions as expired.

**Cause.** A mirror's horizon went by the present.

**Fix.** It goes by the time up to which the mirror has heard from its source, which never passes a change of policy that it lacks. A purge would then have kept rows in silence, so it waits for the mirror, or fails.

**Test.** `a_follower_collects_nothing_that_a_hold_of_which_it_has_not_heard_may_cover`.

**Cost.** While `follow` is down, a follower frees no more history and can't purge.
