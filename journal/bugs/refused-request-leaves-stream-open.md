# A request that was refused unread left its transaction open

**Found by** an independent tester of the gateway.

**How it showed.** After `MEMORY_LIMIT` for a body, `COMMIT` on the same stream saved the transaction without that statement (`gateway/refused_request_leaves_stream_open`).

**Cause.** The body was refused before its baton had been read.

**Fix.** The first 256 bytes of a request are always read, and the stream whose baton is among them is ended. Both of libSQL's clients put it first.

**Test.** `gateway/limits_lose_nothing`, and the large request in `gateway/failed_transaction_stays_failed`.

**Cost.** A request that declares over 8 MiB and sends nothing is refused after a second, and not at once. Wrong JSON ends a stream too, as Hrana says.
