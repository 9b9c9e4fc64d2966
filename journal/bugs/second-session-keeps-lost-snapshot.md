# A second session kept the snapshot of a lost call

**Found by** an independent test of the fixes to the packages.

**How it showed.** A repeatable function read 100 through a `scoped_session` of its own, another process added 50, and the function saved 99.

**Cause.** It [began again under the lock](function-reads-on-second-connection.md), but the first call had begun that session's transaction, which stayed open.

**Fix.** The dialect ends a transaction that an earlier call of the same function began and that has only read, and begins another.
One from before the function stays, since its owner may yet write what it has computed from those reads.

**Test.** `packages/second_session_keeps_lost_calls_snapshot`.

**Still open.** A second independent test found that the old rows survive into the next `transaction` call, in the session's objects, under a `BEGIN` listener and after a savepoint: `packages/second_session_still_reads_old_snapshot`. No fix was tried for those.
