# A request in Node read, or joined, another's attempt

**Found by** an independent tester of the clients, on bcdbedd.

**How it showed.** Under TypeORM all requests share a connection. One read the id of an order that another had yet to commit. That lost and was repeated with a new id, so the
payment was saved for somebody else's order. And after the server had been paused for 11 s, a waiting request was acknowledged and then rolled back with the one that it had waited for.

**Cause.** Only writes were kept out of another's transaction. A request whose time was up counted as code that can't be repeated, which joins it.

**Fix.** A request that is known to have done nothing is turned away, and fails with the busy error if its time is up. If a write outside `retry` may have been for it, it can't come back,
so its TypeORM transaction waits for the other to end. A read is never refused.

The first fix (ea86fe1) turned readers away too. A second independent tester found that this failed handlers which catch errors or have called `fetch`, and ended the process if one had started two queries.
It also rolled back transactions that could not be repeated, and let a request join another after any write outside `retry`.

The second (0db0ae3) had a read make the transaction take the lock, or else roll it back to be repeated. A third independent tester found, on bd96986, that its request could then go on to an effect and be left half done,
or leave the lock held after a busy `COMMIT`, so that later writes were acknowledged and lost. That was worse than the bug, so **all that a read did to a transaction is undone**.
Both could also follow a write outside `retry`, even on bcdbedd. A transaction that has given way to one now ends at its `COMMIT` unless it has had a savepoint.
7fa8562 also had it refuse its request's effects. Another independent tester found that this kept a `catch` which logs to a second database from its `ROLLBACK`, so that the lock stayed held
and later writes were acknowledged and lost. That was worse than the bug, so **that refusal is undone** too.

**Still open.** Each has a test that is expected to fail.

- A request can read the ids of an attempt that is then repeated (`programs/request_reads_lost_attempt`). Refusing the read and rolling the transaction back have both failed, as above.
  Not to repeat a transaction that has been read would make an error of each conflict beside a reader, which under TypeORM is ordinary use.
- A request whose transaction has given way to a write goes on to its effect (`programs/evicted_request_has_its_effect`). Refusing the effect has failed, as above.
  It would still keep a `catch` from its `ROLLBACK` under TypeORM, whose transactions are not ended with their request.
- A transaction that gets a busy error and no `ROLLBACK` is now [ended with its request](failed-transaction-outlasts-request.md), but not in every case (`programs/evicted_query_runner_keeps_lock`).
- After a write outside `retry`, a write that has no transaction of its own still joins (`programs/bare_write_joins_anothers_transaction`). Refusing it would fail ordinary requests wherever a timer saves
  a log. It can't wait in the driver, which is synchronous, and TypeORM's `save` has by then decided to begin no transaction.
  A tester also saw TypeORM mix up transactions: with two in one handler, 27 of 1,197 acknowledgements did not match what was saved. No script shows that.

**Test.** In `tests/tests/clients/package.js`: from "so does one whose time is up" to "a write outside any request does not make a request's transaction join another's". Among them is "a transaction that has given way does not keep its request from logging the error and rolling back".

**Cost.** A request whose time is up gets a busy error where it used to join.
