# An outage counted twice against a waiting writer's timeout

**Found by** an independent test of failover, on 5645dc8.

**How it showed.** A writer with a busy timeout of 12 s waited for the lock through 6.5 s without etcd, and was busy after 7 s.

**Cause.** The outage drew its time from the busy handler. The wait in line kept its own account, and drew the same time again.

**Fix.** The wait in line goes on from what the handler has allowed.

**Test.** `an_outage_counts_only_once_against_the_timeout_of_a_writer_in_line`.

**Cost.** None.
