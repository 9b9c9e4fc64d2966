# A new table beside an attached database leaves free pages

**Found by** someone during the work on this release. The finder was not recorded.

**How it showed.** Beside three other writers, eight tables or indexes that were made on a connection with an attached database left about 2,950 free pages, and none
with nothing attached. The process had run the same statements before, on another database: the first time they left none. Nor did they in the release before.
Nothing is lost, and the file is sound. The free pages are not stored, but count in `page_count` until later writes use them.
It came with the fix of [reader-takes-the-lock](reader-takes-the-lock.md).

**Cause.** Nothing public says which of a connection's databases a statement writes, so the change was not taken for one that runs alone. Once its statement was known to write, it began in a padded file.
Its new root can't be renumbered. It stays behind the padding, which becomes free pages. `CREATE … IF NOT EXISTS` did the same with nothing attached.

**Fix.** The statement's own program says which databases it opens for writing. A change of the schema that writes this one runs alone, with or without `IF NOT EXISTS`.

In a transaction that has begun with something else, the file is padded by then, and [the new roots are moved](../large-transactions.md).

**Test.** `a_new_table_beside_other_writers_and_an_attached_database_leaves_no_free_pages`, and `writers/trees.rs`.

**Cost.** `CREATE … IF NOT EXISTS` waits for its turn as a plain `CREATE` does, if there is something to make. 600 connections that started at once, each with ten such
statements for the same new tables, all succeeded within 4 s, where it had taken 0.5 s. That was a debug build against a release build, on a busy machine.
