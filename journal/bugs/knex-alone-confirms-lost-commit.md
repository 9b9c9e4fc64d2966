# Without our package, Knex confirmed a commit that had lost a conflict

**Found by** an independent test of drivers.

**How it showed.** With `writers=many`, `await trx.commit()` succeeded and nothing was saved.

**Cause.** Knex gives a failed `COMMIT` only to `trx.executionPromise`.

**Fix.** In Node, a transaction that begins with Knex's `BEGIN;` writes as under `writers=one`. A conflict then fails a statement, which Knex reports. Our package sends another text, and keeps its speed.

**Test.** The habit `handle` of `knex_saves_exactly_what_it_acknowledges`.

**Cost.** Those transactions take turns.

Still open if a fault fails the commit, as a disk's error would on a local file. The script now freezes the process. Knex fulfils that promise whatever SQLite returns, so only code inside JavaScript can do better.

That was tried on a local database, with `COMMIT` made to throw each of six SQLite codes, a `TypeError` and a `RangeError`. `trx.commit()` was fulfilled all eight times.
What is left to the extension is to end the process, never to return, or to refuse Knex's `BEGIN;`. But `knex.transaction(fn)` sent the very same statements, and reported all eight
errors. So each of those would break the programs that are right.

## A further attempt, with a control

One program ran in both forms, with the fault between its `UPDATE` and its commit. Each cell is one run, with Knex 3.3.0 and better-sqlite3 12 on Node 20.

| where, and what fails the `COMMIT` | `await trx.commit()` | `knex.transaction(fn)` |
| --- | --- | --- |
| a local file, beside a long reader | **confirmed, and not saved** | rejected |
| a local file in WAL mode that can't grow | **confirmed, and not saved** | rejected |
| a local file in WAL mode, with a broken deferred foreign key | **confirmed, and not saved** | rejected |
| Pagefold, with that foreign key | **confirmed, and not saved** | rejected |
| Pagefold, frozen until a rival has committed | **confirmed, and not saved** | rejected |
| Pagefold, cut off until a rival has committed | **confirmed, and not saved** | rejected |

So stock SQLite has the same loss. But a local file has no cut, and keeps a frozen holder's lock. Those two ways to it are ours, and the bug stays open.

| attempt | result |
| --- | --- |
| Let every failure come at a statement before `COMMIT`. | Conflicts do already, under the lock. A fault can come after the last statement, and Knex sends nothing between that and `COMMIT`. |
| Let `COMMIT` outwait an outage. | It does already, until its timeout: with the server paused for 9 s, both forms were saved. To wait without limit would stop the event loop of the programs that are right, and would not help the last two rows. |
| Let a frozen holder keep its lock while its machine answers. | Tried with `--turn-lease 60s`, which keeps the lock as long. The frozen commit was saved, and the rival was busy. But a holder that is cut off can't be told from a dead machine, so the last row stays unless the lock is never freed. It would pass the script and cure only its case, and one stopped process would stop all writers. |
| Have `pagefold run` load our package. | There is nothing to gain. Under `run`, better-sqlite3 is refused the file without `--require pagefold/register`, and with that the frozen commit was rejected. The package does not serve Node's `sqlite3`, and a program that loads the extension by hand needs no `run`. |
| Load the package from the extension, through Node's stable C interface. | Only read. Each of its calls needs a `napi_env`, which Node gives only to an addon that JavaScript has loaded. |
| Fail the process as it exits. | Not built. The extension can't tell whether the program has heard, so one that is right would fail too. |
| **Write a line to standard error.** | Done, for each such `COMMIT`. The loss now leaves a trace though the connection is never used again. The program is still told yes. |

One cure is left: to refuse every write after Knex's `BEGIN;` until the program loads the package, or gives its word that it checks. That stops the programs that are right.
It also rests on a guess: a program with no Knex that calls `db.exec("BEGIN;")` was taken for it in one run, and got the new line, while one with `"BEGIN"` did not. So it was not built.
