# TypeORM: a query runner for each caller

## The problem

On SQLite, TypeORM has one connection and gives all its callers one query runner. The package put a proxy of that runner before each caller, and guessed whose statement it had:
by turns of the promise queue, by whether a request's transactions had overlapped, and by how soon a `release()` came. Each fix refined a guess, and the next find came with the fix.
`tests/scenarios/packages/typeorm_sweep.py` overlaps, nests and fails transactions at random, and showed that the guesses lost more confirmed rows than no package at all.

| 400 rounds | confirmed rows lost | failed rows saved |
| --- | --- | --- |
| a local file | 68 | 3,141 |
| the proxies (aebd363) | 127 | 314 |
| a runner for each caller | 0 | 0 |

## The rule

Each open level has one owner, and a write waits until its level is the innermost (`nesting.js`). A write's level is its runner's, or a savepoint of the same transaction
whose code has made it (`callers.js`). Once a level has failed, nothing of that level is saved. Only after `joinTransactions` does a write through the data source join the
transaction whose code has made it. That was the default at first, and [lost](#strict-joining).

## Options

| option | outcome |
| --- | --- |
| **Only the runner counts, as on PostgreSQL.** | Chosen in the end. A prototype had 0 and 0, and passed 22 of the 26 TypeORM scripts. But a transaction that awaits a repository of the data source's waits for itself, for 10 s. TypeORM's manual forbids that, and programs for SQLite do it all the time. |
| The same, with an error at once where `AsyncLocalStorage` shows that the transaction's code has made the write. | Not built. It is quick and clear, and stops the same programs. |
| Such a write joins the transaction. | Chosen first (dc01cd25, and last the default in 2aa63d2b). It is what a local file does, and seemed to need no guess, since who started the code is known. But that stands in for who awaits it, which is a guess. |
| Join only if the transaction awaits the write. | Not built. `AsyncLocalStorage` tells who started whom, not who awaits whom. V8's async stack traces do, but any `new Promise` wrapper cuts them. |
| Refuse a runner after `release()`, to stop the late items of a failed `Promise.all`. | The prototype did, and broke three scripts that use a runner again, as SQLite's may be. Now the late items are told by their context, which stays in the failed level, while the code that awaits the rollback is moved out of it. |
| Run a write first, and replay its outcome through TypeORM's `query`. | The prototype did. TypeORM 1 converts parameters and awaits subscribers inside `query`, so both would come too late. Now `getStmt` waits for the turn, and holds the connection until the statement has run. |

The prototype had 215 lines. This has about as many as the proxies, since it also keeps TypeORM's logs, events and errors, a migration's own `COMMIT`, and one runner in all of a
transaction's events. It has no count of promise turns.

## What is left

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

| a write through the data source, in a transaction that then fails | PostgreSQL | a local file, aebd363 and 2aa63d2b |
| --- | --- | --- |
| which the transaction awaits | saved | undone |
| by a job that it has started | saved | confirmed and undone |

To get the better half of each column, the package must know who awaits the write. No rule for that was found.

- **V8's async stack trace** shows the transaction for six of twelve ways to await, on Node 20 and 26. It shows just what a job does for a promise that is awaited later or has a second
  listener, a `new Promise` wrapper, TypeScript's `__awaiter`, p-limit and a stream. Those would stall and fail.
- **Holding the write until the transaction ends** stalls each that awaits it. `const p = save(); await other(); await p` is a job until its last step.
- **Making the write again after the rollback** gives PostgreSQL's column, and so saves a part of a failed transaction that a local file undoes.
- **Refusing the job's later writes** can't tell the job from the rest of the transaction's code, and would stop a queue's loop for good.

## Strict joining

The wrong guess was that a loss may stay if a local file shares it and each cure stops some program. A program that is stopped gets an error, and is mended by one line. A lost row
tells nobody. So the default holds the write until the transaction ends, and the context rule is kept behind `joinTransactions(dataSource)`.

The sweep in `tests/tests/clients/node/typeorm.js` now also starts jobs that nobody awaits, directly and in a queue whose loop runs in the context of whoever found it idle. It has
150 rounds for each of three ways to begin. All three fail on 2aa63d2b, and now lose no row. The fixed scripts of TypeORM needed no declaration, on 0.3.31 or 1.1.4, and
`typeorm_commit_waits_for_unawaited_job` passes, since that job is no longer nested.

| question | answer |
| --- | --- |
| Should `retry` imply joining? | No. The manual puts it round every handler, so the loss would stay in the usual program. |
| Should a migration, or a subscriber? | No. Either may start a job too, and each is handed the runner. |
| Should typeorm-transactional's `REQUIRES_NEW` and `NESTED` be savepoints? | Its context shows the open transaction, so they could. But both stand for an independent transaction, which would be confirmed and then undone. Awaited inside another they are busy, and work with the declaration. `REQUIRED` and the commit hook need none, with either kind of context. |
| Does the context still count within one transaction? | Yes. Its savepoints share a runner, as on PostgreSQL, and a subscriber's manager is the outermost's. |
| An option of the data source, or a function? | A function, since TypeORM's types allow no further option. |

### A BEGIN of the program's own

Every caller's write joined it. Now a statement that opens a transaction makes a level, which its runner owns. That is told from `inTransaction`, so `SAVEPOINT` counts too.
The data source releases its runner after each query, so `release()` is where a transaction is found to have no owner: it is rolled back, with an error. Wrapping `DataSource.query`
would refuse sooner, but typeorm-transactional inspects that method. Under `retry`, whose functions have the connection to themselves, the level passes to the function.

After its own `ROLLBACK` such a runner is free at once, so a late item is saved by itself, as on PostgreSQL. So is a queue's write between `rollbackTransaction()` and `release()`.
Both are in no transaction, and are confirmed and saved, so they stay.

## Strict joining, tried independently

77 steps of TypeORM's manual gave the same answers as on `:memory:`: cascades, `save` of arrays, trees, the cache, query builders, pagination, subscribers, migrations and
`synchronize`, each bare, in a transaction, nested and by a runner. SQLite's driver has no streams. A raw `BEGIN` in an outage, in four forms, left nothing stuck.

A sweep ran two processes against a server that was paused or killed every few seconds. It mixed four ways to begin, nesting, caught errors and jobs, with and without `retry`.
In about 8,400 transactions and 38 faults no confirmed write was lost, but 8 jobs were saved and told that they were not. After the fix, 8,200 with `retry` and 35 faults had none.

| found | cure |
| --- | --- |
| After a busy error, `retry` rolls back what its function has left open, just before the next statement. If that was a job's transaction, the statement was its own, and was saved alone. | The statement is checked again after that rollback. The job still fails, with nothing saved. |
| A transaction that a released runner or a function under `retry` had left open kept every later write out for good. | It is rolled back once it has stood still for 5 s. Doing so at once would stop programs that commit after `release()`, which SQLite's runner allows, or that do not await their commit. |
| A write that was sent behind a runner's unanswered `BEGIN` overtook it, or waited 10 s for its own transaction. | Such statements run in their order, and fail if the `BEGIN` does. |

The last cure does not reach the data source under `retry`, which has a new runner for each statement.
