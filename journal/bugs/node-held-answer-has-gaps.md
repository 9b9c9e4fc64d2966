# A Node answer that is held can still go out, or be dropped for a request that succeeds

**Found by** two independent testers of [the hold](node-answer-before-lost-commit.md), on 1839e5e1. All four are still open.

**A response that is destroyed** (`programs/destroyed_response_sends_held_answer`). `response.json(order); response.destroy()` inside a transaction that lost gave 201, with nothing saved.
Any use of the response sends what is held, and `destroy` is one. No fix has been tried.

**Koa over HTTP/2** (`programs/reset_request_is_repeated`). After `ctx.res.writeHead`, a lost answer resets the stream, and the request is then repeated and saved.
`retry` [does not see](node-begun-response-is-repeated.md) that Koa's response has begun. Asking `ctx.headerSent` was tried, and stops the repeat of any job that is given `ctx`.

**An `onSend` hook that waits for something shared** (`programs/reply_behind_hook_is_repeated`). That wait is no resource of the attempt, and `reply.sent` is still false, so the request is repeated and saved.
Then the lost answer's `end` comes, and closes the connection. Before 3536709b the client got the lost attempt's body. If the hook takes a callback, Fastify writes both heads, and `ERR_HTTP_HEADERS_SENT` ends the process, as it did on be8351f0.
A trial counted a reply that was sent inside a transaction as answered. The request was then not saved. But its error reached Fastify while the hook still ran,
so the process also ended with a callback hook that waits for a timer of its own, which it otherwise survives. So it was left out.

**A transaction beside the answer** (`programs/lost_job_drops_answer_beside_it`). A handler starts a transaction that may fail, such as a count of visits, does not await it, and answers. If that loses, the right answer is dropped and the connection closed.
This came with the hold, which takes any open transaction of the attempt for one that the answer is inside. The tester saw no small way to tell the two apart. The hold is kept, since the old bug lost acknowledged writes.
