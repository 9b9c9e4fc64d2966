# The empty transaction in place of a lost one ended too early, or never

**Found by** an independent test of [the fix that keeps it open](savepoints-go-on-after-lost-transaction.md), with freezes and outages.

| how it showed | cause | test, in `repeats/` |
| --- | --- | --- |
| SQLAlchemy's `commit()` succeeded without earlier records. | The transaction had begun with `SAVEPOINT`, and those were left out. | `session_begun_by_savepoint_confirms_lost_items` |
| The same with a trace callback. | Its `BEGIN` went unheard. | `traced_connection_confirms_lost_order` |
| The same after a freeze between two savepoints. | The `SAVEPOINT` itself was busy. That fix's second form had cured it already. | `freeze_between_savepoints_confirms_lost_order` |
| Django's outermost `atomic` returned with nothing saved. | An inner `RELEASE` or `ROLLBACK TO` failed, after which Django rolls back and raises nothing. | `unchanged_django_confirms_atomic_lost_in_outage`, `unchanged_django_ends_lost_atomic_quietly` |
| TypeORM never committed again. | Our own `BEGIN` was taken for the program's, so no late `ROLLBACK TO` was owed. | `typeorm_stays_busy_after_freeze_two_levels_down` |
| Every statement was interrupted. | A blob had ended the empty transaction unheard, and Python then sent no `ROLLBACK`. | `blob_leaves_connection_in_empty_transaction` |
| The same. | A refused `BEGIN` was counted, so the outermost `RELEASE` ended nothing. | `refused_begin_leaves_connection_stuck` |

The last three came with that fix. The others are older.

**Fix.** One rule, in `crates/callbacks/src/nesting.rs`: the empty transaction lasts for as long as the program's own would have, however that began.
In it, `ROLLBACK TO` and an inner `RELEASE` succeed, so that the commit is what fails. Unless `BEGIN` was heard, a `RELEASE` is inner only if its savepoint was seen to be made inside the transaction.
It is not opened again after a statement that started outside it.

**Not chosen.** Taking any transaction that is found open for one that began with `BEGIN`: if it began with an unheard `SAVEPOINT`, its last `RELEASE` would succeed with nothing saved.
Counting savepoints that failed: one with the name of the outermost would do the same.

**Cost.** A program that began with `SAVEPOINT` and goes on after a failure now has every item fail until it ends its transaction, as one that began with `BEGIN` does.
