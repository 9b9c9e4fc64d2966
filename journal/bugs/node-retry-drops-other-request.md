# In Node, repeating one request erased another's write

**Found by** outside readers of 0f4ad6b.

**How it showed.** `programs/node_retry_drops_other_request`: B wrote in A's transaction on their shared connection, and was answered. A lost, and was
repeated alone. Nobody saw an error.

**Cause.** Only the request that joined a transaction was kept from being repeated, and not the one that began it.

**Fix.** A request that can be repeated does not join another request's transaction. It is busy, and runs again later. Any other code joins it
only under the lock, as on a local file, and neither side is then repeated. Three processes under TypeORM had lost 11 of 1,321 acknowledged writes that way.
A transaction outside `retry` takes the lock as it begins (`programs/node_joins_transaction_outside_retry`), unless nobody can join it.
A program that runs `BEGIN` and `COMMIT` itself with no `await` between them, or in one script, would take turns for nothing, so a place where none has awaited takes it only once it is joined.
A request's takes it when it is first joined. If that is too late, an empty one that has the lock takes its place: the request gets a busy error, and its
ROLLBACK commits what the others have written. Merely rolling it back made TypeORM lose count of its savepoints. Refusing the write
instead ended the process (`programs/node_timer_is_refused`). The connection's later transactions take the lock from their start.
A driver's ROLLBACK after a lost COMMIT succeeds even if that transaction has been ended for it, and never ends a later one.

One outside `retry` that has only read makes way for other writers after 1.5 s, or any report would stop them all. A write in it must then get the lock
back, and is busy if anything has been committed, as in WAL mode. Letting it through lost a timer's write, which can't be told from the transaction's own.

**Test.** In `tests/tests/clients/package.js`: "a request waits for another's transaction on its connection", and the tests after it.

**Cost.** With `writers: "many"`, such a request waits for the other's transaction, for up to its timeout. Transactions that can await take turns if they are outside `retry`,
or on a connection where one has been joined. Once on each connection, a request can fail with a busy error though it had no true conflict. So can a write that joins the first transaction to await from its place. 16 processes that changed a row each with no `await` made 2,955 commits; with the lock for all, 351.
