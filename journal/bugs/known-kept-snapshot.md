# A failed write to an R-tree kept its snapshot

**Found by** outside readers of 0f4ad6b, who reproduced what its documents admitted.

**How it showed.** The next transaction missed later commits, if the write had failed inside an SQL function or under the application's own trace
callback (`client/known_kept_snapshot`).

**Cause.** SQLite keeps its lock for R-tree's blob. We have it let go as the write ends, which it can't while the function's caller runs.

**Fix.** That is tried again as each later statement ends. The application's own trace callback no longer keeps us from hearing that: see [own-trace-callback-deafens](own-trace-callback-deafens.md).
**On a connection that stays unheard it is still open.** SQLite then makes no call
to the file, and a local file in WAL mode gives the same answers: see
[failed-operations.md](../failed-operations.md#a-snapshot-that-outlived-its-statement).

**Test.** `a_failed_write_inside_a_function_leaves_no_snapshot`. What remains is pinned, beside a local file, by
`a_snapshot_that_is_kept_unseen_is_reported_by_sqlite_and_lasts_one_statement_as_in_wal_mode`.
It is also shown by `client/failed_rtree_write_keeps_snapshot`, which is expected to fail.

**Cost.** None.
