# After a cold copy of the first group and `recover`, `list` showed other groups' dropped databases

**Found by** an independent tester of operations, on be8351f.

**How it showed.** Databases of a second group were dropped, and an older copy of the first was put back. `recover` succeeded, and each name was listed until it was opened.

**Cause.** `recover` freed only the names of databases that were lost. These were not, since their own group had not gone back.

**Fix.** It looks up each listed name whose database is dropped, as an open would.

**Test.** `a_recovery_frees_the_names_that_an_old_catalog_has_for_another_groups_dropped_databases`.

**Cost.** Two requests for each such name.
