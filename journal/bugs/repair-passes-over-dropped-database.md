# A repair passed over a dropped database that no checkpoint described

**Found by** an independent test of the operator's commands.

**How it showed.** It succeeded, and `undrop` then failed.

**Cause.** It looked only at live ones.

**Fix.** It looks at all that can be brought back.

**Test.** `a_repair_names_a_dropped_database_that_the_backup_lacks`.

**Cost.** None.
