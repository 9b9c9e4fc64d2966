# After a jump out of a busy handler, the thread's other connections saved transactions in part

**Found by** reading why [that one connection](../abandoned-waits.md#a-connection-after-the-jump) stays broken.

**How it showed.** A wait for the lock was left by `longjmp`, as Ruby's `Timeout` does. The thread then opened another connection, as the manual advises. A transaction there met an outage,
caught the error and went on, and its later insert was saved alone. SQLite's own sleep also returned at once in that thread.

**Cause.** The extension tells the application's statements from its own by how many of SQLite's calls the thread is inside. The jump skipped the decrement, so every later statement passed for
ours, and no failed transaction stayed failed. A handler that switched to another fiber would have done the same for as long as it was away.

**Fix.** The count is zero while the handler runs, and is put back if that returns. Sleeps are skipped only until the thread's next use of a file.

**Test.** `transactions/jump_spoils_threads_other_connections`.

**Cost.** None that we know.

## Other callbacks

SQLite also calls the application for the few statements that the extension prepares and runs itself, and trials showed the same loss after a jump out of each callback that was tried.

| Left by a jump | In the extension's |
| --- | --- |
| An authorizer | pragma after `ATTACH`, as it is prepared |
| A progress handler | same pragma as it runs, or the probe for a trace callback |
| A rollback hook | `ROLLBACK` of a failed transaction |

**First fix.** The count was zero while we prepared a statement (d330d0ce). That covered only the authorizer. It can't be zero while the statement runs, since that is what marks it as ours.

**Not chosen.** Taking each hook away for our statements needs SQLite's private memory, and a rollback hook has to hear of our rollback. A stack address can't prove a count stale, since the next call may come from deeper down.

**Fix.** The count names the connection for which it holds (`calls.rs`), and is zero for every other. That replaces the first fix. A new connection clears a count that has its address:
when the old one was closed after the jump, the next did get the same address, and had the same loss.

**The connection that was left** keeps its count. After a jump out of the progress handler, its next failed transaction gave errors and saved nothing, with and without the fix.

**Not covered.** A connection that another thread opens at the closed one's address was [cured later](jump-spoils-connection-at-same-address.md). With `PAGEFOLD_SQLITE_INTERNALS` at `off` or `never`, a jump out of the probe has the thread's statements
taken for the probe until the next one. Trials of that saved nothing. No trial was made of a jump out of a commit hook, a log callback, a trace callback or a collation.
