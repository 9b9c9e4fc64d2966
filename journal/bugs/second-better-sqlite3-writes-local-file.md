# An ORM's own copy of better-sqlite3 wrote the listed file locally

**Found by** an independent tester of outside programs.

**How it showed.** Every write succeeded, and the cluster got none (`outside/second_better_sqlite3_writes_local_file`). npm gives Prisma's adapter such a copy.

**Cause.** Other addons were looked at only if the program had no better-sqlite3.

**Fix.** Each addon is looked at as it loads. A copy of better-sqlite3 gets the extension, and any other that is named for SQLite, libSQL, Turso or Prisma's engine is refused. To refuse the copy too would have left Prisma unusable. To search each addon for SQLite's own strings would have refused bundlers that only cache with it.

**Test.** The last test of `node/loading.js`, and `node/built_in.js`.

**Cost.** A process that has loaded Pagefold can't also load `sqlite3` or `libsql`.
