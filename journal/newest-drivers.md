# The packages are also tested on the newest Python, Node and drivers

## The problem

The suite ran on Debian 12's Python 3.11 and on better-sqlite3 12, and missed two faults that a new user would meet.

- With Python 3.12's `autocommit=True`, `commit()` does nothing. Our dialect sent a `BEGIN` of its own, and so confirmed every commit and saved nothing.
- Node unloads better-sqlite3 13, with its SQLite, when the last worker that uses it ends. The extension kept pointers into that copy, and a later worker died of SIGSEGV.

## The cures

**`autocommit`.** To teach each part of the package three modes would triple its cases. So `_autocommit.py` alone knows them. With `True` it ends a transaction by SQL. With `False`
it puts the connection in the older mode: for good in our dialect, which begins at the first statement anyway, and for the call in `pagefold.transaction`. That call must not commit
what the program has left open, and Python lacks `sqlite3_txn_state`. `total_changes` misses changes of the schema, but SQLite refuses `PRAGMA wal_checkpoint` in just those transactions.

**Unloading.** The extension could forget a copy as it goes, but SQLite does not say when, and its VFS and hooks are in use on other threads. So it pins the library that holds the
copy's table of functions, by `RTLD_NODELETE`. That costs one mapping for each copy.

**The tests.** `scripts/install-newest-clients` takes Python and Node from conda-forge, since Debian 12 has no newer, and the drivers from PyPI and npm with no bound on their
versions. It installs anew each day, so a new release can fail the suite with no change of ours. That is its purpose. Without micromamba those tests are listed as skipped.
The first run had Python 3.15.1, Django 6.1.4, SQLAlchemy 2.1.11, Node 26.10, better-sqlite3 13.3 and TypeORM 1.1.4.

## Tried independently

Nine programs ran with no `autocommit` and with each value, on Python 3.15. One lost a confirmed write: an engine with `isolation_level="AUTOCOMMIT"` and `autocommit=False`.
Taking the connection over had turned its transactions on, and that program never commits. The engine's level is now kept.

On each of Node 20 and 26, 49 workers loaded the package in turn and side by side. They closed, left a transaction open, or were terminated in one. None crashed.

One early run under load gave "disk I/O error" in three Python suites. It did not come again, at a load of about 100, or in six runs with the server paused for up to 4 s every second or two.
Its cause is unknown.
