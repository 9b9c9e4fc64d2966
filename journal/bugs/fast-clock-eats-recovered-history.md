# A recovery on a new machine whose date was ahead collected all history

**Found by** outside readers of 0f4ad6b.

**How it showed.** `backups/fast_clock_eats_recovered_history`. Such a machine also passed over dropped databases, or purged them
at once.

**Cause.** A new cluster begins its count at its wall clock, and only a hold set that back.

**Fix.** A single machine counts none of the time since the checkpoint: it marks the history as
[`backdated`](slow-clock-eats-the-window.md) by that much, and lengthens a drop's window. `recover` passes over a dropped database
only if its source has counted the window out too, in a database that is older than the drop. At first the time of any commit was taken
for that, so a source with the same wrong date agreed (`backups/fast_commit_recovery_skips_dropped`).

**Test.** `a_recovery_on_a_new_machine_whose_clock_is_ahead_expires_nothing`, and
`a_dropped_database_is_recovered_though_the_source_and_the_new_machine_are_both_ahead`. `a_clock_that_is_ahead_expires_no_old_history`
counted on this bug to make its source collect, and now shortens the window between two backups instead.

**Cost.** After a recovery on a single machine, old history stays for up to one more window. A database whose drop had run out in an idle
cluster can come back as dropped.
