# A purge left a deleted row in the first cell

**Found by** an independent test of the operator's tools.

**How it showed.** A cluster of two groups was recovered in place with one, and later got a second group with a cell of its own. `gc --purge` and `drop --forever` succeeded, and the row stayed for good.

**Cause.** The old group's packs stay in the first cell, under ids that now lead to the new one. Reads and listings fell back to the first cell. Deletes did not, and a delete of what is missing succeeds.

**Fix.** A pack that its own cell does not give is deleted in the first too, and that cell's mark must be there before and after.

**Not chosen.** Deleting every pack in the first cell too. Each cell's collection would then need that one.

**Test.** `erasure/purge_misses_packs_left_in_first_cell`, which failed before.

**Cost.** Deleting a pack outside the first cell takes two more reads of one byte, or three calls in all. Deleting one that is gone already needs the first cell. Packs that an earlier purge has missed stay.
