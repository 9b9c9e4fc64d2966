# A repeatable function that can't begin again is not guarded against a second connection's read (open)

**Found by** an independent test of the fixes to the packages.

**How it shows.** A function saves an audit row on a bare connection, reads a stock of 100 by a router's alias, and saves 99 though another has added 50. Knex does the same.

**Cause.** Only [beginning again under the lock](function-reads-on-second-connection.md) guards such a read, and the audit row rules that out.

**Tried.** `PRAGMA pagefold_take_lock` in the running transaction, on bare connections. Once that has read or written a table, it is refused after any commit, even of an unrelated table by the function's own second connection.
A function that writes its audit row to the same database would then always be busy, and Python can't tell which database an effect was in. Threads that it has already started would also wait for that lock.
To compare `data_version` before the commit leaves a gap until the commit, unless it takes the lock too. Neither was put in the packages.

**Test.** `packages/replica_read_is_unchecked_without_lock`, which is expected to fail.
