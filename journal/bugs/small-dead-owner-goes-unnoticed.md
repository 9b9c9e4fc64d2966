# The last commits of a crashed server that owned few databases reached no pack for minutes

**Found by** an independent tester of operations. 0f4ad6b has it too.

**How it showed.** Two servers owned 1,500 idle databases. A third owned one, took 9 commits, and was killed. Nobody opened that database.
When the commit store was lost 80 s later, `recover` brought back 1 row of 10.

**Cause.** The orphan scan looked into one random ownership record in each round, so it found a dead owner only with that owner's share of the records.

**Fix.** In each round a server also reads the next 5,000 ownership records of the group, and looks into up to 16 of the leases that they name.
If one is over, or its holder is silent and the lease runs out, the server takes those of its databases that have commits in their log.

**Test.** `commits_of_crashed_servers_that_owned_few_databases_reach_the_pack_store_though_nobody_asks`.

**Cost.** About every 10 s each server makes up to five scans of 1,000 records, and two reads for each of those leases. What that takes in a large cluster was not measured.
A group with more than 5,000 databases takes a round for each 5,000.
