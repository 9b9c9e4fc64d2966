# `ROLLBACK TO` after a lost commit over two files gives `SQLITE_DONE`

**Found by** the developers, when a test began to check that result. bcdbedd does the same.

**How it showed.** A transaction wrote a Pagefold database and an attached local file, and its outermost `RELEASE` was busy. `sqlite3_exec` of `ROLLBACK TO` then gave 101. A driver that steps
the statement sees success. The transaction can't commit either way.

**Cause.** From reading: SQLite has put the super-journal's name at the end of our journal before it syncs the file. It stops playing back at that record, with this code.

**Still open, rank 3.** No fix was tried.

**Test.** `client/rollback_to_gives_done`, which is expected to fail.

**Cost.** None.
