# A follower's repair lost a dropped database

**Found by** an independent test of regions.

**How it showed.** A damaged copy was dropped for good, as the manual says, while the source's drop could be undone. It was never copied again, and `promote` said that it had every commit.

**Cause.** [An earlier fix](erased-database-returns-to-follower.md) took the follower's tombstone for an erasure. But a repair and the first half of an erasure are the same command on the same state.

**Fix.** While the source has a database, the follower gets it. A copy that replaces a deleted one has the date of that one's tombstone, and is deleted once the original is, since the operator has then deleted it in both regions. `drop --forever` says what the other region keeps. Copying it only at `promote` was turned down, since a forced promotion would lack it.

**Test.** `regions/follower_repair_loses_dropped_database` and `a_dropped_copy_that_is_deleted_is_made_afresh_until_its_original_is_deleted_too`.

**Cost.** An erasure that begins in the follower is complete only once `follow` or `promote` has seen the source's.
