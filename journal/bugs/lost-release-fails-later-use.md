# A lost `RELEASE` costs a false I/O error later

**Found by** someone during the work on this release. The finder was not recorded.

**How it showed.** With a trace callback of the application's own and an authorizer that refuses pragmas, an outermost `RELEASE` that loses gives
`SQLITE_INTERRUPT`. After a proper rollback the next statement gets `SQLITE_IOERR_LOCK`. It came with the fix of [release-lifts-poison](release-lifts-poison.md).

**Cause.** Nothing can stop writes on such a connection, so the lost transaction is rolled back. SQLite keeps the savepoint, and a second `RELEASE` would
succeed. Without our callback nothing tells that from a rollback, so the next use fails.

**Fix.** See [own-trace-callback-deafens](own-trace-callback-deafens.md). Still open on a connection that stays unheard.

**Test.** `a_release_that_loses_costs_no_later_error_if_the_application_logs_and_refuses_pragmas`. What is left is shown by
`client/lost_release_fails_later_use`, which is expected to fail.

**Cost.** None of its own.
