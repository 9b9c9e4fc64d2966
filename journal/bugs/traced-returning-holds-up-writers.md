# RETURNING under a trace callback holds up every writer

**How it showed.** In the [check of the promises](../promise-check.md), 24 writers with a trace callback kept their returned rows open for 0.2 s on
average. All 60 on that database went much as if one at a time, and one was busy five times running. 0f4ad6b takes the same lock.

**Cause.** Such a connection is validated by pages. Only the exclusive lock can then make sure that a row which has been given is saved.

**Fix.** Still open, and not tried. Those connections would have to be validated by rows.

**Test.** `tests/known-bugs/client/traced_returning_holds_up_writers.py`, which is expected to fail.

**Cost.** None.
