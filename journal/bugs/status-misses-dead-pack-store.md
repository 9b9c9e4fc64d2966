# `status` succeeded with the pack store down

**Found by** outside readers of 0f4ad6b.

**How it showed.** `cluster/status_misses_dead_pack_store`.

**Cause.** Nobody checked a pack store that the supervisors do not run.

**Fix.** The server that is asked puts a small object in each cell and deletes it, and adds a row if that fails.

**Test.** `status_fails_while_packs_cannot_be_stored`, `status_fails_while_another_cell_cannot_store_packs`.

**Cost.** A put and a delete for each `status` and each cell, and up to 5 s while the store is down. `status --supervisor` asks no server, so it does not see this.
