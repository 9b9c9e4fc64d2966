# A crash, a long wait and two false errors in the extension

**Found by** independent tests of the extension and of ordinary programs.

| test, which fails without the fix | cause | fix | cost |
| --- | --- | --- | --- |
| `programs/tiny_stack_crashes` | One of our calls needs more than a thread of 20 KB has. | With under 32 KB left, it runs on a stack of ours, on the same thread. | A mapping for each such call, and the `stacker` library. |
| `machines/reader_is_busy_at_integrity_check` | A reader that was taken for a writer had a padded file. | A transaction that has only read loses its padding when it measures the file. | Its snapshot then seldom moves. |
| `client/attached_write_outwaits_timeout` | The busy handler really slept, in SQLite's own VFS, so earlier waiting could not be taken out. | That VFS's sleep is skipped like ours, while we call the handler. | None. |
| `loops/conflict_beside_local_file_is_interrupt` | A `COMMIT` that began unheard was taken to end unheard. | Once the relay is in place it gets the empty transaction, and so can be busy. | None. |

## Still open

- Nothing tells where a coroutine's own stack ends, so it still needs the room that the manual names.
- `client/debug_build_aborts_as_tracing_starts` and `_stops`: SQLite's assertion comes before any hook, the profile callback included. Only never timing a statement would avoid it, and then no end would be heard.
- `operator/outage_gives_no_such_table`: SQLite ignores any failure but a lack of memory as it checks whether its schema is stale. From the file that check looks like any other, and the parser is still using the schema. No cure was built.
- In an outage, `stat` under `run` waits without limit. Any error would be [taken for a missing file](../listed-files.md).
- There was no time for `client/open_insert_fails_next_statement`, `late_attach_makes_conflict_io_error`, `profile_query_is_io_error`, `retraced_returning_holds_up_writers`, `outcome_stays_unknown` and `outcomes/write_after_check_is_called_read_only`.
