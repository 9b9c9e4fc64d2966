# One date could end a drop's window

**Found by** outside readers of 0f4ad6b.

**How it showed.** `server/slow_clock_makes_drop_final` and `backups/slow_clock_makes_drop_final`: a database that was dropped
while the date was behind was purged within seconds. `backups/fast_clock_recovery_purges_dropped`: with the date ahead, `undrop`
refused, and `recover --from` purged the database for an older copy.

**Cause.** The window began at the bare wall clock, and `undrop` and `recover` ended it by that.

**Fix.** It begins at the latest time that any clock or the manifest knows of. The orphan scan, `undrop`, `list --dropped` and
`recover` all end it by the time that has certainly come.

**Test.** `a_drop_can_be_undone_whether_the_clock_was_behind_then_or_is_ahead_now`.

**Cost.** On a single machine that has been down, a drop can be undone for that much longer than `list --dropped` says.
