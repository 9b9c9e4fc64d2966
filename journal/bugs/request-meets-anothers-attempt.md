# A request in Node read, or joined, another's attempt

**Found by** an independent tester of the clients, on bcdbedd.

**How it showed.** Under TypeORM all requests share a connection. One read the id of an order that another had yet to commit. That lost and was repeated with a new id, so the
payment was saved for somebody else's order. And after the server had been paused for 11 s, a waiting request was acknowledged and then rolled back with the one that it had waited for.

**Cause.** Only writes were kept out of another's transaction. A request whose time was up counted as code that can't be repeated, which joins it.

**Fix.** A request that is known to have done nothing is turned away, and fails with the busy error if its time is up. If a write outside `retry` may have been for it, it can't come back,
so its TypeORM transaction waits for the other to end. A read is never refused. If the transaction has written and can still lose, that takes the lock, or else is rolled back and repeated under it.
If it has a socket or a lasting timer, it goes on and is not repeated. As on a local file, a reader can still see rows of a transaction that then fails with an error.

The first fix (ea86fe1) turned readers away too. A second independent tester found that this failed handlers which catch errors or have called `fetch`, and ended the process if one had started two queries.
It also rolled back transactions that could not be repeated, and let a request join another after any write outside `retry`.

**Still open.** Both have a test that is expected to fail.

- After a write outside `retry`, a write that has no transaction of its own still joins (`programs/bare_write_joins_anothers_transaction`). Refusing it would fail ordinary requests wherever a timer saves
  a log. It can't wait in the driver, which is synchronous, and TypeORM's `save` has by then decided to begin no transaction.
- A request that opens its socket only after it has been rolled back fails (`programs/read_fails_anothers_request`). We can't know that beforehand, and never to roll back would make an error of each conflict beside a reader.

**Test.** In `tests/tests/clients/package.js`: from "so does one whose time is up" to "a write outside any request does not make a request's transaction join another's".

**Cost.** It falls only on transactions that await after a write. A read on their connection makes them take the lock, which holds up other writers: three processes, each with a reader and two such writers, saved 337 orders for 532 in one run on a busy machine.
