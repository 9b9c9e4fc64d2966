# A dead group shut out the writers of another

**Found by** an independent tester, with `limits/dead_group_shuts_out_other_groups_writers`.

**How it showed.** While one group had no majority, a database of another took no write for 8 to 12 s.

**Cause.** A server had one backlog for all groups, and the commits that waited for the dead one filled it.

**Fix.** The backlog is counted by group. The metrics show the fullest.

**Test.** `stuck_commits_shut_out_only_the_writers_of_their_group`.

**Cost.** A server with several groups takes on as much unfinished work for each as it did for all.
