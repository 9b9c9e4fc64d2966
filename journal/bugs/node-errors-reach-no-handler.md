# The package for Node threw errors where nothing could catch them

**Found by** an independent test of the fixes to the packages.

**How it showed.** A conflict ended a process that used `.then(trx.commit, trx.rollback)`. So did a timer's write to a local file, with no conflict.

**Cause.** `then` derives an unhandled promise from the rejected commit. A timer inherits the attempt, and was told to begin again.

**Fix.** If a callback's transaction reports the failure, the commit's copy of it is left out of `unhandledRejection`. Only a synchronous function is unwound for a write elsewhere.
A wrong guess was that `doNotRejectOnRollback` tells a handle from a callback: it is set for both.

**Test.** `in_node_a_caller_is_told_what_was_saved`.

**Cost.** A Knex function that writes another database is not repeated, so its conflict is a busy error, unless it calls `noteEffects` first.
