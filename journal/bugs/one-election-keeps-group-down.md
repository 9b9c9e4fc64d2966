# One election kept a busy etcd group down

**Found by** an independent tester, with `limits/one_election_keeps_group_down`.

**How it showed.** With 60 servers and voters that had little time to spare, a pause of 1 s led to seven elections, and nothing was served for 39 s.

**Cause.** After an election each server read each member's page of metrics over a new connection, and dialled again whenever that was slow. Each also polled all members for the leader.

**Fix.** [The funnel asks for all](../a-slow-store-gets-less.md), and the vigil does not dial a silent member for 10 s.

**Tests.** `an_election_costs_a_member_no_page_of_metrics_and_a_restart_is_still_a_break`, `a_vigil_does_not_dial_a_silent_member_at_each_look`, `late_calls_of_many_servers_share_their_questions`.

**Cost.** Each client of a group keeps a connection to all three funnels. A new leader may be found up to 0.1 s later, and a silent one is given up after 2.5 s in place of 2.
