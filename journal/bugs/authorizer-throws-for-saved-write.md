# An authorizer made a saved write throw, and an unknown outcome lose its code

**Found by** an independent tester.

**How it showed.** `node:sqlite` raised what an authorizer had thrown at our `PRAGMA mmap_size`, after the write was saved (`node_authorizer_throws_for_saved_write`). Where an authorizer refused that pragma, an unknown outcome was a plain `SQLITE_IOERR`.

**Cause.** Our statements went through the application's authorizer. And if ours could not be prepared, [the mark](unknown-outcome-loses-its-code.md) was renewed through the failed statement.

**Fix.** The authorizer is put aside while we prepare a statement of our own. If that fails the mark is dropped, so the statement is only not run again.

**Test.** `transactions/authorizer_is_asked_about_our_pragmas`.

**Cost.** One more write to SQLite's private memory. In plain mode the authorizer is still asked, though only after a failure or beside another database.
