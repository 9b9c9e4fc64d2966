# A write that the disk had failed was acknowledged

**Found by** outside readers of 0f4ad6b.

**How it showed.** `power/failed_fsync_is_acknowledged` under `serve`, and `power/failed_fsync_ruins_all_three_logs` under `cluster up`. After the next power cut neither started.

**Cause.** Linux keeps the pages of a failed write in its cache, as if written. Whoever opened the file next found it whole, and built on it.

**Fix.** The embedded store's file, and an etcd member's store and the end of its log, are copied, synced and renamed each time before they are opened (`store/src/files.rs`).
Nothing on the disk could say reliably that the last process had met an error, so it is always done. With no room for a copy, the file is written over itself and synced. That is weaker, since a file
system may have lost track of the blocks, but a full disk must not keep down the server that could empty it.

**Test.** `the_embedded_store_never_builds_on_a_file_that_may_have_failed_to_sync`, `a_member_never_builds_on_files_that_an_earlier_process_may_have_failed_to_sync`.
They check that the files are new. Failing a write takes a simulated drive, which the suite does not have.

**Cost.** Each start copies what the commit store holds, and up to two files of 64 MB for etcd. Not measured.
