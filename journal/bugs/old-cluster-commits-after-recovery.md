# An old cluster went on taking commits after its database was recovered

**How it showed.** The documents admitted it: for some 5 s, two clusters served one database.

**Cause.** The recovery did not wait for the old servers, which look for fences every 5 s.

**Fix.** If the pack store shows a database in use in the last two minutes, the recovery names none until 10 s after it has
announced the fences.

**Still open.** A cluster that is cut off from the pack store can't be told, and goes on. A recovery that is killed and run again at once does not
wait. `backups/old_cluster_commits_after_recovery` shows both. Waiting can't cure the first: owners would have to stop committing whenever the pack store is down.

**Test.** `an_old_cluster_that_is_alive_has_stopped_serving_a_database_once_it_is_recovered`.

**Cost.** Such a recovery takes at least 10 s.
