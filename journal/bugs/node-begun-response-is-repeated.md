# A response that has begun through Koa's or Fastify's own object is repeated

**Found by** an independent tester of the clients, on 1839e5e1. 0f4ad6b has it too.

**How it showed.** A handler wrote a row with `ctx.res.write` or `reply.raw.write`, and its transaction then lost. The client got the row twice, with a 200. The database was right.

**Cause.** `retry` asks each argument for `headersSent` and `sent`. Koa's is `headerSent`, and Fastify's `sent` means ended.

**Still open** (`programs/response_begun_through_context_is_repeated`). Asking the response itself makes the script pass, and asking `headerSent` was tried too.
But any job may be given the context, and would then not be repeated once its handler has answered, which is worse.
