# A request that was read late lifted a fence

**Found by** an independent test of the operator's commands.

**How it showed.** `promote --follower-was-not-promoted` stalled, succeeded on its retry, and arrived again after a promotion. Both regions took writes. A late `AddFollower` likewise undid `--forget-follower`.

**Cause.** Changes of the ties had no condition.

**Fix.** `ChangeFrom` names the serial that the command has read. The operator's word ends a doubt only through `Reassure`, which names a run and a moment.

**Test.** `an_operators_word_that_is_read_late_lifts_no_fence_and_ends_no_doubt` and `a_request_of_follow_that_is_read_late_brings_back_no_forgotten_follower`.

**Cost.** A command of version 5 can't lift a fence.
