# A failed step left the ids changed

**Found by** an independent tester.

**How it showed.** `migrate` said that nothing of a failed step was saved, but its `PRAGMA pagefold_ids` stayed in force.

**Cause.** That pragma changes a setting at once, and is no part of the step's transaction.

**Fix.** Inside the transaction of `migrate` or `sql` it changes nothing. It passes if the database has those ids, and otherwise fails the step with the `pagefold set` to run first. So no applied step has to be edited.
To put the setting back would come after loose ids had been given out. To set it after the commit would leave a step recorded without it, if the command were killed in between.

**Test.** `tenants/failed_step_leaves_ids_loose`.

**Cost.** A database that has yet to take such a step needs that command.
