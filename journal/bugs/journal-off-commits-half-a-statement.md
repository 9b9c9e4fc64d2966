# With `journal_mode=OFF`, half of a failed statement was committed

**Found by** a reading of the manual against the promises, and then an independent test of 5645dc8.

**How it showed.** A migration caught the error of a `CREATE UNIQUE INDEX`, and committed. Every machine then had half an index, and queries missed rows.

**Cause.** The mode was passed on to SQLite, which can then undo nothing. Only a database that was attached to a local one got its journal back.

**Fix.** Every file gets its journal back as a write begins. In plain mode that can't be done, so the pragma is answered and not passed on. If it never comes to a file of
ours, because the main database is a local one, the commit is refused. The answer stays `off`, since some programs check it.

**Test.** `sqlite/journal_off.rs`.

**Cost.** Such a connection pays for a journal like any other: memory, and a temporary file beyond 4 MB.
