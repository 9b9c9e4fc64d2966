# A failed transaction in Node outlasted its request

**Found by** independent testers of the clients, as they tried the fixes of [another bug](request-meets-anothers-attempt.md).

**How it showed.** A handler ran `BEGIN`, some writes and `COMMIT`, with no `catch`. Another process committed, and a timer's write made the transaction give way. The handler's next
statement was busy, and the transaction stayed open with the lock. Later writes were acknowledged and never saved, and no other process could write.
A `catch` that logged to a second database before its `ROLLBACK` left one open too, since that write got a busy error.

**Cause.** The package threw errors that a local file never gives, and counted on the program to roll back after them.

**Fix.** When a request ends, `retry` ends each of its transactions that has had such an error, as its `ROLLBACK` would have. What others have written in its place is saved.
What the request has left running gets a busy error for each write until it rolls back, so no part of the transaction is saved by itself.
That late `ROLLBACK` does nothing. Nor does one from outside `retry`, as from an error handler, if no transaction is open or the open one is a running request's.

**Still open** (`programs/evicted_query_runner_keeps_lock`). The transaction is left to the program where ending it could do harm:

- Under TypeORM and Knex, which keep their own account of it. Their `transaction` rolls back by itself, so this takes one that is begun by hand.
- While another has a savepoint open in it, since half of that would be saved, or if another has joined it since the error.
- If the error comes only after the request has ended, in work that it did not wait for.

**New with this fix** (`programs/guarded_rollback_leaves_timer_busy`), and found by an independent tester of it. An error handler outside `retry` that asks `db.inTransaction` finds none, and sends no `ROLLBACK`.
What the request has left running then stays busy for ever. The fix is kept, since that is an error and the old bug lost acknowledged writes. Two cures were built. Each made the script pass, and was left out.

- The first let such code write again once other code had begun a transaction on the connection. It also broke the test of the late `ROLLBACK`.
- The second let a `setInterval` write. A timer that calls `setTimeout` again stayed busy.

Under both, a failed request's own timer saved the last row of its transaction without the others, which is worse than an error. Nothing tells that timer from a shared one.
To end the transaction a turn later was not tried, since that would show it to the next request as open.

**Test.** In `tests/tests/clients/package.js`: from "a transaction that has given way ends with its request, if that never rolls back" to "it is not ended in the middle of another's savepoint".
The last of those guards the exception, and the others fail without the fix. Three processes with such handlers and a timer lost about one acknowledged write in ten before, and none after.

**Cost.** A shared timer that the failed request happened to start counts as left running, so its writes stay busy until that `ROLLBACK`. A `ROLLBACK` from outside `retry` that comes
very late can end a transaction that is no running request's. One that a queue makes for a running request can be taken for the late one, once.
