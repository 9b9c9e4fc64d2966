# A failed transaction stays failed

## The problem

SQLite rolls a transaction back for an I/O error. On a local file that takes a failing disk, and here an outage is enough. A program that caught
the error and went on had its later writes saved without the earlier ones. [Earlier cures](failed-operations.md) covered only programs that use
savepoints, and those that use our Python package.

The rule is now PostgreSQL's: an empty transaction stands in after any failure of ours, until the program ends it. We had taken that to be
impossible for Python, whose `rollback()` sends nothing outside a transaction. But it does send its `ROLLBACK` to the stand-in.

A failed `COMMIT` is the exception. The program has ended that transaction, so the connection fails once and then works.

## A program that never rolls back

The rule alone stops such a program for good. Take a Python server whose requests say `INSERT`, `INSERT`, `commit()`. Each request gives up at
its first statement, and the driver sends no `BEGIN` while a transaction is open. Those are just the calls of one transaction that catches each error.

| option | what came of it |
| --- | --- |
| Refuse everything, as PostgreSQL does. | That server never recovers, and it did before. |
| End the stand-in after some refusals or seconds, and fail the next commit. | Not built. If the program stops just there, Python's `commit()` finds no transaction and succeeds. Any threshold has such a place. |
| Let statements run in the stand-in, for every driver. | Not built. After an explicit `BEGIN`, later lone writes would succeed and never be saved. That is the loss which Knex's pool once had. |
| **Let them run only for a driver that begins by itself.** | Chosen. Such a driver saves no change of rows without a `COMMIT`, and that fails. The server loses two more requests. |

