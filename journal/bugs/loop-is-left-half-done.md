# A loop that wrote as it read a cursor was left half done

**Found by** an independent test of ordinary programs.

**How it showed.** Once anyone else had committed, even to another table, its next write was busy.

**Cause.** The cursor keeps the snapshot. That could move to the lock only if the file kept its length and had no free pages. Without the lock a commit is renumbered, and the cursor's pages are then those of no version.

**Fix.** Such a write takes the lock, and SQLite is given the new length and free list. To put the rows aside first was measured earlier, and loses updates. The loop is still busy if another changes a page that it has used, as it is on a local file in WAL mode, and in plain mode or on an attached database.

**Test.** `loops::it_finishes_though_it_and_another_writer_grow_the_file_and_reuse_free_pages`.

**Cost.** Writes beside a cursor commit one at a time, and each takes one more round trip.
