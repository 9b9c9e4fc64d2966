# A mark that could not be read counted as none

**Found by** an independent review by kinds of bug, and shown by a test of replicas, on 5645dc8.

**How it showed.** Two machines were replaced while the survivor's disk gave `EIO`. They founded the group anew with no operator, and the survivor's commits were then given up.

**Cause.** `Path::exists` and `.ok()` turn any error into "no such file".

**Fix.** `cluster/src/files.rs` has `exists`, which fails, and `may_exist`, and `read_checked` fails too. Each caller waits or takes the safe side: the marks of founding, joining, cells, retirements and
releases, an override's text, a store's origin, a kept store, a monitor's files and an OSD's note. No group is founded, also by `recover`, while one of its disks has something unreadable.
`import`, `export` and `verify` made the same mistake with a file's log or journal, and now refuse.

**Test.** `a_survivor_whose_mark_cannot_be_read_is_not_taken_for_new` and `a_log_that_cannot_be_examined_is_not_taken_for_none`. The other marks have no test of their own.

**Cost.** A supervisor that can't read its cell's mark or its list of retirements does not start.
