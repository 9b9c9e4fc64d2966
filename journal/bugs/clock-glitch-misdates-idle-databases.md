# A clock that was ahead for a moment dated all later commits

**How it showed.** `server/clock_glitch_misdates_idle_databases`: after 16 s with the clock a year ahead and no commit, `at=` gave
an old state for a year. A backup or a drop at that moment did the same.

**Cause.** Watermarks, loans and drops kept later commits from having any time up to the bare wall clock.

**Fix.** A watermark goes no further than the time that collection believes, or the last commit's plus what has been counted
since. A drop may also count from the takeover, and so may a loan if that adds no more than five minutes.

At first a backup answered only for that much. After a correct step of the date, a copy then refused the time at which its backup began
(`backups/drill_fails_after_clock_step`). A loan now keeps the two apart. It binds later commits as above, and *answers* up to the date, which is true
unless the date is ahead. `backup` and `recover` fall back on the bound time if the other is still to come by their own clocks.

**Still open.** With fewer than three machines, a commit or a read at the wrong date, or a restart and then a drop, still drags later
commits along (`backups/read_in_glitch_drags_commits`). One clock can't cure the first two. Take a date that jumps a year ahead, is used, and jumps back.
Either it was wrong in between, or it was right only then, and the server sees the same in both cases. In the first, later commits must get
earlier times, or `at=` gives an old state. In the second they must not, or a time that was answered gets another answer, which promise 4 rules out whatever
the clocks do. These were weighed:

- Not to believe a jump for a while. After every correct step, commits would be dated too early, and `at=` would give later ones.
- To refuse reads in the time that was jumped over. That fails `at=` the present after a correct step, and does nothing for commits.
- To ask the client's clock. No message carries it, and beside a lone server it is often the same clock.

If the backup's machine has the same wrong date, that run answers for too long. The next run puts that right, and so does a recovery before that date has come. A
copy that is recovered later, from that very run, gives its last version for the times of the commits that it lacks, where it should refuse them.

**Test.** `a_clock_that_is_ahead_while_nothing_is_committed_dates_no_later_commit`,
`a_backup_answers_for_the_time_at_which_it_began_after_the_clock_has_been_put_forward`, and
`a_backup_after_a_restart_with_a_clock_that_is_ahead_dates_no_later_commit_here_or_in_a_copy`.

**Cost.** On a single machine that has been down, a database that has had no commit since is recovered from the pack store up to a
time that is earlier by the downtime. It loses no commit by that. The same holds for a backup of it, if the command's clock is behind the server's.
