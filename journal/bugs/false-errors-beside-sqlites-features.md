# A crash, a long wait and two false errors in the extension

**Found by** independent tests of the extension and of ordinary programs.

| test, which fails without the fix | cause | fix | cost |
| --- | --- | --- | --- |
| `programs/tiny_stack_crashes` | One of our calls needs more than a thread of 20 KB has. | With under 32 KB left, it runs on a stack of ours, on the same thread. | A mapping for each such call, and the `stacker` library. |
| `failover/reader_is_busy_at_integrity_check` | A reader that was taken for a writer had a padded file. | A transaction that has only read loses its padding when it measures the file. | Its snapshot then seldom moves. |
| `transactions/attached_write_outwaits_timeout` | The busy handler really slept, in SQLite's own VFS, so earlier waiting could not be taken out. | That VFS's sleep is skipped like ours, while we call the handler. | None. |
| `transactions/conflict_beside_local_file_is_interrupt` | A `COMMIT` that began unheard was taken to end unheard. | Once the relay is in place it gets the empty transaction, and so can be busy. | None. |

## Still open

- Nothing tells where a coroutine's own stack ends, so it still needs the room that the manual names (`programs/small_coroutine_crashes`). To lend every coroutine a stack would take the callbacks of Ruby's fibers off the one that its collector scans. That was not tried.
- `client/debug_build_aborts_as_tracing_starts` and `_stops`: SQLite's assertion comes before any hook, the profile callback included. Only never timing a statement would avoid it, and then no end would be heard.
- `servers/outage_gives_no_such_table`: SQLite ignores any failure but a lack of memory as it checks whether its schema is stale. From the file that check looks like any other, and the parser is still using the schema. No cure was built.
- In an outage, `stat` under `run` waits without limit. Any error would be [taken for a missing file](../listed-files.md) (`programs/look_waits_without_limit`).
- An extension of protocol version 2 [can't be told from a script](../one-release-back.md#refusing-old-clients) (`transactions/client_with_no_version_is_served`).
- A `COMMIT` that starts unheard [can't ask whether a database is still empty](../two-files.md#an-empty-database) (`loops/commit_beside_empty_database_is_refused`). No cure was tried.
- There was no time for `client/retraced_returning_holds_up_writers` and `outcome_stays_unknown`.
