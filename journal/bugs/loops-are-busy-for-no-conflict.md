# Loops and jobs were left half done with no conflict

**Found by** independent tests of ordinary programs, and of [the first fix](loop-is-left-half-done.md).

| how it showed | cause | fix |
| --- | --- | --- |
| A loop over a full-text or R-tree query, or one that wrote blobs, was busy once any table had grown. | SQLite was given the new length only if each running statement had a text. A blob has none. | Only the loading of the schema forbids it. A blob's pages are in the read set, like a cursor's. |
| A loop was busy for a page that only an earlier query had read. | SQLite may keep its cache between two reads of one version, so the read set was kept too. | A connection that may write empties that cache as each transaction ends. If the cache's size confirms that, the read set starts empty. |
| Under `writers=one`, a job that committed in batches was busy with no other writer. So was the lock's holder at `page_count`. | Its file stayed padded under the lock, so its new pages were renumbered. | SQLite is given the true length as the lock is granted. |

**A trap.** FTS5 keeps its structure from one transaction to the next for as long as `data_version` stays, so there the old read set is needed. Only what a connection has read up to its last run of that pragma is kept, and that still made a loop busy
(`transactions/loop_is_busy_for_earlier_search`). To make the file seem changed would reset FTS5, but would also restart a backup in steps after each query.

The pragma's answer is a sum, though, and one of its terms is the b-tree's own. The extension now adds one to that after a search, so FTS5 forgets, no backup notices, and no reads are kept. Each search then reads the structure again.
`transactions/loop_after_search_keeps_index_sound` fails without this, and checks the index, a backup and the pragma. An application's own question keeps no reads either.

**That is not done once the application has asked too** (`transactions/loop_is_busy_for_watched_search`). One that searches again whenever the number has changed would never stop. To show it and FTS5 different numbers
would need every run of the pragma to be heard: after one that was not, FTS5 could meet an old number again, and write by a stale structure.

SQLite gives one size for all of a connection's caches, so at first one with `temp` open kept its reads too. It is now enough that the size falls (`transactions/loop_beside_temp_is_busy_for_earlier_query`). Its other caches are emptied as well.
`a_lone_write_that_changes_nothing_here_is_checked_before_a_local_file_commits` had got its busy error from this very bug, so its cursor now reads the row that changes.

**Still open.** A loop is busy if another changes a page that it has used (`transactions/bare_loop_is_left_half_done`). The cursor and the write share one pager, and so one version.
If the cursor moved to the newer leaf, it would skip or repeat rows, or see those that came after it began. If the write stayed on the older, it could lose an update. The only other way is to keep
every other writer out until the cursor is closed, as a local file with a rollback journal does. One forgotten cursor would then stop a cluster. A local file in WAL mode is busy too.

With `writers=many` a job in batches takes no lock, so its file stays padded (`loops/concurrent_batch_is_busy`). We ran that job under both cures. With no padding it finishes alone, but is still busy if another commits during a batch,
and every write beside a cursor would lose the snapshot that can move. Under the lock it always finishes, but a rival that had succeeded is then busy. Nothing tells the job from other transactions until its first commit,
so either cure would give false errors to programs that have none. Neither was kept. `BEGIN EXCLUSIVE` gives one job the second.

**Test.** `transactions/loop_over_search_is_left_half_done`, `loop_is_busy_for_earlier_query`, `random_loops_stay_sound`, `transactions/lone_batch_is_busy` and `holder_is_busy_at_page_count`. Each fails without the fix.

**Cost.** A connection that may write copies each page from the process's cache again in each transaction. `mode=ro` avoids that. In debug builds on a busy machine, a repeated scan of an unchanged table of 1.6 MB
took 2.2 to 2.9 ms of processor time against 0.9 to 1.1, and a repeated lookup 32 to 41 µs against 24.
