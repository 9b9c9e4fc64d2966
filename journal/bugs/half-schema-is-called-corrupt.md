# A sound schema was called corrupt after an outage

**How it showed.** On SQLite 3.55, a read failed as the schema was loaded beside an open cursor, as it is after a change to it has been rolled back. Every statement
then gave `SQLITE_CORRUPT` until the cursor was closed. 3.51 does not do this.

**Cause.** SQLite puts off dropping the half that it has loaded, and loads the schema again on top of that. That fails before any call to the file.

**Fix.** On a release after 3.51 such a read waits out an outage or an overload, as an integrity check's does. **Still open** for a read that fails for good, as with an
expired token, and after ten minutes or an interruption. Nothing of ours runs between the failure and the next load.

**Test.** `a_schema_is_never_called_corrupt_after_an_outage_beside_a_cursor`. What is left is shown by `client/half_schema_is_called_corrupt`, which is expected to fail.

**Cost.** That statement can wait for up to ten minutes, where it would have failed at the usual timeout.
