# Python's client saves the rest of a transaction after an error of the network (open)

**Found by** a developer, while curing [the same for the gateway's own refusals](python-saves-half-a-transaction.md).

**How it showed.** The gateway is away for one statement of a transaction. The program passes over that error, and its later writes and `commit()` succeed without the first.

**Cause.** `turso_serverless` forgets its baton at any request that gets no answer or an HTTP error, and begins a new transaction at the next write.

**Attempts.** Every refusal of a cursor that the gateway can tie to a transaction now has status 200, which leaves requests that never reach it, and a token that it refuses.
The next request then has no baton, comes on a new socket, and is a plain `BEGIN DEFERRED`. Nothing tells it from another connection of the same token. To refuse a token's new streams while
one of its transactions is unaccounted for would stop every pool, and a gateway that has restarted knows of none. The cure has to be in that client.

**Test.** `gateway/python_goes_on_after_lost_connection`, which is expected to fail.
