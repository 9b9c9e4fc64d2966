# Opens that waited for a dead store kept a tenant's healthy databases from being opened

**Found by** an independent tester of the servers, on bcdbedd.

**How it showed.** With a scoped token, the pack store hung while 100 threads opened databases that needed a takeover. No new process could then open a database that was
being served: `SQLITE_CANTOPEN` after 20 s. The same happened when one etcd group hung and 3,000 threads asked for its databases. Their abandoned requests also used up the tenant's memory.

**Cause.** All of a tenant's requests to open, find or manage a database shared 64 places, and kept them while they waited for a store. The line behind them had no bound but memory.

**Fix.** `server/src/chores.rs` has a line for each group and each kind of work: finding a database, taking it over, and the rest. A request that needs a takeover gives up its place,
and takes one in the line for takeovers only if it is the one that carries it out. All lines together hold 4,096 requests, and none more than it leaves free. Further ones are put off, and clients ask again.

A request waits in the line of the group that it asks first. So while the first group is down, many opens of names that don't exist yet can still delay others in the groups that those names pick.

**Test.** `opens_that_wait_for_the_pack_store_keep_none_of_their_tenants_other_databases_from_being_opened` and `requests_for_a_dead_group_are_bounded_and_leave_room_for_the_other_groups`.

**Cost.** A hostile tenant can have 192 such requests under way for each group, and 128 more that name none, where it had 64 in all.
