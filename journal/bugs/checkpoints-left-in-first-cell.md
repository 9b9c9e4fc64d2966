# `recover` missed the checkpoints that were left in the first cell

**Found by** an independent test of [the fix for packs that are left there](purge-misses-packs-in-first-cell.md).

**How it showed.** A cluster of two groups was recovered in place with one, and then got a second group with a cell of its own.

1. Its first `recover --release` succeeded and released nothing of the old second group, so a deleted row stayed for good.
2. If some of that group's databases had yet to be recovered, `recover` called them damaged.

**Cause.** Their checkpoints and fences are in the first cell, and a listing for one id asks only that id's own.

**Fix of the first.** A release that finds no checkpoint looks for a fence in the first cell. If there is one, it fences the id in its own cell too, and goes on with the first cell's folder. Holds and references count as ever.

**Test.** `backups/release_misses_packs_left_in_first_cell`, which failed before.

**Cost.** One more listing for such an id, which needs the first cell.

## The second is open

It fails and loses nothing: `operator/recovery_misses_checkpoints_left_in_first_cell`. With those folders in the new cell, it succeeds. These cures were weighed, and none was built:

| what was considered | why not |
| --- | --- |
| Falling back to the first cell in every listing of checkpoints. | Each cell would need that one to open a database, and a cancelled retirement's old copies there would count as checkpoints. |
| The same for a recovery alone. | It puts its fence in the new cell, where an old cluster that still runs does not look. That one would go on deleting packs which the recovered database needs. |
| Fencing in both cells, and then copying the checkpoints over. | This is the likeliest cure. It must tell them from a cancelled retirement's copies, and a release must then delete both. |
