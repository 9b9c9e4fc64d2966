# A script inside a Node transaction ruled out a repeat

**Found by** an independent tester of the clients.

**How it showed.** A transaction in `retry` ran `db.exec("UPDATE …; INSERT …")` and lost a conflict. The request got a busy error, though nothing was saved.

**Cause.** Every text of several statements counted as saved, since it might hold a commit.

**Fix.** One inside an open transaction counts only if a statement or a line of it begins with `COMMIT`, `END`, `RELEASE` or `ROLLBACK`. Where that is no statement, as with the `END` of a `CASE`, the request is still not repeated.

**Test.** In `tests/tests/clients/package.js`: "a script inside a transaction is repeated with it, unless it may have committed".

**Cost.** None.
