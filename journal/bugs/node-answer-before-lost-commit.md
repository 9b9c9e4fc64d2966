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
An answer after a busy error that the request has caught is held too, unless its status is 400 or more. It may be the program's report of that error, so it is dropped only if a `COMMIT` then loses.

A second independent tester found, on 63a92c4d, that a handler's answer was dropped when a job with its own `retry` lost, though the job was repeated and saved.
An answer now waits only for a transaction of the handler's own attempt, or of one that the answering code is part of.

**Rejected.** Taking the lock for the answer. Such programs would have one writer's speed. And once another writer is ahead, `end` would have to throw,
which can keep a `catch` from its `ROLLBACK`, or end the process if a stream calls it.

**Still open** (`programs/answer_comes_before_lost_commit`). A longer hold would stall a handler that waits for its response to finish, so an answer still goes out if its
transaction then waits for a timer or a socket. What `write` sends is not held. Nor is a response that is not Node's own, or that the function in `retry` is not given.
With HTTP/2, `writeHead` sends the status at once, and only the rest is cut off. That is the whole of a 204.

Nor is an answer in a transaction that gave way while it had only read, or that has caught the error for that (`programs/answer_after_giving_way_is_not_held`).
A trial held that answer, and dropped it if a write was then refused. The script's client got 500. But a handler that sent a true read, and caught the error of a write that did not matter, then gave no answer at all. So it was left out.

**New with this fix** (`programs/held_answer_is_never_sent`), and found by the second tester. A handler that runs a lost transaction again by itself, and does not answer again, is saved and gives no answer.
A trial sent the held answer once the handler had committed after all. Under Express the client was then told of seat 0, where seat 10 was saved. No answer is better than a wrong one, so it was left out.
If it answers again and sets no status, that is the one from before the request, since the answer may report the error. The hold is kept, since the old bug lost acknowledged writes in ordinary use.

**A status that was set again** was taken for the dropped answer's if it was the same, so a second `response.status(201).json(order)` gave 200. The hold now notices any status that is set after the loss.
Test: "a handler that runs its lost transaction again by itself is answered with the status that it sets again".

**A socket that was closed right after the answer** took the held answer with it. With Express and four processes, none of 400 requests was answered. A close by the request's own code
now waits with the answer, and is dropped with it. All 400 are answered and saved. Test: "a handler that closes its socket after the answer is still answered".

**Fastify, Koa and HTTP/2.** `retry` now also finds the response as an argument's own `raw` or `res`, and takes HTTP/2's. There it holds only what the attempt's own code answers, since any job may be given the context.
With four processes on one row, 290 of Koa's 400 answers were false, and 246 of Fastify's. Now none is. Koa's are repeated, for which its context must forget the dropped answer, or the repeat's `ctx.body` was never sent.
Fastify calls `writeHead` first, so a request that loses is not repeated and its connection is closed, as 260 of the 400 were. If the program or an inner `retry` runs the transaction again, it is saved with no answer, where it had the lost one's.
Tried with Fastify 5 and Koa 2 and 3, over both protocols. This needs the two fixes above. Tests: "an answer through Koa's context is held too, and the repeat finds that as it was", and those that follow.

**An `onSend` hook of Fastify's that awaits** put the `end` off until the transaction had lost, and 238 of 400 answers were false. `reply.send` now notes the transactions that are open, and the connection is closed
at the `end` if one has lost. A first form did not end the response, so 283 requests were then repeated and saved for clients that had gone. Now none is.
Test: "nor is it if a hook of Fastify's has put it off until after the COMMIT".

**A dropped answer still showed,** as a tester of those mends found. Its status could be read, so an error handler that keeps any status but 200 answered 201, with nothing saved. The earlier status is now read once the transaction has lost.
And Fastify's `reply.sent` turned false again. A late error handler then wrote a second head, which ended the process, and a handler that waited before it threw was repeated and saved for a client that had gone. It now stays true.
Tests: "an error handler does not find the status of an answer that was dropped", and the next two. Testers found [four more](node-held-answer-has-gaps.md), which are open.

**Test.** In `tests/tests/clients/package.js`: "an answer inside a transaction is not sent if that loses, and the request is repeated", and the next five. Also "an answer is not dropped for a job that has its own retry", and the next.
With Express, its sessions and compression, and four processes, 480 of 480 requests were answered and saved, under each of `db.transaction`, TypeORM and Knex.

**Cost.** Such an answer waits for the commit, and for the code that follows without a pause. What the transaction does after a dropped answer is repeated with the rest.
A program that reports a caught busy error with a status below 400, and then commits and catches that error too, must answer again.
