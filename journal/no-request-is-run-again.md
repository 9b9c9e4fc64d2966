# No request is run again

A transaction either holds the lock and can't lose, or is a function that was given to `transaction(fn)` and may be called again.
[docs/frameworks.md](../docs/frameworks.md) has the rules.

## The problem

Up to 23cab19, `retry` and the middleware began optimistically, and served a whole request again if it lost. They had to prove that a repeat was safe,
and could not, since they don't see most effects: a job in a queue, an answer through a framework's own object, an id in an ORM's cache. Each repair
added a guess. The packages grew from 802 lines to 3,368, and made 34 of the 121 known issues. Fourteen of those lost data or gave a wrong answer, and ten
left a request half done.

## The options

| | for a program that follows the old documents | |
| --- | --- | --- |
| Keep only `transaction(fn)`. | It fails at import. With the middleware just removed, 2 to 4% of requests failed. | rejected |
| Keep repeating, and drop the repair of objects. | A lost attempt's id goes to the winner, so it overwrites another's row. | rejected |
| Two-phase locks at the owner. | It gets deadlocks: 1.2% of bookings in a model of 200 writers, and 13% if each also saves its resource. | rejected |
| **The old names stay, and mean the lock.** | It stays right, at one writer's speed. | chosen |

A prototype had 16 Django processes pause for 20 ms in each transaction, on two busy cores. The old middleware served 205 to 276 requests a second, the lock 42,
and `transaction(fn)` 179 to 199. With 5% of them left under the lock it was 140 to 166, and with 25% it was 81 to 85.

The extension takes the lock, since only it sees every connection. `sqlite3_pagefold_lock_init` turns that on for a process, and a transaction's name, which SQLite
ignores, overrules it (`crates/sqlite/src/locking.rs`). A lone write stays optimistic if it can be run again.

`benchmarks/orders` with 16 processes on a debug build, on a machine with a load of 50, three alternating runs each. They show only that the function costs nothing more:

| orders a second | 23cab19's package, in the benchmark's loop | `transaction(fn)` | the middleware |
| --- | --- | --- | --- |
| Django | 66, 47, 74 | 70, 47, 75 | 83, 54, 90 |
| SQLAlchemy | 49, 52, 57 | 53, 64, 69 | 66, 63, 87 |

The lock won there because the processors were the limit, and a holder makes no dry runs: it used 9 ms of CPU time for an order, against 15 to 17.

## What the prototype got wrong

It had 667 lines, and the packages have some 1,750, with their types. Each of these broke a program that had worked.

**A GET took no lock, so one that wrote could be busy:** 19 of 200 were, on one hot row. No rule can spare readers and be safe too. Let two requests each be given a
row with no lock, and then each write it. One must fail, or be run again, or lose its update. So the lock has to come before the first read, when nothing is known
of what follows. Learning which routes write fails the first request that is different, and shared locks deadlock in the same case. Every transaction therefore takes
the lock, and a program can say which only read: `reading()`, or the name `readonly`. A write there is refused every time, so that a test finds it.

**A request waited for itself.** A SQLAlchemy session holds the lock after any read, so a second connection, or `transaction(fn)` itself, was busy. The first now gives the lock up
to a second that writes, and keeps it beside one that only reads. Doing that in the extension, for any two connections of a thread, was considered and rejected: in Node and under
gevent, a thread's other connection is another request. At first it took the lock again for its next write, which was busy 19 times in 40 with no other writer, since a holder's snapshot can't move once the file has grown. It now
goes on as `concurrent`, and can lose (`programs/second_connection_costs_the_lock`). A cure needs the owner to let two connections share a lock.

**Waits became errors sooner.** The middleware had gone on for 10 s and `retry` for 30 s, and a busy timeout is 5 s. Their `timeout` is now the default of new connections.

**`transaction` no longer noticed a thread's commit,** so a payment that was made through a pool would have been repeated. `_threads.py` stays for that. It can only prevent a repeat.

**Node's `retry` failed every waiter after 10 s,** so one stream of events would have stopped a server. A slow function now loses its turn instead. It may then meet another's transaction,
and its write is refused (`programs/slow_handler_is_refused`). Making it wait inside TypeORM's query runner would not do: `save` sees another's transaction, begins none of its own, and is no longer atomic.

**Without `retry`, TypeORM's transactions became optimistic,** and another request's acknowledged write could be lost with one. So `driver.js` still wraps better-sqlite3, and names such a
transaction `locked`. It no longer learns, from stack traces, which of them never await.

**A listener for Django's `pre_delete` would have turned off fast deletes** for the whole process, so `Model.delete` is wrapped instead. `bulk_create` and a logout needed guards of their own.

## Deterministic functions

A lone write that could call any function of the application's [was never run again](bugs/known-function-write-is-lost.md), so it was busy at its first conflict, though it had worked on
0f4ad6b. It is now run again if all its functions are declared deterministic, its start was heard, and nothing was heard to write inside it. Any other takes the lock in a process that has asked for
that, and is busy elsewhere, as before. A function that is declared deterministic, writes a blob, and remembers that it has, would still lose that write, since no callback tells of a blob.

## The 34 known issues

Twenty-nine are fixed, and have a test in `tests/tests/clients`. Of their old scripts, 27 pass once the rival stops waiting for the lock inside the holder's own transaction. The other two need what no longer happens: a reset
stream in the control, and two functions of `retry` that wait for each other.

| | |
| --- | --- |
| `long_wait_leaves_request_half_done` | No bug. The same script on a local file with default settings is left half done too. |
| `greenlets_stall` | No bug. On a local file the five transactions took 20 s, and four were busy. On Pagefold they took 21 s, and all committed. |
| `open_cursor_keeps_repeat_losing` | It stays. On a local file such a cursor makes the other writer busy instead. Python can't list a connection's cursors, and one that is reset behind its back starts again, and gives rows twice. |
| `save_inside_iterator_is_left_half_done` | It stays, though its old script passes. A write beside a cursor now takes the lock, but the cursor's snapshot can't move to that if the file has free pages or has grown. On a local file the other writer is busy instead. |
| `transaction_waits_for_its_own_job` | It stays. A queue's job can't be told from another request. |

Two reproductions of bugs in 0f4ad6b have lost their set-up. `never_retry_is_ignored` needs an unmarked view to run twice, and `typeorm_stops_committing` needs a conflict under `retry`.
