# Two stalls that the packages' guards have brought (open)

**Found by** an independent test of the fixes to the packages.

Both end in a busy error with nothing saved. The guards stay, since the bugs that they mend lost data.

**`repeats/typeorm_nested_awaits_outer_write`.** An outer write [waits while a nested level is open](typeorm-write-lands-in-anothers-level.md), and that level awaits it.
The nested start could let ready promises run first. But the outer commit would then overtake a nested transaction that it does not await, which works today. It was not built.

**`repeats/sessions_that_read_each_others_bind_deadlock`.** A function [locks each bind as it comes to it](session-with-two-binds.md), so two can do so in opposite orders.
To lock all of a session's binds first would have every function wait for databases that it never uses. To lock only at a write makes a write after a read busy under ordinary load. Neither was built.
