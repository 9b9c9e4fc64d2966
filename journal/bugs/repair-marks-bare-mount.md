# `recover --from` takes a bare mount point for a new pack store

**Found by** an independent tester of the marks in the pack store, on 2c59ea92.

**How it showed.** A lone server's mount was missing, and `recover --from BACKUP --verify` was run, and failed. Once the mount was back, the real store was refused.

**Cause.** Every `recover --from` has lost marks replaced, and a bare mount point looks like a new store. The old mark is forgotten.

**Still open, rank 3.** No fix was tried. Accepting the former mark too would hide that what was folded meanwhile is only in the bare folder.
The [README](../../README.md#known-issues) has the way out.

**Test.** `backups/repair_marks_bare_mount`, which is expected to fail.

**Cost.** None.
