# Ignoring `auto_vacuum` emptied a cache, and made a loop endless

**Found by** outside readers of 0f4ad6b.

**How it showed.** `programs/auto_vacuum_is_not_harmless`: a program that deletes rows until `page_count` falls deleted them all, and one that runs
`incremental_vacuum` until `freelist_count` is 0 never ended.

**Cause.** The mode was turned into 0, and both counts went on including the free pages.

**Fix.** Where the mode has been asked for, `page_count` leaves the free pages out and `freelist_count` is 0. A file can only answer a pragma with a
text, so the trace callback replaces the integer in the row. Byte 72 of the header, which SQLite reserves, keeps the setting for other connections.
It is set by the commit that makes the file, by `VACUUM` and by `import`. SQLite's own `auto_vacuum` would have made all writers conflict.

With the application's own trace callback, or `PAGEFOLD_SQLITE_INTERNALS=off`, the counts stayed as before (`programs/auto_vacuum_counts_free_pages`). Ours now goes in
front of the application's. Where the row still can't be changed, a snapshot that is taken for the pragma alone gets a page 1 with those counts, and any other use of
it fails. Inside a transaction SQLite needs the true page, so there the pragma is refused as it is prepared, if there are free pages.
One that was prepared earlier is interrupted as it starts.

**Still open.** That can't be done on an unheard connection, and is not done beside an open write, which it would undo. A file could answer the pragma itself, but with a text, under the wrong column's
name, and to `sqlite3_serialize` too, which would copy too few pages.
That call runs `PRAGMA "main".page_count`, which an application [may write too](quoted-page-count.md).

**Test.** `with_auto_vacuum_the_counts_leave_out_free_pages_on_every_connection`, `with_auto_vacuum_no_count_includes_free_pages_whatever_can_be_heard`,
`with_auto_vacuum_a_count_that_was_prepared_before_its_transaction_includes_no_free_pages` and
`import_turns_auto_vacuum_off_in_the_copy_alone`. What is still open is shown by `programs/auto_vacuum_counts_free_pages`, and the refusal by
`programs/count_is_refused_in_transaction`. Both are expected to fail.

**Cost.** One more write to SQLite's private memory, and one byte of the header that earlier releases keep and ignore. In a database that 0f4ad6b has made, only a
connection that runs either pragma gets the new counts, until `PRAGMA auto_vacuum = FULL; VACUUM` has been run once. Speed was not measured.
With the internals off, a program that asks for its size inside a transaction, as diskcache does, now gets an error once pages are free. So does `sqlite3_serialize` there.
That is kept, since the bug is worse: without it diskcache, once at its size limit, threw away every entry and kept none from then on, with no error.
