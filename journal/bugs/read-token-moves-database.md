# A read token could keep moving its database

**Found by** the developers: the documents of 0f4ad6b admitted it.

**How it showed.** `security/read_token_moves_database`: four false complaints about a quiet owner moved the database four times.

**Cause.** A server believed a complaint about an owner that is quiet, whatever the token's access, since a reader too must be able
to start a failover. Nothing limited how often.

**Fix.** A server remembers for ten minutes each database that it has released on a client's word, or asked another to release. Meanwhile it passes on no
read token's complaint about a later owner. So no server takes part in two such moves: a database can be moved once in ten minutes with two servers, and
once more for each further one. One move for the whole cluster would need a new stored record. An owner that has stopped renewing its lease is replaced as before.

**Test.** `a_read_token_can_have_its_database_moved_but_not_again_and_again`. The other tests of `eviction.rs` now complain with a write token.

**Cost.** If a second live owner is cut off from its clients within ten minutes, and only read tokens use the database, they may wait out the rest of that time.
