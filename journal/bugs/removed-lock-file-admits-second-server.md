# A second server started on a folder whose lock file had been removed

**Found by** someone during the work on this release. The finder was not recorded.

**How it showed.** With `commits/commits.lock` deleted under a live `pagefold serve`, a second one started on the same folder. The first went on acknowledging
commits, and none of them was there after a restart. No release has this bug.

**Cause.** The store's file is [copied and renamed](failed-fsync-is-acknowledged.md) before it is opened. So redb locked the copy, and the first server wrote to a file with no name.

**Fix.** The old file's lock is taken before it is copied.

**Test.** `the_embedded_store_has_one_user_though_its_lock_file_has_been_removed`.

**Cost.** None.
