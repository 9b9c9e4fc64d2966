# `pagefold sql` treated foreign keys otherwise than SQLite

**Found by** outside readers of 0f4ad6b.

**How it showed.** A migration that SQLite refuses was applied and left orphans, and another deleted rows that SQLite keeps (`programs/sql_commits_broken_foreign_keys`).

**Cause.** The file's own transactions run inside ours, and only `BEGIN` and `COMMIT` were followed. Nothing was checked where the file commits.

**Fix.** Savepoints are followed too. Wherever SQLite would commit, a deferred violation fails the migration, and `defer_foreign_keys` is turned off.

**Test.** `a_migration_leaves_foreign_keys_as_the_same_file_would_on_sqlite`.

**Cost.** A `BEGIN` inside a transaction, a `COMMIT` outside one, and a savepoint that is never released now fail the file. SQLite would not save those either.
