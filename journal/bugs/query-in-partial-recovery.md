# `query` gave partial totals while only some databases had come back

**Found by** a reading of the code.

**How it showed.** After a recovery that had brought back one of two databases, `query '*'` succeeded with that one's rows. An application could also create the other's name, empty.

**Cause.** A database from a backup got its name only as its last step. One in the cluster's own store got it from seeding, which listing does not wait for.

**Fix.** Before any database is adopted, the command gives each free name to its lost id. So it is listed, and can be neither opened nor created. The request is void once that id has a successor, so a late one undoes no drop.

An independent tester broke the first form of this fix. After a recovery from a damaged backup had failed, its names kept out the databases of a sound backup with other ids. A name that was taken only for a copy now yields to any database that is recovered under it (`regions/failed_recovery_keeps_names_from_next`).

**Test.** `a_query_of_all_databases_fails_while_only_some_have_come_back`, and the walks of `tests/tests/recovery/walk.rs`.

**Cost.** One write for each database. The name of one that can't be recovered stays lost, and fails each `backup`, until `drop --forever` gives it up.
