# One stuck database made a short failover of another fail transactions

**Found by** the work on [failover under load](../failover-under-load.md), which left it open.

**How it showed.** In a test with a mock server. While one database had not served for 3 s, the first sign of trouble in another of its group counted as stuck at once.

**Cause.** Any database's outage was also taken for its group's.

**Fix.** A group's outage counts for a database only if two others have met it. Two that are stuck for reasons of their own still mislead, if nothing else in the group answers for 3 s. To
drop the group's outage would cost each tenant's thread 3 s when etcd is down.

**Test.** `a_failover_is_not_stuck_for_the_sake_of_one_other_database_in_its_group`.

**Cost.** When a group is down, a process's second database there also waits 3 s to find out.
