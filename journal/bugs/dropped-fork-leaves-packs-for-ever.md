# A power cut brought deleted packs back for good

**How it showed.** `power/dropped_fork_leaves_packs_for_ever`.

**Cause.** A folder of packs was not synced after a delete, and the commit store then durably forgot the pack.

**Fix.** A delete syncs the folder.

**Test.** None in the suite, which can't cut the power. The reproduction is the only check.

**Cost.** One `fsync` for each pack that is deleted from a folder. Not measured.
