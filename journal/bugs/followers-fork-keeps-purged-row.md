# A follower's fork kept a purged row of its parent

**Found by** an independent test of erasure.

**How it showed.** A fork from before a row shared a pack with its parent. In the follower, the parent's purge succeeded and the row stayed in the fork's packs.

**Cause.** A fork that is copied whole gets its own copy of that pack, with the parent's later versions, and is nobody's relative.

**Fix.** Its owner rewrites such a layer without those versions, as after a move to another cell. That also mends copies that were made earlier. It is done in the background, so a purge in a copy's first moments can still precede it.

**Test.** `regions/followers_fork_keeps_purged_row`.

**Cost.** One layer of each such fork is written again.
