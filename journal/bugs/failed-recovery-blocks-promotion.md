# A recovery that had failed blocked every planned promotion

**Found by** an independent test of the operator's commands.

**How it showed.** `promote` named a lost database that no command could find or drop.

**Cause.** An id that was reserved for a recovery counted as a lost database.

**Fix.** It counts only if the follower has a copy.

**Test.** `a_recovery_that_has_failed_in_the_source_holds_up_no_promotion`.

**Cost.** None.
