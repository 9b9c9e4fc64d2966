# A robbed group was kept down by the servers of other cells

**Found by** the large run, and shown on one machine by an independent tester, with `limits/robbed_group_is_kept_down_by_other_cells`.

**How it showed.** After a theft of 6 s had ended, the whole fleet lost 25 s more. Of the calls that reached the group, 94% were probes, and healthy owners' leases were revoked.

**Cause.** Any call of 100 ms had its server poll all members. Servers went round a starved funnel and dialled slow members again. Clients asked one server after another, and those added up the few looks at a lease that got through.

**Fix.** [A slow store gets less work](../a-slow-store-gets-less.md).

**Tests.** `late_calls_of_many_servers_share_their_questions`, `all_processes_ask_the_same_few_servers_about_a_slow_group`, `looks_that_get_through_a_stalled_store_do_not_use_up_the_grace_period`.

**Cost.** In a group that has just been slow, a new leader is looked for up to 0.64 s later. An owner that dies while its group stalls gets its whole grace period afterwards, and keeps its databases while every write takes over a second.
