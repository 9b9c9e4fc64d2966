# `recover --verify` undid a drop

**Found by** an independent tester of the stores, on 2c59ea9. On bcdbedd it took a backup that had the database.

**How it showed.** With a slow pack store, 5 of 144 databases that were dropped during repairs were live again.

**Cause.** `publish` read the ownership record, waited for the pack store, and then gave the name back to what it took for a live database. A name undoes a drop.

**Fix.** It reads the name, and only if that is missing, the record again. A drop changes the record before it frees the name, so it is seen.

**Test.** `a_repair_that_waits_for_the_pack_store_does_not_undo_a_drop`.

**Cost.** None.
