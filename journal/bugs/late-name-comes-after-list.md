# A name that `list` lacks can still appear (open)

**Found by** an independent tester of the fix for late names.

**How it showed.** A `create` or `fork` gave up on a stalled link to etcd. `list` lacked the name, and had it after the stalled write had arrived.

**Cause.** `list` does not read the notes of `server/src/naming/coming.rs`, by which a look at one name makes its answer final.

**Attempts.** None: it was found too late for this release. `list` would have to settle all notes before it answers.

**Test.** `tenants/late_name_comes_after_list`, which is expected to fail.
