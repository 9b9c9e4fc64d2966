# A new table beside an attached database leaves free pages

**Found by** someone during the work on this release. The finder was not recorded.

**How it showed.** Beside three other writers, eight tables or indexes that were made on a connection with an attached database left about 2,950 free pages, and none
with nothing attached. The process had run the same statements before, on another database: the first time they left none. Nor did they in the release before.
Nothing is lost, and the file is sound. The free pages are not stored, but count in `page_count` until later writes use them.
It came with the fix of [reader-takes-the-lock](reader-takes-the-lock.md).

**Cause.** Nothing public says which of a connection's databases a statement writes, so the change was not taken for one that runs alone. Once its statement was known to write, it began in a padded file.
Its new root can't be renumbered. It stays behind the padding, which becomes free pages. `CREATE … IF NOT EXISTS` did the same with nothing attached.

**Fix.** The statement's own program says which databases it opens for writing. A change of the schema that writes this one runs alone, with or without `IF NOT EXISTS`.

**Still open** in a transaction that has begun with something else, such as `BEGIN IMMEDIATE`, and where programs can't be read. The file is padded by then, and refusing the change would make migrations busy.
The growth is bounded: once the free pages are 1 GiB more than the rest, such a change is busy, and its retry runs alone. `BEGIN EXCLUSIVE` avoids it.

**Test.** `a_new_table_beside_other_writers_and_an_attached_database_leaves_no_free_pages`. What is left is shown by `client/attached_schema_change_leaves_free_pages`, which is expected to fail.

**Cost.** `CREATE … IF NOT EXISTS` waits for its turn as a plain `CREATE` does, if there is something to make. 600 connections that started at once, each with ten such
statements for the same new tables, all succeeded within 4 s, where it had taken 0.5 s. That was a debug build against a release build, on a busy machine.
