# The last commits of a crashed server that owned few databases reached no pack for minutes (partly open)

**Found by** an independent tester of operations. 0f4ad6b has it too.

**How it showed.** Two servers owned 1,500 idle databases. A third owned one, took 9 commits, and was killed. Nobody opened that database.
When the commit store was lost 80 s later, `recover` brought back 1 row of 10.

**Cause.** The orphan scan looked into one random ownership record in each round, so it found a dead owner only with that owner's share of the records.

**Fix.** In each round a server also reads the next 5,000 ownership records of the group, and looks into up to 16 of the leases that they name.
If one is over, or its holder is silent and the lease runs out, the server takes those of its databases that have commits in their log.

An independent tester of that fix found three gaps, which 0f4ad6b has too. With few servers and many groups, a group waited minutes for its turn. So a server whose pool has fewer than 16
now searches its home and every group with no pool in each round. And a takeover that failed after its claim, as in an outage of the pack store, was not tried again. Now it is, if the database has commits in its log.

**Still open** (`backups/restarted_guest_leaves_commits_unfolded`). A server that restarts at once is not taken for dead, and does not itself search a group that has another pool.
To have each server search every group as it starts was weighed and not built: after a power cut, every server of a large cluster would read every record. Nor is a dead owner found while its home group is down.
And a round waits for every group, and 30 s for each dead owner in a cell whose pack store hangs (`backups/hung_cell_delays_others_packs`). A second tester found that, and it was so before. A loop for each group has not been tried.

**Test.** `commits_of_crashed_servers_that_owned_few_databases_reach_the_pack_store_though_nobody_asks`, and the two after it.

**Cost.** About every 10 s each server makes up to five scans of 1,000 records, and two reads for each of those leases. What that takes in a large cluster was not measured.
A group with more than 5,000 databases takes a round for each 5,000. With 4,000 databases and six idle servers, etcd went from 3.6 to 6.3% of a core. Few servers now pay that for each group.
