# A feed from a time passed over drops

**Found by** an independent tester.

**How it showed.** `changes 'tenants/*' --from TIME` said nothing of a tenant that had been dropped since. If the name had been made again, or brought back, a copy that was kept
from the lines mixed two databases' rows. A sweep of 21 histories was wrong for 10.

**Cause.** The feed began with the live names, and only a cursor's position led it to look for a drop.

**Fix.** It first reads the cluster's log and the list of dropped databases from that time on, and prints a `dropped` line for each name. A database that has come back begins
with a snapshot of that time. A place that is only a time also notices when its name has passed to another database.

**Test.** `tests/scenarios/tenants/feed_from_time_passes_over_drops.py`.

**Cost.** `--from` reads that part of the log once, and fails if it can't. A dropped database's commits still can't be read, and the command says so.
