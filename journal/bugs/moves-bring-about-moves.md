# Moves brought about more moves

**Found by** a run on a cell of real machines, on f55e6207.

**How it showed.** Two of four cold starts fell behind for over a minute. In them the planner made 85 and 48 moves for overload in 50 s, among 13 servers. A start that went well had none.

**Cause.** A server counted as saturated once a reactor had been running or waiting for a core for three seconds. These reactors ran for a sixth of the time and waited for three quarters, behind copies of packs at 30 to 110 MB a second.
Such a spell lasted a few seconds. The server shed databases meanwhile, and was given others as soon as it was over. Each of those moves was another copy.

**Fix.** Waiting behind other work is a strain only after ten of sixteen seconds. A server that has been strained is given nothing for ten seconds.

**Test.** `a_crowd_of_other_work_is_a_strain_only_if_it_lasts` and `a_server_that_has_just_been_strained_is_given_nothing`, in the server's `placement/tests.rs`.

**Cost.** Databases leave a machine that another program fills after 12 s, and not after 3.
