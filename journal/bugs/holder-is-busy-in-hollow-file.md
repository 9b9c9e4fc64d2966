# The one writer's new table is busy in a file that is mostly free pages

**Found by** an independent tester of the core. 0f4ad6b has it too.

**How it showed.** After 1.1 GB had been deleted, a migration under `writers=one` ran `BEGIN`, a query, an `INSERT` and `CREATE TABLE`, within 2 s of other writers. Its `COMMIT` was busy, though it had
the lock. Nothing is lost, and the retry succeeds. So does `BEGIN IMMEDIATE`.

**Cause.** It began in a padded file, and a new root stays behind the padding. That is refused once the free pages are 1 GiB more than the rest, which is [what bounds them](attached-schema-change-leaves-free-pages.md).

**Fix.** [New roots can move](../large-transactions.md), so none stays behind the padding. The tests are in `writers/trees.rs`.
