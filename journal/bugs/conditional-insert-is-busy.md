# A lone conditional insert that added no row was busy at once

**Found by** an independent tester of the core, on be8351f. 0f4ad6b has it too.

**How it showed.** `INSERT INTO log(v) SELECT 2 FROM offer WHERE id = 1 AND ends > datetime('now')`, beside four plain inserters, gave `SQLITE_BUSY_SNAPSHOT` in 4 to 20% of
its runs, whatever its `busy_timeout`. `INSERT OR FAIL` could get that in place of its constraint's error.

**Cause.** The dry run can't foresee the condition, so the statement is given an id that counts on commits still to come. If it then writes nothing, no commit validates that id, and
it is refused in the second phase of SQLite's commit. Only a refusal in the first phase led to another run.

**Fix.** This refusal does too, on [the same conditions](../commit-point.md#running-an-autocommit-statement-again). Nothing has been written, so it is not too late. The next run goes by pages.

**Test.** `a_lone_insert_that_turns_out_to_add_no_row_is_not_busy_beside_another`.

**Cost.** A second run. A statement that can't be run again, such as one that calls a function of the application's, is busy as before.
