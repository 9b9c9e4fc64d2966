# A transaction's function runs once, unless it is declared repeatable

**The problem.** `transaction(fn)` called its function again after a conflict. A lost call may have used up its inputs, and the repeat then saved an empty upload or a `NULL`, with success.
The packages tried to find out by looking at all that a function can reach. Three rounds of independent tests each found inputs that the list missed, and harmless functions that it refused:
eleven scripts were open at the end.

| option | result |
| --- | --- |
| Lengthen the list. | Each addition had caused a new bug. State can be in C, in another module or in another process, and Node can't even see a closure. |
| Prove a function pure from its bytecode. | Any call into an ORM ends the proof. Not built. |
| Call it once beside other writers, and raise the conflict. | Programs that work today would get busy errors. |
| **Call it once under the lock, unless its author says `repeatable`.** | Chosen. It needs to know nothing of the function. About 700 lines of guessing are gone. |

The begin is `BEGIN IMMEDIATE TRANSACTION locked` and not `BEGIN EXCLUSIVE`. A function that loses the lock in a fault is then still saved if nothing conflicts, and on a local file it keeps no reader out.

A repeatable function has the contract of any retry loop, and nothing is put back for it. Django's lazy loads could be undone exactly, but half a promise is what caused these bugs.
What is checked on the first call, or counted by the extension, stays: older objects, the session, and commits on other connections.

## A function must not wait for its own lock

5645dc8 let a function write its own database on a second connection, or in a thread. Under the lock that would always be busy. Python can't hear a bare connection, so the extension does it.
`PRAGMA pagefold_offer_lock` marks the lock. A request that would wait for it gives it back first, if it comes from the same thread or from one that the function has started. The function goes on, and is validated.
On a conflict it is busy, as it was in 5645dc8.

The first version also gave way to a reader whose first query usually leads to a write. Its test showed that, and such a transaction now begins without a turn.

In Node all requests share the thread. Another `transaction(fn)`, and Knex's other connections, await the holder outside SQLite. A bare write can't, and takes the lock.

A load of both kinds of function showed that a repeatable one, as it awaits, keeps a turn for which the next then waits inside SQLite. On a Knex pool of five that failed 19 of 48 calls and took 71 s, and 5645dc8 did worse.
So the functions of one thread, in Node or under gevent, now always take turns on a database.

A function that has given way goes behind all who wait for the lock. With six threads on one hot row, 6 of 94 such functions were saved, and 0 of 36 in another run. In 5645dc8 it was 14 of 31. The others were busy.

What is lost: a function that waits for another *process* to write its database is now busy, as on a local file. One that loses the lock in a fault and then conflicts is busy, where it was repeated.

## Tests

`inputs.py` and `inputs.js` test the default for each driver. They replace the cases for each kind of input, including those that had been loosened to allow a busy error: now no rival may get in and there is exactly one call.
For a repeatable function the promise of the same inputs is withdrawn, with its tests of bodies, lazy loads and cursors. `repeatable_function_uses_input_up` shows that, and stays open.
The other tests of repeats are unchanged, apart from declaring their functions repeatable. Three scripts had their rival commit inside the function, which the lock prevents.
`login_required_view_has_stale_user` now has it between the decorator and the view, `repeat_misses_nested_items` lets it be kept out and demands the right row, and `local_write_stops_knex_repeat` declares its function.

## What it costs

200 Django processes on one server, with 32 cores and a round trip of 1 ms. The two builds took turns, three times. No run had an error or a violation.

```sh
scripts/far scripts/bench-orders django --on server --warmup 2 --seconds 4 --ids ordered --through transaction
```

| orders a second | before | now | now, repeatable |
| --- | --- | --- | --- |
| ordered ids | 1,002; 1,113; 1,112 | **35; 37; 37** | 1,294; 1,299; 1,352 |
| exact ids, the default | 61; 68; 70 | **35; 37; 36** | not run |

## What stays open in the packages and under `run`

- `unseen_look_takes_database_for_new`. The same `run`, in the same folder, is a right program's first start on a new machine. To refuse it once would refuse every start of a container.
- `job_outside_run_writes_local_file`. None of our code runs there, and a `*` has no end of names. A folder that nobody may write would stop the program's other files, and not root.
- `second_connection_costs_the_lock`. A cure needs the owner to hand the lock back after a commit. It was not tried.
- `slow_handler_is_refused` and `transaction_waits_for_its_own_job`. A statement can't await, and a queue's job can't be told from another request. To let either join could lose its write.
- `reading_command_waits_for_its_threads` was not tried.

The first script of Knex's lost foreign keys no longer reaches its fault, since its two changes of tables no longer lose, with either release's package. With 5645dc8's programs they do lose, and it then fails with that release's package and passes with this one.
