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

What is lost: a function that waits for another *process* to write its database is now busy, as on a local file. One that loses the lock in a fault and then conflicts is busy, where it was repeated.

## Tests

`inputs.py` and `inputs.js` test the default for each driver. They replace the cases for each kind of input, including those that had been loosened to allow a busy error: now no rival may get in and there is exactly one call.
The earlier tests of repeats are unchanged, apart from declaring their functions repeatable. Three scripts had their rival commit inside the function, which the lock prevents.
`login_required_view_has_stale_user` now has it between the decorator and the view, `repeat_misses_nested_items` lets it be kept out and demands the right row, and `local_write_stops_knex_repeat` declares its function.
