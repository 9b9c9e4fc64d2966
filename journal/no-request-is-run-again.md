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

**Waits became errors sooner.** The middleware had gone on for 10 s and `retry` for 30 s, and a busy timeout is 5 s. Making their `timeout` the default of new connections was not enough: with 200 Flask
threads that each held the lock for 60 ms, 47 of 287 requests were busy after 10 s, as were 74 of 285 on 23cab19. With 30 s none of 288 was.

**`transaction` no longer noticed a thread's commit,** so a payment that was made through a pool would have been repeated. `_threads.py` stays for that. It can only prevent a repeat.

**Node's `retry` failed every waiter after 10 s,** so one stream of events would have stopped a server. A slow function now loses its turn instead. It may then meet another's transaction,
and its write is refused (`programs/slow_handler_is_refused`). A turn of 1 s, until a transaction was seen to await, refused handlers that were only slow. A turn now lasts for the `timeout`, after which 23cab19 failed such a write too, and only a stream gives it up sooner. Making it wait inside TypeORM's query runner would not do: `save` sees another's transaction, begins none of its own, and is no longer atomic.

**Without `retry`, TypeORM's transactions became optimistic,** and another request's acknowledged write could be lost with one. So `driver.js` still wraps better-sqlite3, and names such a
transaction `locked`. Locking every one that a statement begins was simpler, but took the parallelism from programs that never await, so `places.js` learns which those are.
Leaving TypeORM unpatched made transactions that begin at once fail, so `typeorm.js` still has them begin and end in turn.

**A listener for Django's `pre_delete` would have turned off fast deletes** for the whole process, so `Model.delete` is wrapped instead. `bulk_create` and a logout needed guards of their own.

## Deterministic functions

A lone write that could call any function of the application's [was never run again](bugs/known-function-write-is-lost.md), so it was busy at its first conflict, though it had worked on
0f4ad6b. It is now run again if all its functions are declared deterministic, its start was heard, and nothing was heard to write inside it. Any other takes the lock in a process that has asked for
that, and is busy elsewhere, as before.

No callback tells of a blob, so a function that wrote one, and remembered that it had, lost that write. But every use of a statement or a blob sets the connection's error code. So the extension sets
that to `SQLITE_RANGE` as the statement begins, by asking for a column that it does not have, and runs it again only if the code is still there. Taking the lock for such statements would also have been safe, but would put them all in one line.

## What an independent check under load found

It ran Flask, Django (WSGI and ASGI) and Express with four processes on one hot row, killed the server, and compared what was acknowledged with what was saved. Nothing was lost or saved twice. These were errors:

| what happened | the rule now |
| --- | --- |
| Under gevent, a greenlet's wait in SQLite stopped the one that had the lock. Flask served 5 of 16 requests in 30 s, and 8 of 20 on 23cab19. | A process's greenlets wait for each other in `time.sleep`. It served 443 of 443 in 6 s. Letting those of `transaction(fn)` overlap was tried, and they were busy until their timeout. |
| A SQLAlchemy session that had read and was left open kept the lock for good. One that waited for its own pool's job was busy. On a local file it holds nothing. | Its transaction is named `yielding`: the extension stops renewing its lock after 2 s unless it has written, and the owner frees that 3 s later. A timer's thread in Python could deadlock with the interpreter's lock. Such a job still waits 5 s. |
| A second SQLAlchemy session's first query had always led to a write, so it waited its turn behind its own request's lock. | It takes its snapshot with a pragma, which never waits. When it then wrote it could lose: 283 of 566 did on one hot row, and none of 534 on 23cab19. It is now [handed the lock](#handing-the-lock-to-a-second-session). |
| In Node, `transaction(fn)` waited in SQLite for a lock that Knex held on another connection of the process, or took it away. 7 of 127 requests failed. | It awaits that transaction's end first. |
| In Node, a timer's write could join a failed request's transaction just before that was rolled back, and was lost. | The rollback comes before such a write. |

## Handing the lock to a second session

A second session that reads beside its request's lock has the newest snapshot for as long as that lock is held. It lost only because others got in between the first session's release and its own write.
So it is enough that it is the next holder. At its first write, the first session sends `PassLock` with the second's handle. The owner ends the lock and lets that handle be alone, as it does for a large transaction, and the second then asks for
the lock in the usual way. The validator grants and checks that as ever, so the message is only advice. A successor that says nothing holds others up for 500 ms. A commit ends the lock, so a process
that passes it round gains nothing over one that keeps it.

Four processes of four threads each added to one row in a second session for 8 s, on a debug build and a loaded machine, one run each. In each run the row ended at the number of acknowledged commits.

| | saved | busy |
| --- | --- | --- |
| before | 1,262 | 1,329 |
| with the hand-over | 1,237 | 0 |
| the same package, with a server of 23cab19, which is not sent the message | 1,139 | 1,241 |

Two things had to follow. A first session that had written would have waited at its commit for the second's lock, so the second gives way then. And a session that had given its lock up still counted as its
holder, so the request's next session began beside a lock that was not there. That one now takes the lock itself.

These were considered, and not built:

- **Handing it over at the second's first read** only moves the loss to the first session.
- **Moving the reservation itself,** as after a reset, would have the successor hold a lock that it was never granted, with no name or heartbeat for it.
- **Leaving the successor alone without the lock** would let it lose after any pause of 500 ms.
- **Handing the lock back.** The second's commit ends it and makes the first's snapshot old, and a holder's snapshot can't move once the file has grown. The first still goes on as `concurrent`.

A second session that writes only after the first has ended has nothing to inherit, and can still lose. Both cases are in `programs/second_connection_costs_the_lock`.

## The 34 known issues

Twenty-nine are fixed, and have a test in `tests/tests/clients`. Of their old scripts, 27 pass once the rival stops waiting for the lock inside the holder's own transaction. The other two need what no longer happens: a reset
stream in the control, and two functions of `retry` that wait for each other.

| | |
| --- | --- |
| `long_wait_leaves_request_half_done` | No bug. The same script on a local file with default settings is left half done too. |
| `greenlets_stall` | Fixed where transactions take the lock, as above. On a local file the five transactions took 20 s, and four were busy. |
| `open_cursor_keeps_repeat_losing` | It stays. On a local file such a cursor makes the other writer busy instead. Python can't list a connection's cursors, and one that is reset behind its back starts again, and gives rows twice. |
| `save_inside_iterator_is_left_half_done` | Fixed for Django, whose cursors put their remaining rows aside before a write. It stays for a bare connection. There the cursor's snapshot can't move to the lock if a page that it has read has changed, or the file has free pages or has grown. To take the lock for every query would stop all readers. On a local file the other writer is busy instead. |
| `transaction_waits_for_its_own_job` | It stays. A queue's job can't be told from another request. |

Two reproductions of bugs in 0f4ad6b have lost their set-up. `never_retry_is_ignored` needs an unmarked view to run twice, and `typeorm_stops_committing` needs a conflict under `retry`.
