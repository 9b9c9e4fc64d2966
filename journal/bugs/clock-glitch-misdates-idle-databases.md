# A clock that was ahead for a moment dated all later commits

**Found by** outside readers of 0f4ad6b.

**How it showed.** `server/clock_glitch_misdates_idle_databases`: after 16 s with the clock a year ahead and no commit, `at=` gave
an old state for a year. A backup or a drop at that moment did the same.

**Cause.** Watermarks, loans and drops kept later commits from having any time up to the bare wall clock.

**Fix.** A watermark goes no further than the time that collection believes, or the last commit's plus what has been counted
since. A loan and a drop may also count from the takeover, so that a backup answers for a single machine's downtime. If that adds more than five
minutes, the date is in doubt. It then binds the next commit only if the clock has gone back by less than that, as when it is trimmed after a boot.

**Still open.** With fewer than three machines, a commit or a read at the wrong date still drags later
commits along (`backups/read_in_glitch_drags_commits`). One clock can't cure that. Take a date that jumps a year ahead, is used, and jumps back.
Either it was wrong in between, or it was right only then, and the server sees the same in both cases. In the first, later commits must get
earlier times, or `at=` gives an old state. In the second they must not, or a time that was answered gets another answer, which promise 4 rules out whatever
the clocks do. These were weighed:

- Not to believe a jump for a while. After every correct step, commits would be dated too early, and `at=` would give later ones.
- To refuse reads in the time that was jumped over. That fails `at=` the present after a correct step, and does nothing for commits.
- To ask the client's clock. No message carries it, and beside a lone server it is often the same clock.

After a restart with a date that is far ahead, a backup answers for too long. `backup` and `recover` put that right if their own clocks have not reached
that date, and so does the next run. A copy that is recovered later, from that very run, gives its last version for the times of the commits that it lacks.
Before, such a backup misdated every later commit of the live database, which was worse. To answer for less would refuse true times after any long downtime.

After a correct step of the date under a running owner, a copy refuses the time at which its backup began (`backups/drill_fails_after_clock_step`). The
fix made that. Letting the loan answer up to the bare date was tried, and undone: with a step that was wrong, the copy gave an old state instead of a refusal, and
nothing tells the two apart.

**Test.** `a_clock_that_is_ahead_while_nothing_is_committed_dates_no_later_commit`,
`a_backup_after_a_jump_of_the_date_answers_for_no_commit_that_it_lacks`,
`a_backup_after_a_restart_with_a_clock_that_is_ahead_dates_no_later_commit_here_or_in_a_copy`,
`a_backup_after_downtime_answers_up_to_its_start_and_for_no_later_commit_if_the_clock_is_then_trimmed`, and
`a_drop_after_a_restart_drags_later_commits_along_only_if_the_clock_was_slightly_ahead`.

**Cost.** On a single machine that has been down, a database that has had no commit since is recovered from the pack store up to a
time that is earlier by the downtime. It loses no commit by that. The same holds for a backup of it, if the command's clock is behind the server's. After its date has
stepped forward, even rightly, a backup answers for that much less time, until the database has a commit, a read by time or a new owner. The drill
therefore exports before it backs up.
