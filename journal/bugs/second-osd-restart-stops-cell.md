# With a rack lost, the guard went up and stayed up

**Found by** outside readers of 0f4ad6b.

**How it showed.** `cluster/second_osd_restart_stops_cell`: the second restart of an OSD left every pool needing three copies, and that OSD down.

**Cause.** Revoking a permit needed all three monitors. So the first restart left one behind, and the second raised the guard and then failed on it for ever.

**Fix.** A monitor that has been out of the quorum for ten seconds is not asked. It passes no command on without an election, and by then it has dropped its sessions
and their commands have been killed. Permits are also revoked before the guard is touched, so that what can't be finished is not begun. And the monitors' supervisors take
down a guard that has done its work, or that was raised too late for anybody to need it.

**Test.** `a_rack_that_is_lost_for_good_loses_nothing_and_blocks_no_restart` now restarts the OSD twice. Also
`a_monitor_that_is_gone_holds_up_the_guard_only_until_its_sessions_have_ended` and `a_guard_that_was_raised_for_nobody_comes_down_though_copies_are_missing`.

**Cost.** With a monitor absent, the argument now rests on Ceph's timers. It could fail if a machine were frozen, monitor and command together, while it lowered
the guard, and woke during the next outage. One more command for each raising.
