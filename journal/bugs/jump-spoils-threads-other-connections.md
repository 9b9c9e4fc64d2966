# After a jump out of a busy handler, the thread's other connections saved transactions in part

**Found by** reading why [that one connection](../abandoned-waits.md#a-connection-after-the-jump) stays broken.

**How it showed.** A wait for the lock was left by `longjmp`, as Ruby's `Timeout` does. The thread then opened another connection, as the manual advises. A transaction there met an outage,
caught the error and went on, and its later insert was saved alone. SQLite's own sleep also returned at once in that thread.

**Cause.** The extension tells the application's statements from its own by how many of SQLite's calls the thread is inside. The jump skipped the decrement, so every later statement passed for
ours, and no failed transaction stayed failed. A handler that switched to another fiber would have done the same for as long as it was away.

**Fix.** The count is zero while the handler runs, and is put back if that returns. Sleeps are skipped only until the thread's next use of a file.

**Test.** `transactions/jump_spoils_threads_other_connections`.

**Cost.** None that we know.

SQLite also calls an application's authorizer for the few statements that the extension prepares itself. That was first left, since SQLite's own connection does not survive such a jump.
But the thread's other connections do, and a trial showed the same loss on them. So the count is zero during those preparations too, if the connection may have an authorizer of the application's.

A hook that SQLite calls while such a statement *runs*, as a progress handler or a rollback hook, is not covered. No trial was made of a jump out of those.
