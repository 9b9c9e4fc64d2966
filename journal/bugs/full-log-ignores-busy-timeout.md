# A commit that finds the log full ignores its busy timeout

**Found by** an independent tester of clusters, on bcdbedd.

**How it showed.** With no fault, 200 writers of 400 KB rows got "commits are refused until the pack store takes the log" for 8% to 57% of their statements, in 0.1 s of a timeout of 60 s.
A later run on a busy machine did not outrun the folds, so the test pauses the pack store.

**Cause.** The server answers a full log as it does an outage, and the client gives such a commit up at once. SQLite tries again only for a transaction's first statement.

**Fix.** None, and none was tried. The client could send it again, as it does [when the server is overloaded](paced-commit-ignores-busy-timeout.md). But the server can't tell a store that is behind from one
that is down, and in an outage every writer would then send its whole commit again and again.

**Test.** `load/full_log_ignores_busy_timeout`, which is expected to fail.

**Cost.** None.
