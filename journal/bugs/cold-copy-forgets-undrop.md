# After a cold copy was put back, an undropped database was destroyed, or opened empty

**Found by** an independent tester of the operator's tools, on bd96986. 0f4ad6b had it too.

**How it showed.** A database was dropped, a cold copy of etcd was taken, and the drop was undone. Once the copy was put back, the name could be created anew. When the old drop's window ended,
the server destroyed the database, even if it had been held since, and `recover` exited with 0.

**Cause.** Both went by the old ownership record alone.

**Fix.** The orphan scan purges no database of which the pack store knows better, and `drop --forever` heeds a hold that only the pack store knows. If the last checkpoint says that the database is live,
it gets its name back before any is given out, and is refused until `recover`.

**Tests.** `a_database_whose_undrop_was_forgotten_outlives_the_window_of_its_drop`, `a_database_whose_undrop_was_forgotten_is_still_held`, `a_database_whose_undrop_was_forgotten_cannot_be_created_anew`.

**Cost.** A purge lists the checkpoints twice more. A dropped database of which the pack store knows better keeps its space until `recover` or `drop --forever`.
