# A Node request answered inside a transaction that then lost

**Found by** an independent tester of the clients.

**How it showed.** Four processes ended each response inside its transaction, as in `source.transaction(async (it) => response.json(await it.save(order)))`.
Of 400 that were answered, 393 were saved.

**Cause.** The answer went out at once, which ruled out a repeat, and the `COMMIT` could still lose.

**Fix.** If the request has an open transaction that can lose, `retry` holds the response's `end` back until the handler ends, the response is used again, or the event loop turns.
If the transaction has lost by then, the answer is dropped, and the request is repeated with the headers that it began with. If it is not repeated, the program can send an error.
The connection is closed if it sends none within 1 s, or had already called `writeHead` or `write`.

An independent tester of the fix found that it missed `response.json(order).end()`, `end(callback)`, and a transaction that had written and then given way to a timer's write. Those are now held too.
Each call also wrapped `end` once more, so that some thousands overflowed the stack. They now share one wrapper.

**Rejected.** Taking the lock for the answer. Such programs would have one writer's speed. And once another writer is ahead, `end` would have to throw,
which can keep a `catch` from its `ROLLBACK`, or end the process if a stream calls it.

**Still open** (`programs/answer_comes_before_lost_commit`). A longer hold would stall a handler that waits for its response to finish, so an answer still goes out if its
transaction then waits for a timer or a socket. What `write` sends is not held. Nor is a response that is not an `http.ServerResponse`.
Nor is an answer after a busy error that the request has caught, or in a transaction that gave way while it had only read (`programs/answer_after_caught_busy_is_not_held`).
No fix was tried for those two: the answer may be the program's own report of the error, or a true read, which must not be dropped.

**Test.** In `tests/tests/clients/package.js`: "an answer inside a transaction is not sent if that loses, and the request is repeated", and the next five.
With Express, its sessions and compression, and four processes, 480 of 480 requests were answered and saved, under each of `db.transaction`, TypeORM and Knex.

**Cost.** Such an answer waits for the commit, and for the code that follows without a pause. What the transaction does after a dropped answer is repeated with the rest.
