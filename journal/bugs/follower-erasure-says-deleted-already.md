# A follower's erasure was said to be refused after the source's

**Reported by** an independent test of regions: once `follow` has copied the source's log, the follower's `drop --forever` would take the source's entry for its own.

**Not reproduced.** Its script never showed that in CI, nor in three more runs. The check for a repeated command counts only entries from the drop's date on. The copy has the date of the original's tombstone, and the entry is dated before that.

**A wrong guess.** We first left copied entries out of the check. Its test passed without that too. And the change would have let the command delete an *earlier* drop of the name, if the erased database never had a copy. It was undone.

**Test.** `the_sources_erasure_is_not_taken_for_one_in_the_other_region`. The script now has to pass.
