# A loop caught an error that had ended its transaction, and committed the rest

**Found by** a lead from an independent test of the packages, and that test.

**How it showed.** With no fault, an order on a Python connection was confirmed with four seats, and two were saved. After an outage, `transaction(fn)` returned with only the last item saved.

**Cause.** The extension rolls a failed transaction back for a program that starts another statement, and interrupts only that one. SQLite does the same for an I/O error. The same loop ran on each driver:

| driver | later items | the commit |
| --- | --- | --- |
| Python's `sqlite3`, in either mode | **saved** | **succeeds** |
| better-sqlite3, after a `BEGIN` of the program's that takes no lock | **saved** | fails |
| Knex with our package, and PDO | refused | fails |

**Fix.** A connection of `pagefold.connect` keeps such a transaction open in name, and saves nothing until the program has rolled back, begun anew or been refused one commit.
A write for which the driver begins a transaction goes ahead, so that a program which never rolls back gets to that commit.

**Test.** `CaughtError` in `python/outcomes.py`, and `packages/function_is_confirmed_after_lost_savepoint`.

**Cost.** A program that goes on after such an error with no rollback has one more commit fail.

A loop with a savepoint for each item is [now safe on any connection](savepoints-go-on-after-lost-transaction.md).

**Still open** on a plain connection, for a loop with none (`programs/caught_error_saves_later_part`). Python's `rollback()` and `commit()` send nothing once SQLite has no transaction, so the extension can't tell the rest of a lost one from the next.
