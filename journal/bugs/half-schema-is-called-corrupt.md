# A sound schema was called corrupt after an outage

**Found by** someone during the work on this release. The finder was not recorded.

**How it showed.** On SQLite 3.55, a read failed as the schema was loaded beside an open cursor, as it is after a change to it has been rolled back. Every statement
then gave `SQLITE_CORRUPT` until the cursor was closed. 3.51 does not do this.

**Cause.** SQLite puts off dropping the half that it has loaded, and loads the schema again on top of that. That fails before any call to the file.

**Fix.** On a release after 3.51 such a read waits out an outage or an overload, as an integrity check's does. Some fail all the same, as with an expired token
(`client/half_schema_is_called_corrupt`). Nothing of ours runs between that and the next load, so the connection is interrupted. That lasts until the cursor is reset,
which is just as long as the half does. A transaction that has lost showed the same, since it refused every read. It now lets the schema load, and refuses the statement's own.

**Test.** `a_schema_is_never_called_corrupt_after_an_outage_beside_a_cursor` and `a_schema_is_never_called_corrupt_after_a_refusal_or_a_lost_commit_beside_a_cursor`.

**Cost.** That statement can wait for up to ten minutes, where it would have failed at the usual timeout. After a read that fails for good, the cursor is interrupted too, and so is a
`ROLLBACK` that comes before its reset.
