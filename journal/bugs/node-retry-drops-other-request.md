# In Node, repeating one request erased another's write

**How it showed.** `programs/node_retry_drops_other_request`: B wrote in A's transaction on their shared connection, and was answered. A lost, and was
repeated alone. Nobody saw an error.

**Cause.** Only the request that joined a transaction was kept from being repeated, and not the one that began it.

**Fix.** A request that can be repeated does not join another's transaction if that can lose. It is busy, and runs again later. Any other code is busy
too, since only the other request would see the error: three processes under TypeORM lost 11 of 1,321 acknowledged writes that way. The connection's
later transactions under `retry` then take the lock. Those are joined as on a local file, and neither side is repeated. A driver's ROLLBACK after a lost COMMIT succeeds even if that transaction
has been ended for it, and never ends a later one.

**Still open.** A transaction that began outside `retry` is still joined, and what joins it is lost if it loses. An existing test counts on
joining one, and no other fix has been tried.

**Test.** In `tests/tests/clients/package.js`: "a request waits for another's transaction on its connection", and the two tests after it.
What is still open is shown by `programs/node_joins_transaction_outside_retry`, which is expected to fail.

**Cost.** With `writers: "many"`, such a request waits for the other's transaction, for up to its timeout. Code that can't be repeated
gets a busy error in the first transaction that it meets on each connection, and after that the process holds up other writers.
