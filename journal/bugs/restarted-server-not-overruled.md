# A server that had just started was not overruled when its date stepped

**Found by** an independent tester of the promises, on be8351f.

**How it showed.** Three machines were up. One server restarted with the right date, and 4 s later its date was 400 days ahead for one commit. That commit and all
later ones were dated ahead, and `at=` the present gave one row of five.

**Cause.** A starting server compared clocks only if its own already disagreed. Otherwise it took its clock at its word until it had seen two other machines renew their
reports, which takes 10 s or more.

**Fix.** At its start and at each heartbeat, a server notes whether two other machines' reports agree with its clock. If they do, it counts on from that time for
a minute, and that overrules a step until there is a majority. The reports may be dead servers' last. So the wall clock still counts as a time that it may be, and no wait
ends sooner than before. What collection takes for certain is unchanged.

**Test.** `two_machines_overrule_a_third_whose_date_steps_just_after_its_start`, and for the safeguard `dead_servers_reports_that_bear_out_a_slow_clock_do_not_eat_the_window`.

**Cost.** If three machines' clocks were wrong alike and one is put right, it may go by the old time for up to a minute, now also just after its start. A commit in such a step
ahead keeps history longer, by up to a window for each owner, and a drop in it is kept as much longer as the date was ahead.

**What is left.** A server that starts before two others have reported goes by its own clock until its next heartbeat after they have. That is `backups/read_in_glitch_drags_commits`.
An independent tester of the fix found that one wrong clock is enough for that cost: after a power cut, dead servers' reports bear out a machine that boots with the date at which it stopped
(`clocks/dead_reports_overrule_right_date`). No cure was tried. The fix stays, since that ends within a minute, and the old bug misdated all later commits.
