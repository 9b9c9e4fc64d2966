# A frozen waiter woke to a lock that it had already lost

**How it showed.** In [the check of the promises](../promise-check.md), a process was frozen for 4 s inside `BEGIN EXCLUSIVE`, which then succeeded
beside the true holder. Its `COMMIT` was busy. 0f4ad6b does the same.

**Cause.** The extension takes a grant however long it has lain in the socket.

**Fix.** Still open, and nothing has been tried. The extension could have the owner confirm a grant that it reads after a freeze. A process that is
frozen just after `BEGIN` has returned can't be helped.

**Test.** `server/grant_lapses_in_freeze` in `tests/known-bugs`, which is expected to fail.

**Cost.** None yet.
