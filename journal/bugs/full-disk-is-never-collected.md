# A lone server whose disk is full of history does not collect it

**Found by** an independent tester of the servers, on bcdbedd.

**How it showed.** A database of 60 MB filled a disk of 300 MB with history, all of which then expired. Commits stayed busy, and `gc` said that the disk is full. One of 2 MB healed.

**Cause.** Collection writes the whole database anew before it deletes anything, and commits leave it about 10 MB.

**Still open** (`server/full_disk_is_never_collected`). Deleting first could lose pages. Keeping room for a copy of the largest database would refuse commits on disks that are half empty,
and collecting in parts needs another format. Neither was tried. Nothing is lost, and more room ends it.
