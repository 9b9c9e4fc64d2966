# With `autocommit=False`, a loop saved the later half of a lost transaction

**Found by** an independent test of the fixes to the packages.

**How it showed.** On Python 3.12, after one `commit()`, the writes that followed an interruption were each saved alone.

**Cause.** [The guard](loop-catches-error-and-commits-half.md) rests from a commit until the connection is outside a transaction. In this mode the driver begins the next one at once.

**Fix.** There it is armed again by each commit and rollback. A rollback after the loss sends `BEGIN` first, since the driver's would fail and begin no other.

**Test.** `packages/loop_with_autocommit_false_saves_half`, which failed and now passes on Python 3.12.1. On 3.11, which has no such mode, it checks nothing.

A second independent test found that a `with db:` whose commit had lost left the guard off. That arms it too: `packages/lost_block_with_autocommit_false_disarms_guard`.
