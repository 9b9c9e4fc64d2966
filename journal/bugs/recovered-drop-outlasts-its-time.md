# A recovered drop outlasted its time

**Found by** an independent tester, in the fix that gave [each database a count](../a-count-for-each-database.md).

**How it showed.** A server that had been down for 40 s recovered a dropped database with a window of 8 s. It was still there 15 s after a later drop of the server's own had ended.

**Cause.** A checkpoint leaves out the runtime at the drop, and the adoption set no new one. So the drop ended only by the tally, which lacks every earlier outage.

**Fix.** The adoption notes the runtime. The drop ends once its date has come and the cluster has run for its whole length since, or by the tally as before.

**Test.** `load/recovered_drop_outlasts_its_time`.

**Cost.** None.
