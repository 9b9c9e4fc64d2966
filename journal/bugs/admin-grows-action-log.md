# An admin can grow the log of actions without limit

**Found by** the developers: the documents of 0f4ad6b admitted it.

**How it showed.** [tenants.md](../tenants.md) admitted it. In `server/admin_grows_action_log` a tenant's admin, whose one database may have 16 KiB of history, sets the same window 500 times.
Each is accepted, and stays in the cluster's log.

**Cause.** An entry is stored before its request is looked at, no request removes one, and none counts against a limit. `MOST_GATHERED` in `crates/server/src/actions.rs` bounds only how many
of a tenant's may wait to be archived. That guards the commit store, and not the pack store.

**Fix.** None. Entries can't be dropped, since auditors rely on them. b90b8ec5 tried a quota: it counted each scope's bytes, and refused its actions past `--max-history-size` times
`--max-databases`. That was undone. The defaults of those are in effect no limit, so the bug stayed for ordinary tokens. And an independent tester saw that an honest admin with a low limit could no longer
place a hold. A fixed number would be reached by an honest tenant too, whose log also grows for ever. To spare holds would let a hostile admin fill the log with those.

**Test.** That script, which is expected to fail. It stops at 500 entries, so it would not see a higher limit. That there is none is from reading the code.

**Cost.** None.
