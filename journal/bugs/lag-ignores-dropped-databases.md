# The lag left out dropped databases that were still to be copied

**Found by** an independent reading of the code.

**How it showed.** `through` passed commits that an `undrop` after a forced promotion would have lacked.

**Cause.** Only live databases counted.

**Fix.** A dropped one counts until it is settled.

**Test.** `the_lag_counts_a_dropped_database_that_has_yet_to_be_copied`.

**Cost.** None.
