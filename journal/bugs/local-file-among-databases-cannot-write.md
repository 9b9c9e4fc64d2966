# A local file among databases could not be written

**Found by** an independent tester of the clients, on be8351f.

**How it showed.** With `!*.cache,/var/tenants/*=tenants/*`, each write to `/var/tenants/x.cache` failed with `SQLITE_CANTOPEN`.

**Cause.** Its journal, `x.cache-journal`, matches only the second pattern. So the guards that keep SQLite from opening a listed file locally refused it.

**Fix.** The guards leave alone the journals, `-wal` and `-shm` of a local file that exists, if only a final `*` lists them and they have had no note.
Which database a file stands for has not changed, so a tenant that is called `ann-journal` stays in the cluster.

**Still open:** once the local file is gone, its journal counts as a listed file again. If that is missing or empty, removing it gives `EPERM`, as an independent tester found.
That is a case of `programs/empty_file_among_databases_is_not_removed`.

**Test.** `a_file_that_is_kept_local_among_databases_can_be_written`.

**Cost.** None.
