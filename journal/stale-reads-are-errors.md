# A package never mends a stale read

## The problem

Three losses came from the packages' attempts to keep a program going on an old snapshot.

| the mend | the loss |
| --- | --- |
| `pagefold.connect` put an open query's rows aside when a write beside it was refused the lock, and sent the write again. | The rows were old, and the loop saved 101 over another's 150. |
| The dialect rolled a second session back when a function was repeated. | It missed the next call, a `BEGIN` listener, a savepoint, and the session's objects. |
| A repeatable function that read on a second connection began again under the lock, unless it had had an effect. | After an effect nothing guarded that read. |

## The rule

A package raises an error where it would have to mend. Both mends are deleted. A function's query on a second connection is an error if that connection's `pagefold_version` is
older than the function's. A function that has made such a query commits writes of its own only under the lock.

## Options

- **Refuse by the age of the second transaction.** A prototype did, and stopped an ordinary program whose session was old but up to date. The version is exact.
- **Refuse every commit without the lock after such a read.** A prototype did, and failed a function that reads and writes only on the second connection. Its own transaction is
  empty, so the error protects nothing. The check now asks `total_changes` first.
- **Go by whether the function began with the lock.** That misses one that has given its lock up to its own write on another connection, so the check asks the extension.
  This stops a program that worked as long as no rival came: one that reads and writes beside, and then writes itself.
- **Send the second connection's query on the function's connection too,** so that the commit validates it. Not built: it doubles each query, and conflicts with the second
  connection's own writes.

A wrong guess: a connection to the past would fail the version check, though copying a row from yesterday is ordinary. It is exempt. A pool's proxy was also taken for a second
connection to itself, and gave its lock to itself. That had been harmless until the commit asked for the lock.

## Loops

Django's `iterator()` has its rows put aside at the loop's first write. That was first left unguarded, since PostgreSQL loses the same update. But a local file does not.

| option | outcome |
| --- | --- |
| Keep the query open. | Not chosen. The loop is then busy after any commit to a page that it has read, and is left half done. |
| Hold the lock for the whole loop, as a local file does. | Not built. Each save's commit ends the lock, and a long loop would keep every writer out. |
| Run the query again after each foreign commit, and compare. | Not built. It takes quadratic time on a busy database, and the loop's own writes change the answer. |
| Have `save()` compare the columns that it writes with what the query gave. | Chosen. The update names the values that were compared, so it needs no transaction. |

`update()` of one key and `bulk_update()` [came later](bugs/iterator-updates-by-old-row.md). That leaves a write whose row no object of the loop names.

## What is left

A plain `sqlite3` connection is seen only as it takes a snapshot: the extension notes the database for each thread, and a repeatable function then begins again under the lock.
That can't tell a read from a write, so it never refuses a function that can't begin again. Nor does it see a snapshot that was open before the call, which loses the same
update on a local file in WAL mode, or an object that an ORM has kept, which loses it on any database.

A fault that takes the lock after the check needs no care here, since the commit of a
holder that has lost its lock is busy if anyone else has committed.

`_ended.py` was expected to be needless once the extension kept a failed transaction failed. Without it, 84 of the packages' 86 scripts passed on Python 3.15. The other two saved
half of a transaction that the program had itself interrupted, which the extension leaves to SQLite. So the file stays, for that alone.

## Tried independently

| tried | found | now |
| --- | --- | --- |
| A function reads through a pool's thread, which keeps a scoped session. | Three confirmed sales left a stock of 99, and 97 on a local file. The thread's snapshot was the first call's. | The thread's query meets the same check of its version. |
| In Node, a query on the second connection beside an iterator of either, or in an SQL function. | All three were "busy executing a query", and had worked on aebd363. better-sqlite3 allows no `db.pragma` there. | The function's version is noted as it is called, and the other is asked by a prepared statement. |

A thread's read has a repeatable function begin again under the lock. If it can't, the commit is refused only if the function has waited for a thread, since one that only logs
would otherwise fail it at random.

Two scripts had lost their check of rows that are put aside, in several batches and with values that can't be pickled. Django's cursor still does that, and `commands.py` now checks it.
