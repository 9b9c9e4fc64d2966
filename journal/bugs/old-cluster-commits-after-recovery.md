# An old cluster went on taking commits after its database was recovered

**Found by** the developers: the documents of 0f4ad6b admitted it.

**How it showed.** The documents admitted it: for some 5 s, two clusters served one database.

**Cause.** The recovery did not wait for the old servers, which look for fences every 5 s.

**Fix.** If the pack store has a database that this cluster knows nothing of, the recovery names none until 10 s after it has
announced the fences. A run that finishes what a killed one had adopted waits as well (`backups/old_cluster_commits_after_recovery`). At first it waited
only for one that had been used in the last two minutes, so an old cluster whose clock was behind was taken for dead.

**Still open.** A cluster that is cut off from the pack store can't be told, and goes on. The same script shows that. The pack store is all that the
two clusters share. To the old one, being cut off during a recovery looks just like an outage of the pack store, through which it must go on
committing. To the new one, an old cluster that is cut off looks just like a dead one, for which it must not wait. So one of the two has to give way:

- A lease in the pack store would be safe. But every outage of the pack store that outlasts the lease would then stop all commits, in every
  cluster, to guard against an operator who recovers from a cluster that is still serving.
- The new cluster could call the old servers, if they left their addresses in the pack store. That takes a message which stops a database and comes
  from outside the cluster, and it still fails in the usual case, where one network fault cuts off both.

Neither was built. The late commits are not destroyed: the old cluster keeps them, and `export --version` reads them there. Once it reaches the pack store again,
it refuses the database and names its last version, and its `status` fails.

**Test.** `an_old_cluster_that_is_alive_has_stopped_serving_a_database_once_it_is_recovered`,
`an_old_cluster_whose_clock_is_behind_has_stopped_serving_a_database_once_it_is_recovered`, and
`so_it_has_when_the_recovery_was_killed_before_it_had_waited_and_is_run_again`.

**Cost.** Such a recovery takes at least 10 s.
