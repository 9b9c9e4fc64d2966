# Once `temp` was open, `BEGIN IMMEDIATE` went by pages

**How it showed.** After `PRAGMA integrity_check`, or anything else that opens the temporary database, all of a connection's `BEGIN IMMEDIATE` transactions were validated by pages.

**Cause.** That statement begins a transaction in every open database, and SQLite's cache can't be shown to be empty while another file has one.

**Fix.** The statement's instruction for `temp` is pointed at `main`. Nobody else can lock `temp`, so a statement that uses it may as well open it itself, as after a plain `BEGIN`.

**Test.** `a_temporary_database_that_is_not_used_costs_neither_rows_nor_a_round_trip`.

**Cost.** `sqlite3_txn_state` no longer calls an unused `temp` written.

An independent check ran 12,000 random statements with `BEGIN IMMEDIATE`, a temporary table and trigger, savepoints and `OR ROLLBACK`, on SQLite 3.40 and 3.55. Every row and error was that of a local file.
