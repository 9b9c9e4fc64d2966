# A new owner whose date had just stepped misdated commits, and nothing said so

**Found by** an independent check of recorded requests under clock faults, on machines that each have their own uptime.

**How it showed.** A machine's date stepped by 40 s, and a database came to it before that was overruled. With the step back, and a move afterwards,
`at=` showed a commit before it was made. With the step ahead, and a power cut afterwards, it lacked one. Both were for good, with no error.

**Cause.** A database knew only of the steps that its own owner saw while it had it. One from just before a takeover was guessed from the manifest, or taken for downtime.
The verdict would have shown it, but the database had left by then.

**Fix.** Each commit is held against the other machines' last word, and the times between the two are logged with it as in doubt.
Word that is ahead always counts, since a report is never early. Word that is behind counts only just after a step that the database has not seen.
With two machines, the other's word counts only as far as the date has stepped back.

To enter the server's own step at every takeover was the first idea. But that step is often an old correction, and would then cost all the commits of the boot.

**Test.** `clocks/failover_to_slow_clock_shows_later_commit`, `clocks/fast_clock_hides_commit_after_outage`,
`a_commit_of_a_passing_owner_that_the_others_say_is_slow_shows_at_no_earlier_time` and `a_commit_of_a_new_owner_whose_date_has_just_stepped_ahead_is_missing_at_no_later_time`.

**Cost.** When machines take the same step of under a minute some seconds apart, a commit in between may cost the times of that step, and a few seconds more.

**What is left.** A date that is ahead and is never overruled is still [a clock that stays wrong](../doubtful-times.md#a-clock-that-stays-wrong).
That includes one of two machines, and a machine that starts ahead and dies before the verdict.
