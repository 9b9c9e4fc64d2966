# Answers waited for another database's write, or for another tenant's throttle

**Found by** an independent reading of 5645dc8.

**How it showed.** In tests alone. A durable commit was acknowledged 4 s late, and a writer's request was left until the next sweep.

**Cause.** When one batch of a write failed its guard, the log writer sent it again before it acknowledged the others. And a leader that left requests to a task had that wait for the last
tenant's throttle, whoever's they were.

**Fix.** What is durable is acknowledged first. The task waits only if all of the requests are of tenants that have to wait. The log writer still settles writes in order, so a later write
waits while the same store fails an earlier one.

**Test.** `a_durable_commit_is_acknowledged_while_another_of_its_write_is_sent_again` and `a_request_that_a_leader_has_left_does_not_wait_for_another_tenants_throttle`.

**Cost.** None.
