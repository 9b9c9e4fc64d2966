# Python's client saved the rest of a transaction that the gateway had ended

**Found by** an independent tester of the gateway.

**How it showed.** After an idle transaction had been rolled back, one statement failed. The later ones and `commit()` succeeded, without the first (`gateway/python_saves_half_a_transaction`). The sweep showed the same after each limit, and after a restart of the gateway.

**Cause.** A baton that led nowhere got HTTP status 400. At any such status `turso_serverless` forgets its stream and its transaction.

**Fix.** A baton says whether its stream had a transaction. Such a stream goes on answering with status 200, and refuses each statement until its caller ends the transaction. See [the design](../gateway-streams.md). A request that the gateway never answers is [still open](python-goes-on-after-lost-connection.md).

**Test.** `gateway/failed_transaction_stays_failed`, a random sweep with both of libSQL's clients. On 0.2.0, 23 of its transactions were wrong.

**Cost.** A program that never rolls back gets errors until it commits or begins again.
