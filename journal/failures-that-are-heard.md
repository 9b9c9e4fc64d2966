# A failure comes where the program hears it

## The problem

A healthy local file fails no query after its first row, and no `COMMIT` for a conflict. Drivers count on that. With no fault at all, PDO's `fetchAll()` gave 46 of 150
lists short, and the shell's `.import` exited with 0 and saved nothing. We had kept a list of the drivers that drop errors, and trusted all others.

The list is now the other way round. A caller is trusted only if it is known to report the error: Python's `sqlite3`, a program on rusqlite that has the extension compiled in or loads it with our crate, and
for rows any driver in Node. The stack shows who is calling (`caller.rs`), so `ctypes` inside Python is not trusted. It is looked at only around a failure.

## Every point at which Pagefold can fail and a healthy local file can't

| point | cause | now |
| --- | --- | --- |
| A read after a row | A conflict, in a query that starts beside a cursor which was open across a commit | **Earlier.** It is busy as it starts, unless nobody else had committed. |
| The same | A conflict, in that cursor itself | **Stands.** Its first rows were out before the commit. |
| The same | An outage, an overload, a stuck pack store | **Waited out** for 30 times `PAGEFOLD_TIMEOUT`, and then it stands. |
| The same | Damage, a dropped database, an expired snapshot or token, an ended hold | **Stands.** No wait would help. |
| The commit at the last step or the reset of a lone `RETURNING`, or as a blob is closed | A conflict | **The lock,** as before. |
| The same | An outage | **Waited out** as long, also after the lock has lapsed, and then it stands. Under Python and Node only while the owner confirms the lock, as before. |
| The same | The lock was lost to a rival | **Stands.** [Committing at the first row](bugs/returned-row-is-not-saved.md) was tried and gave wrong answers. A program that then exits is still not told. |
| A `COMMIT` whose result is dropped by `.import` or Knex | A conflict | **The lock.** |
| The same | An outage | **Waited out** as long. |
| The same | The lock was lost | **Stands,** and the shell exits with 1. Knex that then exits is still not told. |
| Any other `COMMIT` | Any | **Stands.** Only `writers=one` could move it, and `many` stays the default. |
| The first step of a query of `.dump` or `.clone`, and `.open` | An outage | The shell exits with 1. |
| A commit after a function, an update hook or a commit hook has run | A conflict | As before: the statement is run again only where [that can't be told](commit-point.md), and is otherwise busy at its only step. |
| A step after an authorizer has thrown | Our own pragma | **Gone.** The authorizer is not asked. |
| A module's read or flush, a serialization, an integrity check, the loading of the schema | An outage | As before: [waited out, or the transaction fails](failed-operations.md). |
| A `BEGIN` after a failure | Our own report | **Later.** It succeeds, since Prisma's adapter and JDBC never get over one that fails. The next statement tells of a `COMMIT` that may have been dropped. |

What *stands* fails the next use once, unless a `ROLLBACK` or `PRAGMA pagefold_error` comes first. A failed transaction that is still open does the telling itself.

## The options

| option | what came of it |
| --- | --- |
| Wait and tell twice for every caller. | Not built. Python's `rollback()` sends nothing once SQLite has left the transaction, so a program that follows the manual would get a second error. And a stuck pack store would hold every thread of a gateway for ten minutes. |
| Trust a whole process by its language. | Kept only for Node's rows. C code inside Python is no more careful than any other. |
| Take the lock for a write beside a cursor, so that its commit follows its snapshot. | Not built. A transaction that has read rows can't move to the lock's snapshot, so every PHP request with an unclosed `fetch()` would be busy beside any commit. |
| Run a copy of the query ahead, to learn whether it would be busy. | Not built. It would keep the queries that succeed today, but a copy may take another path, and may never end. |
| Refuse such a query at its first page. | **Wrong** alone, as an independent tester showed: the seed of a recursive query is out by then, and 64 of 100 lists were short. |
| **Refuse it as it starts.** | Chosen. Where its program can't be read, a simple query is refused at its first page and any other is interrupted. In the PHP trial 58 of 150 requests got an exception, and none a short list. |
| Know `.import` by the program's name. | Only the exit status goes by that. The lock goes by the `INSERT` that it has just prepared. We first looked only at the second newest statement, and missed it behind those of a trigger's FTS5 table. |
| Take every `COMMIT` of the shell but `.import`'s to be heard. | **Wrong:** `.clone` drops its too. Any that fails now fails the exit. |
| Have a `BEGIN` end the failure with a plain `ROLLBACK` before it. | **Wrong.** SQLite keeps the snapshot while any statement runs, and the `BEGIN` counts. The next two commits lost to the old conflict. It is now repeated as it ends. |
| Let that `BEGIN` run first, on the old snapshot. | **Wrong** for one that opens the file: the fault check had `BEGIN IMMEDIATE` busy, with the transaction gone. In full mode it now does nothing until it is repeated. |
| Have every `BEGIN` end it. | **Wrong** for sqlite-jdbc, which sends one after each statement to look for a transaction. That one is known by its text and by having run before. |
| Have every other `BEGIN` end it. | **Wrong** in Node, where [the handler that heard need not be the owner](bugs/begin-of-another-handler-hides-outage.md). There it ends only a transaction that has had its `COMMIT`. |
| End the transaction at a second `COMMIT`, which would free `executescript`. | Not built. A loop that repeats `commit()` would succeed at its third try. |

No cure reaches Laravel on PHP 8.2, since PDO sends no `BEGIN` after a failed `COMMIT` (`programs/pdo_begins_nothing_after_failed_commit`).

## The sweep

`programs/driver_that_drops_errors_is_told` drops those errors beside rivals, outages and a freeze. 0.2.0 deceived it in 8 of 13 trials, and this code in none.

## The cost

- A query in C, Go, Java, PHP or Ruby that meets an outage after a row holds its thread for up to ten minutes, and not 20 s.
- Those programs can start no query beside a cursor that was open across a commit which others came before. Some such queries used to work.
- One that hears of a failed `COMMIT`, and neither rolls back nor asks why, is told twice.
- `.import` keeps other writers out while it runs.
