# A tenant's endless trigger stalled `pagefold sql`

**Found by** outside readers of 0f4ad6b, who had no script for it.

**How it showed.** Four such databases took all of its workers, and no other database was reached.

**Cause.** Every database ran in the command's own process, with no limit.

**Fix.** Each runs in a child, whose CPU time and memory are limited by the size of the database. The child says when it is about to commit, so one that is stopped
is reported as unchanged or as unknown.

**Test.** `a_trigger_that_never_ends_fails_the_migration_of_its_database_alone`.

**Cost.** A process and its connections for each database, not measured. A migration that needs more than [the limits](../../docs/tenants.md#sql) needs `--no-limits`.
