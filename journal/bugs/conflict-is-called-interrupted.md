# A conflict or a lost lock gave an error that no application retries

**Found by** an independent test that recorded clients' requests, and one of SQL. The first two and the last are new since 5645dc8.

| how it showed | cause | fix |
| --- | --- | --- |
| A holder that had lost the lock got `SQLITE_INTERRUPT` and was rolled back, under a trace callback or a hook, or in plain mode. | A statement was made busy as it started only if none of the application's code could run before its end. Otherwise it was treated as coming after an ignored error. | It is made busy whenever it is heard. In plain mode it is busy at the first page that SQLite asks for, or else its commit is. |
| So did a write after `ROLLBACK TO`, under a trace callback. | The same. | The same. |
| So did the statement after a `ROLLBACK TO` over a change of the schema, once the database had been analyzed. | SQLite met the conflict as it loaded `sqlite_stat1`, and hid it. | After a failure while the schema loads, the next statement is busy. Only the one after that ends the transaction. |
| With a local main file, a large transaction that had lost the lock got an I/O error, which said that the local file was saved. | Any changed file that commits earlier was taken for saved. | One with a rollback journal is not. The error is `SQLITE_BUSY_SNAPSHOT`, as for a commit that has waited for the super-journal. |
| In plain mode, each commit with a local file failed if there was no super-journal. | It waits for the second phase, when its journal is closed. That was taken for `journal_mode=OFF`. | That is checked at the sync. |

If a hook replaces the trace callback inside the very step that was made busy, that statement can be busy once more. Nothing is lost by that.

**Test.** `transactions/lost_lock_is_called_interrupted`, `conflict_after_savepoint_is_called_interrupted`, `conflict_after_undone_schema_is_interrupt`, `lost_lock_beside_local_file_is_called_half_saved`
and `tenants/plain_commit_with_local_file_always_fails`. Each fails without its fix. The third was found by a race, and its script now moves the snapshot on purpose.

**Cost.** In plain mode, a holder that has lost the lock may still change pages that it has already changed, and learns of its loss only later.
