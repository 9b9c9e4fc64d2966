# The file of current pages had only a large database's oldest pages

**Found by** an independent tester, on 67125d3.

**How it showed.** A database of 410 MB had 120 MB of disk cache, and its newest quarter was read. Half of all reads waited for S3 for good, and the file served none.

**Cause.** The room was turned into a highest page number. The file was filled from page 1, and all of its room was taken from the copies of packs at once.

**Fix.** If there is no room for all pages, they go round the file's slots, and each slot has the last page that was missed or written. Such a file is never filled, and takes from the copies of packs only what it holds.
A clock over single pages would keep scattered busy pages better, but needs a map from pages to slots. Rows that are in use are mostly neighbours, and those never share a slot.

**Test.** `load/newest_pages_never_enter_the_file`, in which 6% of the reads now wait. In the history's `promises`, `present.rs` has a test of a small file, and its sweep has such files too.

**Cost.** The table takes 20 bytes of memory for a page, and took 16. A change of the room by over an eighth can empty such a file.
