# TypeORM: a query runner for each caller

## The problem

On SQLite, TypeORM has one connection and gives all its callers one query runner. The package put a proxy of that runner before each caller, and guessed whose statement it had:
by turns of the promise queue, by whether a request's transactions had overlapped, and by how soon a `release()` came. Each fix refined a guess, and the next find came with the fix.
`tests/known-bugs/repeats/typeorm_sweep.py` overlaps, nests and fails transactions at random, and showed that the guesses lost more confirmed rows than no package at all.

| 400 rounds | confirmed rows lost | failed rows saved |
| --- | --- | --- |
| a local file | 68 | 3,141 |
| the proxies (aebd363) | 127 | 314 |
| a runner for each caller | 0 | 0 |

## The rule

Each open level has one owner, and a write waits until its level is the innermost (`nesting.js`). A write's level is the deeper of its runner's and that of the transaction whose
code has made it (`callers.js`). Once a level has failed, nothing of that level is saved.

## Options

| option | outcome |
| --- | --- |
| Only the runner counts, as on PostgreSQL. | A prototype had 0 and 0, and passed 22 of the 26 TypeORM scripts. But a transaction that awaits a repository of the data source's waits for itself, for 10 s. TypeORM's manual forbids that, and programs for SQLite do it all the time. |
| The same, with an error at once where `AsyncLocalStorage` shows that the transaction's code has made the write. | Not built. It is quick and clear, and stops the same programs. |
| **Such a write joins the transaction.** | Chosen. It is what a local file does, and needs no guess: the rule says who started the code, which is known. |
| Join only if the transaction awaits the write. | Not built. `AsyncLocalStorage` tells who started whom, not who awaits whom. V8's async stack traces do, but any `new Promise` wrapper cuts them. |
| Refuse a runner after `release()`, to stop the late items of a failed `Promise.all`. | The prototype did, and broke three scripts that use a runner again, as SQLite's may be. Now the late items are told by their context, which stays in the failed level, while the code that awaits the rollback is moved out of it. |
| Run a write first, and replay its outcome through TypeORM's `query`. | The prototype did. TypeORM 1 converts parameters and awaits subscribers inside `query`, so both would come too late. Now `getStmt` waits for the turn, and holds the connection until the statement has run. |

The prototype had 215 lines. This has about as many as the proxies, since it also keeps TypeORM's logs, events and errors, a migration's own `COMMIT`, and one runner in all of a
transaction's events. It has no count of promise turns.

## What is left

- A job that a transaction starts and does not await is part of it while it is open, and is undone with it, as on a local file.
- A transaction that awaits a write which is no part of it waits 10 s, and that write is busy. Nothing can tell such a write from another request's, which should wait.
- If a helper function rolls a runner back, its caller is still in the failed level. That runner's writes are then refused there until its next `startTransaction()`.

## Tried independently

Thirty small programs ran on PostgreSQL 15, on a local file, on aebd363 and on this design. Three used typeorm-transactional, and gave aebd363's results with both of its kinds of context.

| found | cure |
| --- | --- |
| A write whose parameters were no array took its turn and never ran. Every later write of the process was busy. | `query` gives the turn back. |
| A nested transaction's manager, used without its context, wrote in the outer level. That stalled for 10 s, or saved a failed transaction's row. | That manager has a second runner for such code, which stands for its level. |
| A transaction nested through the data source could save by its manager after the outer one had failed. | A call stays in the level that it has ended. |
| The late items of a failed `Promise.all` were saved, if a helper function had begun the transaction or a queue ran them. | In the first case, and after `release()`, the runner is free only for the code that has awaited the rollback. |

A sweep added those ways to the one above: calls without their context, transactions that a helper begins, and wrong parameters. aebd363 lost 89 rows and saved 236 failed ones in
218 rounds. Now 2,000 rounds with 22,000 writes have 0 and 0. One more way still saved 5 failed rows in 1,000 rounds: a write without its context, between a runner's rollback and its
release, where one function had begun and rolled back. It can't be told from the write of that function's caller, and PostgreSQL saves it too.

### A job that is not awaited

| a write through the data source, in a transaction that then fails | PostgreSQL | a local file, aebd363 and now |
| --- | --- | --- |
| which the transaction awaits | saved | undone |
| by a job that it has started | saved | confirmed and undone |

To get the better half of each column, the package must know who awaits the write. No rule for that was found.

- **V8's async stack trace** shows the transaction for six of twelve ways to await, on Node 20 and 26. It shows just what a job does for a promise that is awaited later or has a second
  listener, a `new Promise` wrapper, TypeScript's `__awaiter`, p-limit and a stream. Those would stall and fail.
- **Holding the write until the transaction ends** stalls each that awaits it. `const p = save(); await other(); await p` is a job until its last step.
- **Making the write again after the rollback** gives PostgreSQL's column, and so saves a part of a failed transaction that a local file undoes.
- **Refusing the job's later writes** can't tell the job from the rest of the transaction's code, and would stop a queue's loop for good.

So it stays, and `typeorm.js` runs it beside its control.
