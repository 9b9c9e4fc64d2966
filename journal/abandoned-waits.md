# A wait that nobody finishes

## The problem

One timed-out request could stop all of a database's writers until its process ended.

- **Ruby** calls its busy handler with no protection, so `Timeout` leaves the handler by `longjmp`, through SQLite and through our frames. The request stayed in the owner's line, was granted the lock, and the heartbeat kept that.
- **Python** raises a signal's exception as soon as `BEGIN` returns, which is with the lock. `transaction(fn)` sent `BEGIN` before its `try`.

And with `writers=many`, a transaction that only read was busy behind another's lock, if its first statement had begun writes before. One that could not begin taught the predictor nothing, so the next failed too.

## What was chosen

**One call of the busy handler keeps a request for a reservation alive for 1 s.** The heartbeat then falls silent. The owner passes a silent waiter over, and ends a silent holder's lock after 3 s, as it does for a frozen process.
If the handler does return, the connection already confirms a grant that has lain unread, and asks again. No message changed. In Ruby another process's write now waits 3.0 s, where it was busy after 8 s.

This reverses a test, which had a lock kept while a handler slept for 8 s. From outside, that handler can't be told from one that will never return. No row rests on a lock that its connection has not yet heard of.

**Python's two functions roll back** if an exception leaves them in a transaction that they began. The extension can't cure that case: `BEGIN` has succeeded, and the connection is an idle holder like any other.

**A transaction that may only read falls back to a tentative snapshot** when its wait for a turn runs out, as it already did with `writers=one`. It then ends as a reader, which the predictor learns. Of ten such readers behind a lock none is busy, where all were.
The first ones still wait for their busy timeout.

## Options

None of these was built.

| option | why not |
| --- | --- |
| Renew only once the waiting thread has read the grant | A silent waiter is passed over, so it needs the heartbeat in the line too. |
| Have the heartbeat send `End` after that second | The others would wait 1 s and not up to 4. But a handler that returns would then find its request lost, and give a busy error before its time. |
| Make the connection usable after the jump | Its frames are gone with a mutex held and a call half made. Nothing tells that from a handler that is using its own connection. It gives I/O errors, as before. |

## A connection after the jump

On a local file the thread that timed out can use its connection again. Any other thread hangs on SQLite's mutex, which the jump has left locked, and takes the process with it. Here the first gets I/O errors, and the second hangs as well.
These were tried on Ruby 3.1, in a preloaded toy that calls the handler under `rb_protect` and then gives up the wait.

| what becomes of the jump | result |
| --- | --- |
| It is dropped, so that the program gets a busy error. | Ruby crashed. Done properly, it would still swallow `Thread#kill` and signals. |
| It is resumed once `sqlite3_step` has returned. | **It works:** the program gets its `Timeout::Error`, and both threads can use the connection. It was not kept. An extension gets no call after that function, and a preloaded library can't get round it in a gem that has its own SQLite. |
| It is resumed from inside our call. | Not built. From `xRead` it would leave a page in SQLite's cache that was never filled, and so risk a wrong answer. |

## Tried independently

**A sweep with handlers that sleep 1 to 5 s.** Each of 3 databases had 7 processes, in both modes, of which 4 had such a handler. They took the lock and checked its ids, held rows of `RETURNING`,
read and then wrote after a plain `BEGIN`, or only read. Four seeds ran for 6 minutes in all, two of them with 13 kills of the owner. In 3,429 increments of a counter and 1,322 sleeps no update or row was lost,
no holder met a conflict, and no reader was stale or busy.

**A read and then a write behind a lock,** in 32 cases with `writers=many`. Each read got its rows. The busy error came at `COMMIT`, and nothing was saved.

**Python's rollback ended another thread's transaction.** It went by whether the connection was idle before `BEGIN`. If a thread that shared the connection began first, the refused one rolled that back,
and the first function saved only its later writes. Now a `BEGIN` that SQLite has refused is followed by no rollback. SQLAlchemy's function and Django's `atomic` already gave the lock back after a signal.

**A handler that sleeps for over 4 s in each call may never get a busy lock.** Beside a steady writer, sleeps of up to 3.8 s got it at the first call, as in 0.1.0. Sleeps of 5 s missed it four times running. That is the price of the rule, and stays.

**The reversed test** no longer showed that the heartbeat resumes once the handler has returned. It now has the waiter think for 4 s while a rival is kept out.
