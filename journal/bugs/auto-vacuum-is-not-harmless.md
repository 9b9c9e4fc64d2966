# Ignoring `auto_vacuum` emptied a cache, and made a loop endless

**How it showed.** `programs/auto_vacuum_is_not_harmless`: a program that deletes rows until `page_count` falls deleted them all, and one that runs
`incremental_vacuum` until `freelist_count` is 0 never ended.

**Cause.** The mode was turned into 0, and both counts went on including the free pages.

**Fix.** Where the mode has been asked for, `page_count` leaves the free pages out and `freelist_count` is 0. A file can only answer a pragma with a
text, so the trace callback replaces the integer in the row. Byte 72 of the header, which SQLite reserves, keeps the setting for other connections.
It is set by the commit that makes the file, by `VACUUM` and by `import`. SQLite's own `auto_vacuum` would have made all writers conflict.

**Still open.** With the application's own trace callback, or with `PAGEFOLD_SQLITE_INTERNALS=off`, the counts are as before. The pragma can be renamed as it
is prepared to one that the file answers with an integer. But `sqlite3_serialize` prepares the same one, can't be told apart then, and would copy too few pages.

**Test.** `with_auto_vacuum_the_counts_leave_out_free_pages_on_every_connection`, and `import_turns_auto_vacuum_off_in_the_copy_alone`.
What is still open is shown by `programs/auto_vacuum_counts_free_pages`, which is expected to fail.

**Cost.** One more write to SQLite's private memory, and one byte of the header that earlier releases keep and ignore. In a database that 0f4ad6b has made, only a
connection that runs either pragma gets the new counts, until `PRAGMA auto_vacuum = FULL; VACUUM` has been run once. Speed was not measured.
