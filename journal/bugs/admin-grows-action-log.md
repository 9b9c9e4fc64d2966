# An admin can grow the log of actions without limit

**Found by** the developers: the documents of 0f4ad6b admitted it.

**How it showed.** [tenants.md](../tenants.md) admitted it. In `server/admin_grows_action_log` a tenant's admin, whose one database may have 16 KiB of history, sets the same window 500 times.
Each is accepted, and stays in the cluster's log.

**Cause.** An entry is stored before its request is looked at, no request removes one, and none counts against a limit. `MOST_GATHERED` in `crates/server/src/actions.rs` bounds only how many
of a tenant's may wait to be archived. That guards the commit store, and not the pack store.

**Fix.** None, and none was tried. Entries can't be dropped, since auditors rely on them. A quota would have to refuse the tenant's actions for good, holds among them.

**Test.** That script, which is expected to fail. It stops at 500 entries, so it would not see a higher limit. That there is none is from reading the code.

**Cost.** None.
