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
