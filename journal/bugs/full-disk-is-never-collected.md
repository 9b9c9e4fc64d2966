# A lone server whose disk is full of history does not collect it

**Found by** an independent tester of the servers, on bcdbedd.

**How it showed.** A database of 60 MB filled a disk of 300 MB with history, all of which then expired. Commits stayed busy, and `gc` said that the disk is full. One of 2 MB healed.

**Cause.** Collection writes the whole database anew before it deletes anything, and commits leave it about 10 MB.

**Fix.** Collection goes a range of pages at a time, and deletes the packs behind it, so a reserve of three packs is enough ([layers-by-range.md](../layers-by-range.md)).
Deleting first could lose pages, and keeping room for a copy of the largest database would refuse commits on disks that are half empty.

**Test.** `a_full_disk_is_collected_although_every_layer_has_pages_in_use_and_no_copy_would_fit` and `a_disk_that_is_full_of_expired_history_empties_by_itself`.
