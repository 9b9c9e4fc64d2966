# A cluster that had lost a group forgot that it was upgraded

**Found by** an independent tester of the operator's tools, on bcdbedd.

**How it showed.** For 20 s after a restart, servers took the cluster for one of version 2. A lost database then opened empty and took commits, `recover` and `backup` were refused, and an admin's actions were not logged.
If the servers had run through the loss and the recovery, that happened at their next restart, however much later.

**Cause.** Each group has a marker of the upgrade. A starting server read only the first group's and its home's, and nobody put one in a group that replaced a lost one.

**Fix.** If the first group has no marker, a starting server asks all the others, and puts it back. A group is given the marker before it gets a database, new or recovered.
An empty catalog with no marker gives out no name until every group has answered.

**Tests.** `the_cluster_stays_upgraded_though_a_group_has_lost_the_marker` and `a_server_that_started_with_only_an_empty_group_asks_the_others_before_it_gives_out_a_name`.

**Cost.** One more read of the commit store for each new database.
