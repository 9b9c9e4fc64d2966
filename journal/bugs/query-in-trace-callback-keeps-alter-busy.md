# A query in a trace callback keeps `ALTER TABLE` busy

**How it showed.** Beside other writers, an `ALTER TABLE` that checks its table is busy once, and its retry works. If the application's trace callback queries the
connection as each statement starts, every retry is busy. Nothing is saved. 0f4ad6b does the same.

**Cause.** Only the next writer's snapshot shows the file's true length. The query that runs as `BEGIN IMMEDIATE` starts takes that one, and lets it go.

**Fix.** Still open. The wish could be kept until a transaction has written. That has not been tried.

**Test.** `client/query_in_trace_callback_keeps_alter_busy`, which is expected to fail.

**Cost.** None, as nothing has changed.
