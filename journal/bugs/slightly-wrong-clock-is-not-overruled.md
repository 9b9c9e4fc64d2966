# A clock that was seconds off dated commits

**Found by** an independent test on several machines.

**How it showed.** One machine of four had its date 8 s ahead. `at=` the present lacked a commit that it had acknowledged.

**Cause.** The others overruled only a clock that was over a minute off, since their word could be 30 s old.

**Fix.** The limit is 2 s beyond what the word's measured age allows.

To lower the limit alone would be unsafe: reports that etcd holds up make a right clock look ahead, and to overrule that would misdate commits.
So a clock is first only suspected. Its server reads the reports every 50 ms, and gives in once every comparison for 10 s has gone against it, or for 6 s after a step.

An independent tester broke the first form twice. It overruled a small step at once, and so misdated commits when all machines stepped together (`clocks/common_step_is_overruled`).
And two clocks of four that were ahead counted as a majority (`clocks/tie_overrules_right_clocks`).

**Test.** `clocks/slightly_wrong_clock_is_not_overruled`, `clocks/clock_wrong_from_start_is_not_overruled` and `reports_that_are_held_up_overrule_no_right_clock`.

**Cost.** Those reads, for up to 15 s in every 30 while a suspicion lasts.
A time is still only as true as the clock within those 2 s, during a suspicion, and with fewer than three machines.