Python's own `BEGIN` is told from the application's in that it is finalized at once, while the application's stays in the cache of statements. That was first
looked up only after a failure, which [lost writes](#tried-independently). It is now looked up as the next statement starts.

After each query the stand-in is begun anew, or a server that only reads would keep one snapshot for ever.

A program that sends `BEGIN` itself is freed by the next one. Its lone statements fail until then. No rule can do better, since they may be part of the failed transaction.

## What the trials found in the first form

| what happened | why | now |
| --- | --- | --- |
| `COMMIT` said that a foreign key was broken. | It went unheard, in a stand-in. That false error had been rare, and became the usual case. | The progress handler interrupts it, and the stand-in ends with it. |
| A backup into the database succeeded in the stand-in. | It commits by itself. | It is refused, with a code that leaves the stand-in open. So is a blob, which used to end it. |
| The work kept failing where the callback is set before each statement. | The stand-in's `ROLLBACK` was heard, the next `BEGIN` was not, and so that passed for the stand-in. | Its mark goes whenever statements have gone unheard after its end. |
| A `CREATE` just after a new callback ended the stand-in unseen. | No relay can be put during a `CREATE`. | It is refused as a blob is. |

## A transaction with unheard statements

If a new trace callback is found inside a transaction, and our progress handler was not there to find it at once, a `BEGIN` or a `SAVEPOINT` may have
been missed. That transaction is busy, once.

- It is failed at a table's page or at the next statement. At the snapshot, SQLite's busy handler would ask again and forget the failure.
- It is never failed beside a write that waits at a row, whose reset would roll back and tell nobody.
- It is not failed if the callback is first found at its `COMMIT`. Nothing has failed in it then, and it is validated by pages.
- To fail every such transaction would stop a program that sets its callback for each attempt. So none fails again until one has been heard from `BEGIN` to `COMMIT`.
  Meanwhile a `RELEASE` that leaves the transaction open is known to have been an inner one, which alone cures `programs/unheard_savepoint_confirms_lost_order`.

If all hooks are replaced inside a transaction, a pragma that SQLite answers from page 1 calls no code of ours. That is an assumption.

## Laravel

Laravel sends no `ROLLBACK` after a failed `COMMIT`, and PDO in PHP 8.2 then refuses `beginTransaction()` by a flag of its own. No call reaches SQLite, so
nothing can be mended afterwards. Such transactions now write under the lock, as Knex's do, and no conflict fails their `COMMIT`. The price is that they
take turns. A fault at the `COMMIT` still stops that worker, as a disk's error would on a local file. [Later](few-busy-errors.md#laravel) the lock was dropped under web servers.

## A reset that goes unheard

With `PAGEFOLD_SQLITE_INTERNALS=off` we had no profile callback, and so missed an interrupted reset in which FTS5 rolls the transaction back.

| option | what came of it |
| --- | --- |
| Refuse every write with `RETURNING` to an FTS5 table there. | It would stop any ORM that has such a trigger, on Debian 12's SQLite. |
| Set the callback with `sqlite3_profile`. | That would silently replace the application's. |
| **Find its place only when such a write comes.** | Chosen for `off`, which already made such exceptions. |
| **Refuse the write before its first row.** | Chosen for `never` and beside the application's own profile callback, before SQLite 3.44. |

## "No such table" in an outage

SQLite checks its copy of the schema before it gives that error, and keeps the error if the check fails.

| option | what came of it |
| --- | --- |
| Answer with `SQLITE_IOERR_NOMEM`, the one code that gets through. | Chosen later, only where the last row can't be used. The program is told that memory has run out, and so is a backup, which makes the same calls. But a false error is better than a false answer. |
| Fail the next statement. | Not built. The wrong answer has been given by then. |
| Show a made-up page 1 with another cookie, so that SQLite loads the schema and fails there. | Not built. It needs no private memory, but a backup and the loading of the schema would be shown it too. |
| **Replace the error in SQLite's `Parse`.** | Chosen (`internals/preparation.rs`). Its place is proved in a scratch connection, at the first need. |

## Knex without our package: still open

Knex 3.3 catches the error of `COMMIT`, fulfils `trx.commit()`, and rejects a promise that `knex.transaction()` has already dropped. These were tried, with `COMMIT` made to throw:

| attempt | result |
| --- | --- |
| Tell that form from `knex.transaction(fn)`, and end the process or hang for it alone. | Both send the same three statements. The second form reports the error, and would be broken. |
| Fail the close. | `knex.destroy()` is fulfilled though `close()` throws, and better-sqlite3 ignores what `sqlite3_close` returns. |
| Count on an unhandled rejection. | There is none. |
| Run the package's cure from the extension, through V8's C++ symbols. | **It works in a toy,** on Node 20 with better-sqlite3: `trx.commit()` is rejected. It was not kept. It calls five functions by mangled names, with no stable ABI, in any process that looks like Node. A driver that uses SQLite on a worker thread has no isolate there, so the loss would stay for it. |
| **Fail the connection's next use.** | Done. Only a busy `COMMIT` had left anything to find. After an error that rolls back, such as an unknown outcome, no later call failed, against promise 8. |

So the promise now holds for Knex, with its assumption that the connection is used again. A program that exits after `await trx.commit()` is still told nothing.

A later look found no sixth way. Knex catches whatever the statement throws, so only a process that ends or waits for ever is not told "yes". To wait out every outage would leave the commit that has lost its lock to a rival, which is the script's case.

## Tried independently

Three random sweeps failed one request of a program, through the tests' proxy, and compared what it had been told with what was saved.

**Python's ways to begin.** The sweep mixed implicit and explicit `BEGIN`, `autocommit=False`, caches of 0, 4 and 128 statements, scripts, DDL, open cursors, attached files
and trace callbacks, on Python 3.11 and 3.15. It ran 611 trials before the fixes and 1,420 after. On 0.1.0 it found a confirmed commit that lacked writes in 39 of 254 trials, and here in none.

| found | now |
| --- | --- |
| Lone writes succeeded unsaved, for good, after an explicit `BEGIN` that was no longer prepared: with no cache, after a long transaction had pushed it out, or from a script. | The driver's `BEGIN` needs a change of rows that is prepared before it and starts next, and must be finalized by then. A bare `BEGIN` is never the one that comes before a change. |
| `executescript("BEGIN IMMEDIATE")`, followed by a write that is in the cache, makes just the driver's calls. | [Cured later](#three-programs-that-were-still-saved-in-part). |
| With `autocommit=False` the driver begins nothing after a failed `commit()`. Each later write was saved alone, and each later `commit()` failed. That was 29 of 301 trials, and 24 of 254 on 0.1.0. | Those writes are refused until `rollback()`, as PDO's are. So, later, were writes to an attached local file. |
| Such a program that never rolls back does not recover. | Left. To begin a transaction for it would lose the lone writes of any program that sends `BEGIN` with `sqlite3_exec`, which looks the same. |
| Nor does one under implicit `BEGIN` whose own `BEGIN` had failed, or whose every job has a `CREATE` or a write that starts with `WITH`. | Left, and in the manual. Its `isolation_level` may have become `None`, and those statements may be lone ones. |

**Savepoints beside a new trace callback.** The sweep set the callback before a random statement, with and without other hooks and private memory. The program caught every error.

| found | now |
| --- | --- |
| After the one busy error of an unheard transaction, an inner `RELEASE` succeeded and was taken for the end. Later writes were saved alone, with no fault at all. | A `RELEASE` that succeeds and leaves the transaction open was an inner one, even in a failed transaction. |
| With no other hook, a `SAVEPOINT` just after a new callback was blamed for the statement before it, and so forgotten. | That failure is forgotten at the new statement. |
| In the empty transaction, the `RELEASE` of a savepoint that was made unheard fails and ends it. It takes an outage, and a progress handler or plain mode. | [Cured later](#three-programs-that-were-still-saved-in-part). It may be the outermost one, and a program that uses only savepoints must get out. |

Later writes were saved alone in 47 of 523 trials before, and in 43 of 1,144 after. In plain mode it was 120 of 516, and 112 of 1,132. Every case that was looked at afterwards is of the last kind.

**"No such table".** Twelve statements met an outage at each request: 576 trials on SQLite 3.40, and 96 on each of eight builds from 3.41 to 3.55, two of them with assertions.
Valgrind found nothing in 96 more. The one wrong error came from a statement that a function prepared, inside a query that reads no table. The error is now replaced there too.

**Laravel.** It connects again, and repeats the statement, if a lone statement fails with words such as "Lost connection". In a toy, with a trigger that raised those, that freed a stuck worker.
It was not built. A file can give SQLite only a code, and a worker that runs nothing but transactions sends no statement to fail.

## Three programs that were still saved in part

**The `RELEASE` of an unheard savepoint.** To take it for the end loses data, and never to do so stops a program that uses only savepoints. But nothing has to be guessed: when the new callback is found, SQLite still has the list of savepoints, and
knows whether the first has begun the transaction (`internals/savepoints.rs`). From then on that is read before each statement of the transaction. Only the outermost name ends a failed one. A name that is not known fails and ends nothing,
which also covers an inner `SAVEPOINT` that was refused in the empty transaction. No function gives the list. Where it can't be read, no `RELEASE` ends a failed transaction whose beginning went unheard.

**`executescript("BEGIN IMMEDIATE")`** makes the same calls as the driver, in the same order.

| option | what came of it |
| --- | --- |
| No leniency at all, or only for the default text. | It stops the programs that the leniency is for, and a script can have any text. |
| Trust a connection whose `BEGIN` has once come between a statement's preparation and its first run. | `isolation_level` can become `None` unseen, and `executemany` with no rows prepares without running. |
| Compare the stacks of the `BEGIN` and of the write. | Inlining and tail calls decide which frames there are. |
| Take the GIL, find the connection's object and ask it. | It deadlocks with a thread that holds the GIL and waits for the same connection. |
| **Look where the text lies.** | Chosen, and the only one built (`internals/begin_source.rs`). The driver's is in its own frame or, before Python 3.11, among its constants. No string of a Python program is in either place. |

SQLite has that address only while it prepares, so it is read from the authorizer, and in Python we get in front of the application's. Without that proof a `BEGIN` is the application's. So a program that never rolls back no longer recovers
under `PAGEFOLD_SQLITE_INTERNALS=off` or `never`, which is the price. A driver is still known by its habits: C code inside Python that did just as it does, from a buffer on its own stack, would be taken for it.

**A write to an attached local file** was refused only if it came to our file. It is now refused as it starts. The script found that PDO had the same fault. It also found that a database which is attached
inside the transaction, as it always is with `autocommit=False`, never heard the driver's `BEGIN`. Such a file now assumes the worst that the process's language may do.

**An independent trial** ran random trees of savepoints, with new callbacks and an outage at random, and held what was saved against what had succeeded. It found two losses.

| found | now |
| --- | --- |
| An inner savepoint had the outermost one's name, and its `RELEASE` went unheard in the empty transaction. The outermost `RELEASE` then passed for that one, and succeeded with nothing saved. That was 5 of 672 programs, and 2 of 74 in plain mode. | After unheard statements, a `RELEASE` of that name fails unless SQLite's own list has been read since. None of 1,015, and none of 114. |
| In plain mode, the process's first trace callback was set in a transaction that had written. A write then failed on a read, SQLite rolled back unheard, and the next write was saved alone. The sweep missed it, since a process has only one first callback. | A read that fails in such a transaction looks whether its statement is heard. |

Nothing was found in 131 programs that never roll back, with definitions, `WITH` and an authorizer that refuses pragmas. And 279 that set and remove authorizers, attach and detach gave the very results of a local file.

## Programs that still never recover

A job with a definition or a `WITH` now does. After a change of rows the driver believes in a transaction, so whatever follows waits for `commit()` and may run. A leading `CREATE … IF NOT EXISTS` runs under `query_only`, and so succeeds only if it has nothing to do.

For each of the others there is a second program that makes the same calls, and would lose data by the cure. These were argued, and not built.

| program | the cure | who would lose by it |
| --- | --- | --- |
| Its own `BEGIN` has failed, and it leaves later ones to the driver. | Let writes run until `commit()`. | One with `isolation_level=None`, whose writes are lone ones. |
| Each job starts with a `WITH` that writes. | The same. | One that never commits after such a write, since it need not. |
| `autocommit=False` | Begin for it after its failed `COMMIT`. Where the text lies would now tell its `BEGIN` from a script's. | One whose `COMMIT` came from setting `autocommit = True`. Its `rollback()` then sends nothing, and its lone writes would never be saved. |
| Laravel on PHP 8.2, after a fault at `COMMIT` | Let the `COMMIT` succeed, so that PDO clears its flag, and throw through PHP's own C interface. | Any caller in that process which is not PHP's, for which this would be a faked commit. |

0.1.0 freed the first two, by saving the rest of a failed transaction alone. With the third it saved each write alone while every `commit()` failed, as a local file does after a disk's error. A local file stops Laravel in the same way after a busy `COMMIT`.

A later trial ran Laravel 8.83's own database layer on a local file, with one `COMMIT` made busy, and changed only what PDO's `commit()` then does.

| after the failed `COMMIT` | the next two jobs |
| --- | --- |
| Nothing, as today. | Both fail with "There is already an active transaction". |
| SQLite has rolled back, and the error says "Lost connection". | The same. Laravel takes it for a lost connection, but does not connect again for a transaction. And a file can't word that error. |
| PDO's `rollBack()` is called. | Both are saved. Only PHP code can make that call. |

So no cure below PDO is known.

The cure for the first two Python programs was then built (7b809cbe), and removed. Each program met one outage, and then ran ten jobs.

| program | without the cure | with it |
| --- | --- | --- |
| Its own `BEGIN` has failed, and it leaves later ones to the driver. | All ten fail. | Eight are confirmed and saved. |
| The same calls, with `isolation_level=None` and no `commit()` | All ten fail. | **Nine are confirmed, and lost.** |
| Each job is a `WITH` that writes, and a `commit()`. | All ten fail. | Eight are confirmed and saved. |
| The same calls, with no `commit()` | All ten fail. | **Nine are confirmed, and lost.** |

The cure for `autocommit=False` was not built.

## Found by the whole suite

**A transaction that rolled itself back stayed failed.** In one replay under the random scheduler, an `INSERT OR ROLLBACK` broke a constraint and was given an empty transaction, where SQLite leaves none.
Any failure that SQLite had been told during the statement counted as the cause of the rollback, and so did any `query_only` of ours. But SQLite asks again for a busy lock, and a moved snapshot sets
`query_only` in a sound transaction. Which of the two it was is not known: three more runs of that seed passed, and a script with a plain wait for the lock did not show it. Both are now left out, with a unit test.
A second reader found that this also left out a write that we interrupt under an authorizer, which is now noted where it happens. That was only read, and has only a unit test.

**The fault check did not know a blob's `SQLITE_ABORT`** in a failed transaction, which is new and documented. It now accepts that for a blob alone, with those words, in a transaction in which an earlier call has failed
in an outage or a conflict. The second reader narrowed the first form, which a broken constraint could have satisfied.
