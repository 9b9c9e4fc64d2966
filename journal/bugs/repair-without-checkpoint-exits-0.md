# A repair did nothing if the checkpoints were lost too

**Found by** outside readers of 0f4ad6b.

**How it showed.** `backups/repair_without_checkpoint_exits_0`.

**Cause.** The command went by the pack store's checkpoint, and took the lack of one for nothing to do.

**Fix.** It first has the server store the checkpoint again from the commit store, if that is missing or behind. If there is still
none, it fails.

**Test.** `a_database_whose_checkpoints_are_lost_with_its_packs_is_repaired`.

**Cost.** A few more requests for each database in a repair. Not measured.
