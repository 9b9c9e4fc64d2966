# `node:sqlite` lacked two cures that better-sqlite3 had

**Found by** an independent tester of programs.

**How it showed.** Its `backup()` never ended beside its own connection's writes (`programs/node_sqlite_backup_never_ends`), and its transactions were busy after 2 s in line, not 30 (`programs/node_sqlite_waits_only_two_seconds`).

**Cause.** Both cures were wrappers of better-sqlite3's methods.

**Fix.** Its backup copies all pages in one step, since that driver can't lengthen its steps. A connection with no busy timeout gets 30 s wherever transactions take the lock.

**Test.** `node/built_in.js`.

**Cost.** `rate` has no effect, and the connection's other calls wait for the copy.
