# A query in a trace callback keeps `ALTER TABLE` busy

**Found by** someone during the work on this release. The finder was not recorded.

**How it showed.** Beside other writers, an `ALTER TABLE` that checks its table is busy once, and its retry works. If the application's trace callback queries the
connection as each statement starts, every retry was busy (`client/query_in_trace_callback_keeps_alter_busy`). Nothing was saved. 0f4ad6b does the same.

**Cause.** Only the next writer's snapshot shows the file's true length. The query that ran as `BEGIN IMMEDIATE` started took that one, and let it go.

**Fix.** A snapshot that was taken for a write, and ends before anything has begun to write, passes the request on to the next.

**Test.** `a_query_in_a_trace_callback_does_not_keep_a_change_of_schema_busy`.

**Cost.** None.
