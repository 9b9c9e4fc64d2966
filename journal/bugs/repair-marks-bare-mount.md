# `recover --from` takes a bare mount point for a new pack store

**Found by** an independent tester of the marks in the pack store, on 2c59ea92.

**How it showed.** A lone server's mount was missing, and `recover --from BACKUP --verify` was run, and failed. Once the mount was back, the real store was refused.

**Cause.** Every `recover --from` has lost marks replaced, and a bare mount point looks like a new store. The old mark is forgotten.

**Still open, rank 3.** Accepting both marks was tried by hand, by copying the new mark into the real store. The server took that store and `status` passed,
but a database that had been folded meanwhile gave I/O errors, since its packs were only in the bare folder. That is worse than the refusal.

Nor can the mark wait for the repair to succeed. After a true loss, a backup that is older than the last fold fails in just this way, and the new store must be taken all the same.
The server sees the same empty folder in both cases, so only the operator can tell them apart. To ask for a new option would stop the documented repair of a lost store.
Left to try: take the former store back once it is seen to have every pack that the cluster names.
The [README](../../docs/known-issues.md) has the way out.

**Test.** `backups/repair_marks_bare_mount`, which is expected to fail.

**Cost.** None.
