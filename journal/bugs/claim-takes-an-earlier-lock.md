# A statement's claim swapped its lock for an earlier one, and its returned row was lost

**Found by** independent testers of 67125d3.

**How it showed.** Two programs were given the same number by `UPDATE … RETURNING`, after a relay had stalled (`relays/stale_lock_loses_returned_row`) or etcd had held an election
(`replicas/election_loses_returned_row`).

**Cause.** A claim to a predicate lock had no name, and fitted any that its connection had on another link. One was there if an `End` or a grant had been lost. The owner released the true lock to make room for it.

**Fix.** [Holds have names](../names-for-holds.md). A claim without one, from 0.2.0, means its connection's latest grant.

**Test.** `no_late_or_lost_message_costs_a_connection_its_hold_or_leaves_one_behind`.

**Cost.** A few bytes in each message about a hold, and an entry for 10 s at the owner for each connection that has had one. No round trip.
