# After a step back of the date, a recovery lost over a minute and `status` passed

**Found by** an independent tester. Release 0.2.0 does the same.

**How it showed.** One commit was dated an hour ahead, and the server restarted 36 s into the commits that followed. `recover` then lost all of 72 s. With slow puts and a step back, `status` passed with a commit of 70 s ago at risk.

**Cause.** The recovery's lag was the date less a commit's time, and so zero while the date was behind that. Folds after a takeover, their urgency, the relays' jobs, `status` and the metric all go by it.

**Fix.** The owner notes the steady clock for at most one commit a second (`ages.rs`), and the lag is the larger of the two ages. A new owner has no such notes. If the dates of the commits that it finds are in doubt, or ahead of its own,
it takes them to have waited for a whole period, and folds them at once.

**Test.** `load/restart_after_fast_date_loses_over_a_minute`, `load/status_passes_after_date_steps_back`, and `a_step_back_of_the_date_hides_no_lag_from_an_owner_or_its_successor` in the history's `lag.rs`.

**Cost.** One more reading of the steady clock for each commit, and one early fold after such a takeover. If that fold can't be stored, `status` fails 15 s after the takeover, whatever the commits' true age.
