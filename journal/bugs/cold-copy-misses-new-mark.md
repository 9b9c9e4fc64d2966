# A cold copy from before a pack store was replaced refuses the new store (open)

**Found by** an independent tester of operations, on be8351f.

**How it showed.** The commit store was copied, the pack store was lost and repaired, and the copy was put back. Servers refused the pack store, and `recover` failed.
`recover --from BACKUP --verify`, which the message names, brought back every row.

**Cause.** The copy names the lost store's mark, and only `--from` has a mark replaced.

**Still open, rank 3.** No fix was tried. If plain `recover` replaced marks too, it would also [take a bare mount point](repair-marks-bare-mount.md) for the store, which is worse than this refusal.
Left to try: have a repair put the old mark in the new store, without making the two stores pass for each other.

**Test.** `backups/cold_copy_misses_new_mark`, which is expected to fail.

**Cost.** None.
