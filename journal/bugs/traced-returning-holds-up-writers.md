# RETURNING under a trace callback held up every writer

**Found by** the [check of the promises](../promise-check.md).

**How it showed.** In the [check of the promises](../promise-check.md), 24 writers with a trace callback kept their returned rows open for 0.2 s on
average. All 60 on that database went much as if one at a time, and one was busy five times running. 0f4ad6b takes the same lock. The script was `client/traced_returning_holds_up_writers`.

**Cause.** Such a connection was validated by pages. Only the exclusive lock can then make sure that a row which has been given is saved.

**Fix.** The [relay](own-trace-callback-deafens.md) passes on every event that our own callback would get, so statements are now followed through it too. That begins with the first
statement to start while the file has no lock, and ends whenever a relay has to be put in place again. A transaction in which that happens goes on as pages, as before.

Following only the statements with `RETURNING` was tried first. But a commit of pages waits for every predicate lock, so the application's other writes were still held up.

**Still open** for a callback that is set again before each statement: `client/retraced_returning_holds_up_writers`. Nothing tells us what such a connection did while the relay was out, so it
takes the plain way, and the lock. Sixty such writers made 6 rows a second, and 270 with a callback that was set once.

**Test.** `others_commit_beside_a_returned_row_though_the_application_logs_its_sql`, and `every_id_that_racing_inserts_return_is_saved_though_the_application_keeps_setting_its_trace_callback`.
The replay of rows and the fault check have connections with callbacks, which now go by rows. The test of the `trace_callback` warning keeps the relay out by `PRAGMA pagefold_stay_deaf`.

**Cost.** A callback that itself uses the connection makes its statement fall back to pages, after a dry run that is wasted. In one trial of eight writers whose callbacks
ran queries or opened blobs, about 18% of attempts were busy, against 12% before. The warning of `trace_callback` now takes two such commits in a row.
