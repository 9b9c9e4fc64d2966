# After a jump out of a busy handler, the thread's other connections saved transactions in part

**Found by** reading why [that one connection](../abandoned-waits.md#a-connection-after-the-jump) stays broken.

**How it showed.** A wait for the lock was left by `longjmp`, as Ruby's `Timeout` does. The thread then opened another connection, as the manual advises. A transaction there met an outage,
caught the error and went on, and its later insert was saved alone. SQLite's own sleep also returned at once in that thread.

**Cause.** The extension tells the application's statements from its own by how many of SQLite's calls the thread is inside. The jump skipped the decrement, so every later statement passed for
ours, and no failed transaction stayed failed. A handler that switched to another fiber would have done the same for as long as it was away.

**Fix.** The count is zero while the handler runs, and is put back if that returns. Sleeps are skipped only until the thread's next use of a file.

**Test.** `transactions/jump_spoils_threads_other_connections`.

**Cost.** None that we know.

SQLite also calls an application's authorizer and hooks for the few statements that the extension runs itself. A jump out of one of those calls would still leave the count too high.
That was left, since SQLite does not survive it either: after a jump out of an authorizer, the connection points at a `Parse` in a frame that has gone.
