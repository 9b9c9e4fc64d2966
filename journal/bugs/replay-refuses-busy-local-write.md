# The replay of rows took a busy write to a temporary table for a bug, and then hung

**Found by** a full run of the tests, at a load of 200.

**How it showed.** In round 507 an actor panicked with "a local write has failed with Some(5)", and the test hung until it was ended. The server stayed healthy.

**Cause.** Both were the test's.

- [The statement that meets a loss is busy](conflict-is-called-interrupted.md), and so is one after statements that went unheard. That holds for a write to a temporary table too, as it did in 0.2.0.
  The test still allowed such a write only `SQLITE_INTERRUPT` or `SQLITE_READONLY`. It rarely makes one at that point, and a round's course depends on timing: round 507 had from 196 to 230 commits on a crowded core.
- rusqlite 0.44 keeps a hook as client data, which `sqlite3_close` frees before it rolls back. The panic left a transaction open, so the freed rollback hook ran, and locked a mutex in freed memory.
  An injected panic crashed once there, and hung once.

The first guesses were the new rules on [failures that are heard](../failures-that-are-heard.md), and a server that had died. The server's log ruled out the second.

**Fix.** The write may be busy after a `ROLLBACK TO`, after an error that can hide a failure, or for a trace callback that went unnoticed. The transaction must then still be open, and the same write must fail again.
A session removes its rollback hook before it closes, and the complaint now gives the reason and the steps.

**Test.** The replay itself. With a local write after every savepoint statement and interrupted query, five were busy within 35 s: four after a `ROLLBACK TO`, and one for a trace callback. The injected panic now fails the test at once.
With frequent trace callbacks too, a second gap showed: an interrupted write can leave the empty transaction that stands in for a lost one, and the test demanded that none be open. That is now
allowed on the same terms. In the last such run 61 writes were busy and 35 interrupted, and each failed again. The very course of the full run was not seen again in about 100 runs of that round.

**Cost.** None.
