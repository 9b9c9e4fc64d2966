# A dry run called a new database damaged

**Found by** an independent tester of the stores, on 2c59ea9. No release had this.

**How it showed.** `recover --verify --dry-run` exited with 1 just after a database had been created.

**Cause.** Since [that fix](verify-passes-lost-packs.md), a repair wants a checkpoint of every database. A new one has none for some seconds, and a dry run stores none.

**Fix.** A dry run only warns of a database that has no checkpoint and is under a minute old.

**Test.** `a_dry_run_does_not_call_a_new_database_damaged`.

**Cost.** None.
