# A framework's block went on after an error had rolled it back

**Found by** an independent test of the clients. Each script is in `tests/scenarios/packages`.

**How it showed.** A loop caught each item's error. Django's and SQLAlchemy's blocks then succeeded without the earlier items, and better-sqlite3's failed with the later ones saved.
After an outage in an inner block, Django's outer one succeeded with nothing saved. A migration that lost its commit left foreign keys off.

**Cause.** A conflict or an outage can roll the whole transaction back, and only one statement says so. Only `transaction(fn)` and Knex were guarded. Django also swallows a failed `RELEASE`.

**Fix.** After such an error every statement fails, and so does the block's end, until the rollback. In Node every write does. A failed migration ends its block and turns the keys on.
To fail whenever the transaction is gone was turned down, since `executescript` commits inside a block on purpose.

**Test.** `atomic_confirms_lost_items`, `session_confirms_lost_items`, `drivers_transaction_is_saved_by_half`, `atomic_hides_failed_release` and `lost_migration_leaves_foreign_keys_off`.

**Cost.** A block that goes on after its own `OR ROLLBACK` now fails too.
