# A request in Node read, or joined, another's attempt

**Found by** an independent tester of the clients, on bcdbedd.

**How it showed.** Under TypeORM all requests share a connection. One read the id of an order that another had yet to commit. That lost and was repeated with a new id, so the
payment was saved for somebody else's order. And after the server had been paused for 11 s, a waiting request was acknowledged and then rolled back with the one that it had waited for.

**Cause.** Only writes were kept out of another's transaction. A request whose time was up counted as code that can't be repeated, which joins it.

**Fix.** A request that has done nothing is always turned away, and fails with the busy error if its time is up. A reader is turned away too, if it can be repeated and the transaction
has written and can still lose. For any other reader the transaction takes the lock, or else is rolled back and repeated under it. As on a local file, a reader can still see rows of a transaction that then fails with an error.

**Test.** In `tests/tests/clients/package.js`: "so does one whose time is up" and "nobody reads the rows of an attempt that is then repeated".

**Cost.** It falls only on transactions that await after a write. Readers in `retry` wait for those: beside two such writers in each of three processes, they made a quarter as many reads.
Readers outside it make them take the lock, and the same 360 orders took 3.0 s for 2.1 s.
