# `recover --verify` passed a database whose checkpoints were lost with its packs

**Found by** an independent tester who followed leads in the code.

**How it showed.** The pack store was lost, or put back from a snapshot. A database that was newer than the backup could not be read, and the repair exited with 0.

**Cause.** The command took its list of databases from checkpoints. If the backup lacked one, it checked whatever checkpoint the pack store had, however old.

**Fix.** A repair goes through the cluster's live databases too, and always has a server store the current checkpoint first.

**Test.** `a_repair_names_a_database_whose_packs_and_checkpoints_neither_store_has`.

**Cost.** One more request for each database that the backup lacks.
