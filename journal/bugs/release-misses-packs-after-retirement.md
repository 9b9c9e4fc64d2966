# `recover --release` left packs that had moved before a retirement

**Found by** an independent test of cells.

**How it showed.** A database was moved to cell 2, and cell 1 was retired into that. After a recovery, `drop --forever` and a release succeeded, and its rows stayed.

**Cause.** Moved packs are filed under the first group of their cell. Without a manifest only the present first groups were searched, and a retirement changes those.

**Fix.** Every group's folder is searched.

**Test.** `tests/scenarios/backups/release_misses_packs_after_retirement`.

**Cost.** A listing for each group, in place of each cell, for every id that is released.
