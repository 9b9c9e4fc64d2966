# A write at a fence was an I/O error

**Found by** an independent test of promotions.

**How it showed.** In a planned promotion, some writers got `SQLITE_IOERR_READ` in place of `SQLITE_READONLY`.

**Cause.** A writer asks for a page's lock as SQLite reads it. The fence refused that, and a read can only fail with an I/O error.

**Fix.** Such a writer goes on without locks, for pages or for tables, and its commit is refused.

**Test.** `regions/write_at_fence_is_io_error`. It failed on the old build, and after the fix all 64 writers got `SQLITE_READONLY`.

**Cost.** None is known. We suspected that a large transaction would still get an I/O error. Two did not: one wrote 300 MB after the fence, and one 100 MB on each side of it.
