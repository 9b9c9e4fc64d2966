# A new table beside an attached database leaves free pages

**How it showed.** Beside three other writers, eight tables or indexes that were made on a connection with an attached database left about 2,950 free pages, and none
with nothing attached. The process had run the same statements before, on another database: the first time they left none. Nor did they in the release before.
Nothing is lost, and the file is sound. The free pages are not stored, but count in `page_count` until later writes use them.
It came with the fix of [reader-takes-the-lock](reader-takes-the-lock.md).

**Cause.** Nothing public says which of a connection's databases a statement writes, so the change is not taken for one that runs alone. Once its statement is known to write, it begins in a padded file.
Its new root can't be renumbered. It stays behind the padding, which becomes free pages. `CREATE … IF NOT EXISTS`, and a change after `BEGIN IMMEDIATE`, can do the same with nothing attached.

**Fix.** None: it is **still open**. Taking the change for a write to every database is what made readers take the lock, and refusing it in a padded file would make migrations busy.
The growth is bounded: once the free pages are 1 GiB more than the rest, such a change is busy, and its retry runs alone. `BEGIN EXCLUSIVE` avoids it.

**Test.** `client/attached_schema_change_leaves_free_pages`, which is expected to fail.

**Cost.** None, as nothing was changed.
