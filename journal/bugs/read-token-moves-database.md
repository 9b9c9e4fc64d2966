# A read token can keep moving its database

**How it showed.** `security/read_token_moves_database`: four false complaints about a quiet owner moved the database four times.
docs/security.md admits it.

**Cause.** A server believes a complaint about an owner that is quiet, whatever the token's access, since a reader too must be able
to start a failover.

**Fix.** Still open. Only the complainer's own database moves, and nothing limits how often. No limit was tried.

**Test.** That script, which is expected to fail. `tests/tests/security/eviction.rs` relies on the move, and must change with a fix.

**Cost.** None.
