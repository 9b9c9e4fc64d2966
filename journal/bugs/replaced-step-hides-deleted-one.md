# `migrate` gave a tenant step 4 without step 3

**Found by** an independent test of [the cures for false refusals](false-refusals-of-migrate-and-import.md), one of which caused it.

**How it showed.** Canaries had steps 2 and 3. Both files were lost, and another step 2 was added. A third tenant got that, and then step 4.

**Cause.** A record with another step under a number that the database had was taken for another application's. A canary's can look the same.

**Fix.** That rule is undone, and its test has gone with it.

**Not chosen.** Keeping it for databases in other folders of names. A canary can be in one too.

**Test.** `tenants/replaced_step_hides_deleted_one`, which failed before.

**Cost.** Each later step of another application that shares a file stops a database again, until a `.skip` file names it: `tenants/other_application_stops_migrate`.
