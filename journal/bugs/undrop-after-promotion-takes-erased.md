# `undrop` after a promotion took an earlier tenant's database

**Found by** an independent test of the operator's commands.

**How it showed.** Of two drops of one name while `follow` was down, the first counted as the last.

**Cause.** A copy whose original was deleted got the present as the date of its drop.

**Fix.** It gets the date in the original's tombstone. A copy whose original was brought back and dropped again is made anew with that date.

**Test.** `drops_that_are_followed_late_keep_their_order`.

**Cost.** One read of a checkpoint for each such drop.
