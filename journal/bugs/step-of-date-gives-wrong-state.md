# A step of the date gave a wrong state

**Found by** independent tests of replicas and of backups.

**How it showed.** After a lone server's date had been two minutes ahead, or behind by any amount, or wrong across a restart, `at=` gave an
earlier or a later state with no error. So did a copy from a backup that was made meanwhile.

**Cause.** Only a lead of over five minutes was noted, and a step across a restart passed for downtime.

**Fix.** [One rule for every step](../doubtful-times.md#one-rule-for-every-step).

**Tests.** `after_any_steps_that_end_at_the_right_date_a_time_is_exact_or_refused` and the two after it, `replicas/small_clock_step_gives_wrong_state`,
`clocks/unseen_wrong_date_gives_old_state` and `clocks/copy_answers_by_wrong_date`.

Two checks asked for the wrong answer, and now ask for the refusal or accept it: `a_clock_that_is_wrong_for_longer_than_the_window_does_not_eat_the_present`,
and the fault check after `AllServers:ClockBack`. Two tests that let a step of the date stand for an outage now have a reboot too.

**Cost.** See that entry.
