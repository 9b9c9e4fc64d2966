# A transaction of Knex's that had lost went back into the pool

**Found by** an independent test of the packages.

**How it showed.** The next request failed with `SQLITE_INTERRUPT`. After a lost `alterTable`, foreign keys stayed off, and later transactions saved orphans.

**Cause.** Knex sends no `ROLLBACK` after a failed `COMMIT`, and SQLite ignores `PRAGMA foreign_keys` inside a transaction.

**Fix.** The package rolls back before Knex hears of the failure. TypeORM had the like: after a failed commit that nobody rolled back, it took each later transaction
for a nested one. The package now ends that transaction and puts the count right.
For programs without the package, the extension refuses that pragma in a transaction that has failed.

**Test.** `in_node_a_caller_is_told_what_was_saved` and `foreign_keys_cannot_be_set_after_a_lost_commit`.

**Cost.** None.
