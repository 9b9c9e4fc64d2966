# After a recovery, an unfinished copy passed for a tenant

**Found by** an independent tester: `recovery_hides_unfinished_copy`.

**How it showed.** `create --from` could not be run again, and `migrate` gave the empty database every step and none of the template's rows.

**Cause.** `create`, `migrate` and `sql` took only version 0 for unwritten, and a recovery adds a version that changes nothing.

**Fix.** They go by whether the database has any page.

**Test.** `tenants/recovery_hides_unfinished_copy`, which fails on 0.2.0.

**Cost.** `sql` with a pattern also passes over a database that has been restored to version 0.
