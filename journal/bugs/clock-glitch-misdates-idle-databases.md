# A clock that was ahead for a moment dated all later commits

**How it showed.** `server/clock_glitch_misdates_idle_databases`: after 16 s with the clock a year ahead and no commit, `at=` gave
an old state for a year. A backup or a drop at that moment did the same.

**Cause.** Watermarks, loans and drops kept later commits from having any time up to the bare wall clock.

**Fix.** A watermark goes no further than the time that collection believes, or the last commit's plus what has been counted
since. A loan and a drop may also count from the takeover, so that a backup answers for a single machine's downtime.

**Still open.** With fewer than three machines, a commit or a read at the wrong date, or a restart and then a backup, still drags later
commits along (`backups/read_in_glitch_drags_commits`). Nothing tells that date from the truth, and a time that has been given out is never
given again. The fix also made `backups/drill_fails_after_clock_step`, described under the cost. A loan that trusts the date would cure that, and
bring back the wrong answers.

**Test.** `a_clock_that_is_ahead_while_nothing_is_committed_dates_no_later_commit`.

**Cost.** On a single machine that has been down, a database that has had no commit since is recovered from the pack store up to a
time that is earlier by the downtime. It loses no commit by that. After its date has stepped forward, even rightly, a backup
answers for that much less time, until the database has a commit, a read by time or a new owner. The drill therefore exports
before it backs up.
