# An erasure missed a lost database that a recovery had only fenced

**Found by** an independent test of regions.

**How it showed.** A follower lost its commit store with a dropped copy. After `drop --forever` in both regions and a promotion, `recover` and `undrop` brought it back.

**Cause.** The search for lost databases of the name took a fence for proof of a recovery. A follower's `recover` fences each copy and is then refused, and any recovery can be killed there.

**Fix.** A fenced database counts as recovered only if an id that was claimed for it has a checkpoint. A follower recovers nothing, so `drop --forever` there deletes the name's lost copies that have no name.

**Test.** `regions/erasure_in_both_regions_leaves_copy`.

**Cost.** A few listings for each fenced id of the name.
