# During an upgrade, a name that was found missing can still appear (open)

**Found by** an independent tester of the fix for late names.

**How it showed.** While one server of 0.2.0 ran, a `create` gave up on a stalled link to etcd. `info` found no such database, and found it later. `fork` and `undrop` did the same, once each.

**Cause.** `register` in `server/src/naming/coming.rs` makes no note until the upgrade to protocol version 8 is complete, since nothing new is stored before then.

**Attempts.** Two ways were weighed, and neither is a whole cure, since a server of 0.2.0 makes no note and reads none. Notes could be made during the upgrade too, against [the rule for new records](../../design/upgrades.md).
Or each look at a missing name could raise its count, which would let those who poll for a name keep it from being given.

**Test.** `tenants/late_name_comes_during_upgrade`, which is expected to fail.
