# A server that was paused in an `undrop` or a `fork` wakes and undoes a later drop (open)

**Found by** an independent tester of the promises, on be8351f.

**How it showed.** A server was stopped in the middle of the request, and another completed it. The database was then dropped. The first server woke, and the name was back, with its rows.
The cluster's log ended with the drop. No data is lost.

**Cause.** Both requests end by putting the name in the catalog, and that write asks only that the name be free.

**Still open, rank 2.** We tried reading the ownership record again just before that step. The `undrop` still came back in 3 runs of 3. The fork did not in 24 pauses,
but a pause after the second read has the same effect as before, and we had no test that does not depend on a race. Neither change was kept.

Left to try: write the name together with a record that this drop has been undone, or this request forked, so that each happens once. That is a new kind of record, which is never
deleted. It also needs care after a group has gone back, where it could refuse a rightful `undrop`.

**Test.** `backups/paused_undrop_undoes_drop` and `backups/paused_fork_returns`, which are expected to fail.

**Cost.** None.
