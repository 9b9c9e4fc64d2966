# A query in a profile callback was an I/O error

**Found by** someone during the work on this release. The finder was not recorded.

**How it showed.** A Pagefold database was attached to a main one that is not Pagefold's, and a callback of `sqlite3_profile` queried it. Some of those queries gave
`SQLITE_IOERR`, and could take the application's statement and its transaction with them. 0f4ad6b gives that error too.

**Cause.** Such a file asks for `PRAGMA locking_mode` in the middle of SQLite's calls to it. The callback was told of that, and its query found the file in use.

**Fix.** All events are turned off while that pragma runs. That takes SQLite's private memory, so it is not done with `PAGEFOLD_SQLITE_INTERNALS=off`.

**Still open** with that setting, as `client/profile_query_is_io_error` shows, which is expected to fail. No fix was tried for it.

**Test.** `a_profile_callback_may_query_a_database_that_is_attached_to_memory`.

**Cost.** None.
