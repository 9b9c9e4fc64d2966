# A group without packs marked a bare mount point

**Found by** an independent tester of the marks in the pack store, on 2c59ea92.

**How it showed.** The first upgraded server of two groups started once without its mount. The group that had no packs marked the bare folder, and
from then on the cluster refused its real store.

**Cause.** A group looked only for its own packs.

**Fix.** If it has none, and no group of its cell has a mark, it looks for the others' packs. It passes over a group that is down, so that this
stops no folds: if all that have packs are down just then, it can still be misled.

**Test.** `a_group_without_packs_does_not_mark_a_bare_mount_point`.

**Cost.** More reads before a cell's first mark.
