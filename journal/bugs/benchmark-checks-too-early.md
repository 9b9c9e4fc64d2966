# The benchmark could check a database before all runs had ended

**Found by** a run on many machines, whose check [counted 31 bookings too few](../relays-in-pairs.md#the-31-bookings).

**How it showed.** A check began a second before the last driver had finished, and the report called the later commits lost. That this was the whole cause is still not proved, since the cluster is gone.

**Cause.** `bench merge` held any check against the ledgers of all runs.

**Fix.** Each record says when its traffic ended and when its checks began. `merge` drops a check that began too soon and makes it again, now that every run has handed in its record.

**Test.** `a_check_that_began_before_a_run_had_ended_is_made_again`.

**Cost.** Such a database is checked twice. The times are from the machines' own clocks, as `--start-at` is.
