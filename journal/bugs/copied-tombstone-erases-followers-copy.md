# A copied tombstone erased the follower's copy

**Found by** an independent test of the fixes to regions.

**How it showed.** After `drop --forever` in the source alone, a restarted `follow` or a `promote` deleted the follower's dropped copy for good.

**Cause.** [An earlier fix](follower-repair-loses-dropped-database.md) took any tombstone in the follower with the date of the copy's drop for an operator's erasure there. `follow` copies the source's tombstone, which has that date.

**Fix.** A tombstone counts only if the source has none of that id.

**Test.** `regions/copied_tombstone_erases_followers_copy`.

**Cost.** Two more searches of the checkpoints, for a dropped copy that has a tombstone of its date.
