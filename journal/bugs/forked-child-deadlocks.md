# A forked child hung on a mutex of its parent

**Found by** outside readers of 0f4ad6b.

**How it showed.** About one child in sixty hung at its first write on an inherited connection, if other threads of the parent were using Pagefold
(`client/forked_child_deadlocks`).

**Cause.** Only some calls moved a connection to the child's own state. The trace callback came before them, and locked the parent's cache and
predictors.

**Fix.** Whatever serves a transaction follows the fork first (`Connection::active`), and calls that only ask for advice get none from a parent's
session. The extension's two global lists have no mutex.

**Test.** `a_forked_child_never_waits_for_its_parents_threads`.

**Cost.** A few more calls of `getpid` for each statement.
