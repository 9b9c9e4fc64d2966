# A name that `list` lacks can still appear

**Found by** an independent tester of the fix for late names.

**How it showed.** A `create` or `fork` gave up on a stalled link to etcd. `list` lacked the name, and had it after the stalled write had arrived.

**Cause.** `list` does not read the notes of `server/src/naming/coming.rs`, by which a look at one name makes its answer final.

**Fix.** Before each page, `list` settles the notes in the token's scope, as `info` does for one.

**Test.** `tenants/late_name_comes_after_list`.

**Cost.** One more read of etcd for each page. It waits for the creations that are under way, for 2 s at most.
