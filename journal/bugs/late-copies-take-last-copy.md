# The last copy of a pack was deleted as a cancelled retirement's leftover

**Found by** an independent test of [the fix for late copies](late-copy-outlives-its-original.md), which made it happen unasked.

**How it showed.** A retirement into the first cell was cancelled while that was unmounted. The retired cell then lost a pack, and reads fell back to its copy. A server that started deleted that, and so did a second `--cancel`.

**Cause.** A missing original was taken for one that had been deleted.

**Fix.** A copy without an original stays while a manifest, a fork's reference or a checkpoint lists its layer, or its id is fenced and not released. A checkpoint's stays if its cell has none as new.

**Not chosen.** Putting the copy back. That could race with a purge, and bring deleted rows back.

**Test.** `cells/late_copies_take_last_copy`, which failed before.

**Cost.** Deleting such a copy needs every etcd group to answer. The late copy of a pack that was cut off a layer stays as long as that layer.
