# `recover` leaves no tombstone for a drop whose time is up (open)

**Found by** an independent tester of operations. 0f4ad6b has it too.

**How it showed.** The commit store was lost after a drop's time was up, and before the orphan scan had purged it. `recover --release` exited with 0, twice, and the packs stayed.
A backup that had not run during the drop's window kept the database as live, and `recover --from` brought it back so. Nothing is lost.

**Cause.** `plan` finds nothing to bring back, and `forget_the_gone` fences only ids that the cluster knows. `--release` passes over a folder with no fence, and `keep_the_rest` in a backup heeds only tombstones.

**Still open, rank 3.** No fix was tried. Two were considered: to have a backup take a dropped checkpoint whose time is up for a tombstone, and to have `--release` fence and end such a database.
Both delete data on the word of a checkpoint alone, which does not show an `undrop` that only the lost commit store knew of. There was no time to test that, and the bug only keeps too much.

**Test.** `backups/expired_drop_gets_no_tombstone`, which is expected to fail.

**Cost.** None.
