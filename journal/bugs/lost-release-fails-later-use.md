# A lost `RELEASE` costs a false I/O error later

**How it showed.** With a trace callback of the application's own and an authorizer that refuses pragmas, an outermost `RELEASE` that loses gives
`SQLITE_INTERRUPT`. After a proper rollback the next statement gets `SQLITE_IOERR_LOCK`. It came with the fix of [release-lifts-poison](release-lifts-poison.md).

**Cause.** Nothing can stop writes on such a connection, so the lost transaction is rolled back. SQLite keeps the savepoint, and a second `RELEASE` would
succeed. Without our callback nothing tells that from a rollback, so the next use fails.

**Fix.** Still open. The same error with `PAGEFOLD_SQLITE_INTERNALS=off` has been fixed, and nothing has been tried for this case.

**Test.** `client/lost_release_fails_later_use`, which is expected to fail.

**Cost.** None, as nothing has changed.
