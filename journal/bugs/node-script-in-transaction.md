# A script inside a Node transaction ruled out a repeat

**Found by** an independent tester of the clients.

**How it showed.** A transaction in `retry` ran `db.exec("UPDATE …; INSERT …")` and lost a conflict. The request got a busy error, though nothing was saved.

**Cause.** Every text of several statements counts as saved, since it might hold a commit.

**Still open** (`programs/script_in_transaction_is_not_repeated`). a53cf1a6 counted a script inside an open transaction only if it might end that, and was undone.
An independent tester of the fix had a queue's script join another request's transaction. The request that had queued it was then repeated, and one order was charged 11 times or more. That is worse than a busy error.

A busy `COMMIT` at the end of a script also leaves its transaction open, if the program never rolls back (`programs/script_commit_leaves_transaction_open`, from the same tester).
A lock for a script that holds the whole transaction was [tried and undone](node-final-attempt-takes-no-lock.md). The driver does not say which statement of a script was busy, and only a busy `COMMIT` shows that the transaction has lost.

**Test.** In `tests/tests/clients/package.js`, "a request is not repeated once a queue's script for it has joined another's transaction" guards against what was undone.
