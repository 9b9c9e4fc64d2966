# After one boot in 1970, no drop ever ended

**Found by** someone during the work on this release. The finder was not recorded.

**How it showed.** A lone server started once with a clock that had been reset, and the date was then put right. From then on no dropped database was deleted.
Its backups, which go by the same count, let go of nothing either. For drops this came of [no longer going by the date](slow-clock-makes-drop-final.md).

**Cause.** The stored tally of time was taken back to the date at a start, and went on from there for good.

**Fix.** A date before 2026 cannot be true, and takes the tally nowhere. Any later one still does. It may be that of a clock which has been put right, and to keep a tally that is ahead
would let the next wrong date delete something. So a lone server keeps drops longer by as much as such a date was behind, as it does for its downtime, and so does
one whose very first start was before 2026. `drop --forever` ends them. That has [since been cured](../a-count-for-each-database.md), and `clocks/date_behind_keeps_drops` shows it.

Two more cures were weighed, and not built. To date a drop's end by the tally would end it early once a second machine put the tally forward. To count the window in the memory of the server
that made the drop would be safe, but only until its next restart, and would add a second way to decide a deletion.

**Test.** `a_boot_with_a_clock_that_has_been_reset_ends_no_drop_and_keeps_none_from_ending`.

**Cost.** None.
