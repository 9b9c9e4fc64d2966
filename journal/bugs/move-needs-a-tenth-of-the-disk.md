# A move of 2 MB was refused with gigabytes free

**Found by** CI, whose disk was over 90% full.

**How it showed.** `move --cell` and `retire-cell` said "cell 1 has too little room for the database", and the tests in `servers::cells` that move a database failed.

**Cause.** A move used the rule by which new data avoids a cell: a tenth of the disk must stay free. And when every cell was past that line, a new database went to the first
group that its name led to, even in a cell that was being retired.

**Fix.** A move needs its own bytes, its unfolded log and the reserve. While it has layers left that fit, the database does not turn to a roomier cell. Among cells that are all
nearly full, a new database goes to one that has any room.

**Test.** `a_move_needs_only_its_own_bytes_and_the_reserve`, with made-up sizes. `servers::cells` was also run on a file system that was 93% full.

The other uses of a disk's fullness were read. `status`, the disk cache and the stores' reserves go by bytes, at most 2 GiB. Ceph's monitors have their limit turned off.
`doctor` wants a twentieth free, up to 10 GB, and no test needs that row to pass.

**Cost.** An operator can fill a cell down to its reserve.
