# An `undrop` during a `backup` failed it with a false report of damage

**Found by** an independent tester of operations. 0f4ad6b has it too.

**How it showed.** `backup` exited with 1 and "stored data is damaged: it has neither a name nor a record of its drop". Nothing was damaged.

**Cause.** In all five attempts at a database, the run went by the state that its inventory had. So it never asked the new owner for a checkpoint.

**Fix.** From the second attempt on it asks. If the name is free, or is another database's, it goes on as for a dropped one.

**Test.** `a_backup_does_not_fail_for_a_database_that_is_undropped_meanwhile`.

**Cost.** Four more requests for a dropped database that really is damaged.
