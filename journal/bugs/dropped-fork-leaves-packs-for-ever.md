# A power cut brought deleted packs back for good

**Found by** outside readers of 0f4ad6b.

**How it showed.** `power/dropped_fork_leaves_packs_for_ever`.

**Cause.** A folder of packs was not synced after a delete, and the commit store then durably forgot the pack.

**Fix.** A delete syncs the folder.

**Test.** `a_pack_that_is_deleted_is_gone_from_the_disk_before_the_drop_is_done` looks for the `fsync`. Only the reproduction cuts the power.

**Cost.** One `fsync` for each pack that is deleted from a folder. Not measured.
