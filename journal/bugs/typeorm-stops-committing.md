# A driver's ROLLBACK failed, and it never committed again

**Found by** outside readers of 0f4ad6b.

**How it showed.** After one conflict, TypeORM's saves succeeded and were never committed (`programs/typeorm_stops_committing`).

**Cause.** We had rolled back for another request's statement, or SQLite had for an I/O error. TypeORM's own `ROLLBACK` then failed, and it went on
believing that it was inside a transaction.

**Fix.** From a failure inside a transaction until the next `BEGIN`, the trace callback opens an empty transaction for any `ROLLBACK` that would find
none. A `ROLLBACK TO` is given its savepoint too, in a transaction that can't commit, since TypeORM counts nested transactions in the same way.

**Test.** `typeorm_goes_on_committing_after_its_lost_transaction_was_rolled_back_for_it` and
`a_rollback_succeeds_though_a_failure_has_ended_its_transaction`. For savepoints,
`a_rollback_to_a_savepoint_succeeds_then_too_and_nothing_commits_after_it`.

**Cost.** None.

The first version of this let a stray `ROLLBACK` undo an open `INSERT … RETURNING`. None is opened beside a write
(`a_stray_rollback_after_a_failure_undoes_no_row_that_is_out`).

Still open [in Node](rollback-succeeds-after-saved-write.md): that `ROLLBACK` succeeds even if a write has committed by itself since the failure (`packages/late_rollback_undoes_nothing`). The write may be
another request's on the same connection, so failing the `ROLLBACK` would bring this worse bug back. TypeORM makes the very same calls. Nor can the write be refused:
up to there they are also the calls of Knex, which never rolls back, and whose connection would then be dead for good.

Ending the stand-in at the first saved write was tried. The script then passes, but with one `INSERT` between TypeORM's lost `COMMIT` and its `ROLLBACK`, its later transactions succeeded
and were never saved. Ending it only after the application's own `ROLLBACK` is no safer, since our Node package sends one ahead of the driver's.

## Both cures, measured

Each was built, and run with the real drivers after one lost commit. TypeORM had another request's query and write come before its `ROLLBACK`, one transaction that its own code rejected, and then ten good ones. Knex made ten lone writes.

| | the script | TypeORM: acknowledged, saved | Knex: saved |
| --- | --- | --- | --- |
| as it is | shows | 10, 10 | 9 |
| the `ROLLBACK` fails once a write has been saved (eb009835) | passes | **10, 0** | 9 |
| lone writes are refused until `ROLLBACK` or `BEGIN` (578425a3) | passes | 10, 10 | **0** |

Nothing could do better than one of these three. Up to the write, the script makes Knex's calls, so the write must be saved. With the `ROLLBACK` it has made TypeORM's, so that must succeed.
We keep the one that loses nothing: the write was acknowledged and is saved, as on a local file, and only an error for a `ROLLBACK` with nothing to undo is missing.
