# A backup that went on after a promotion gave back the old region's state

**Found by** an independent test of backups and recovery.

**How it showed.** `recover --from` put the old region's database under about half of the names, and the real one under `NAME.recovered-ID`. One that had been dropped came back live. The old checkpoints never expired.

**Cause.** A copy has a new id and no ancestors, so the backup took it for another database, and the original for one that was just missing.

**Fix.** Checkpoints with one label and two first ids are *twins*. A backup retires the twin that its cluster lacks, and a recovery treats twins as histories of one database (`recovery/src/twins.rs`).

Giving a copy its original's ids as ancestors was dropped on paper. It would not help clusters that are promoted already, and a follower that replaces a copy would have two databases with one first id.
The first test of expiry failed by its own fault: twins share their packs in a backup, so those go only once the new region has rewritten them.

The seeded walk in `regions/walk.rs` then found that a database still came back live if it was erased before its copy had all that the backup had. `follow` and `promote` now carry the source's tombstones over. Carrying only those of databases without a copy was tried first, and the walk still failed. It also found that a copy which arrives dropped has never been seen by an owner, so twins are ordered by how far the copy has heard.

**Test.** The first five in `regions/backups.rs`.

**Cost.** A backup with a database that its cluster lacks reads its own checkpoints once more. `follow` lists both clusters' checkpoints each minute.
