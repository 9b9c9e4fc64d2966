# A disk with both stores was refused at a new path

**Found by** an independent test of the fix that caused it.

**How it showed.** A lone server whose `--data` and `--packs` had moved with their disk stored no packs until `recover`.

**Cause.** [Its packs were known by their inode](copy-of-old-lone-server-deletes-packs.md), so only its commits seemed to have moved.

**Fix.** Two stores on one file system also have a name together, made of both inodes. Only that file system or a snapshot of it has the same.

**Test.** `clocks/moved_disk_of_both_stores_is_refused`.

**Cost.** None.
