# A busy write after an integrity check could not be tried again

**Found by** an independent test of the extension, on SQLite 3.44.

**How it showed.** After `BEGIN; PRAGMA integrity_check` on a database with a full-text index, an `UPDATE` was busy for the lock. Once that was free, the same `UPDATE` gave `SQLITE_READONLY`.

**Cause.** The check has opened the file for writing, so the lock is asked for as the write starts, and not at `xLock`. A refusal there failed the whole transaction.

**Fix.** Only that statement fails, and the next write asks again. That takes full mode. In plain mode the transaction still fails, as the manual says of any write that is busy halfway.

**Test.** `transactions/write_after_check_is_called_read_only`, which fails without the fix.

**Cost.** None.
