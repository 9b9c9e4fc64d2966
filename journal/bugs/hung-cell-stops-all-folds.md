# One cell's hung pack store stopped the folds and commits of the others

**How it showed.** A server owned databases of two cells. The pack store of one hung, with a hundred databases to fold. In the healthy cell, `verify` and `fork` then hung, nothing was folded,
and commits were refused after 256 MB.

**Found by** an independent tester of the cluster, on bcdbedd.

**Cause.** All of a server's folds shared eight permits, which are held while a pack is put. So did its rewrites and scans. And what the hung cell could not fold filled the server's one allowance for the log.

**Fix.** Each cell has permits of its own. The log is counted for each cell, and a database is not charged for the fullest of the other cells. With two or more cells down, the rest can still be refused:
to leave out every other cell would leave a server's memory without a bound.

**Test.** `a_cell_whose_pack_store_hangs_keeps_no_other_from_folding` and `nor_from_committing_and_the_log_has_a_bound_however_many_hang`.

**Cost.** None with one cell. A server that owns databases of several can hold 768 MiB of unfolded commits in place of 384, and does as much background work at once for each cell as it did in all. Not measured.
