# The one writer's new table is busy in a file that is mostly free pages

**Found by** an independent tester of the core. 0f4ad6b has it too.

**How it showed.** After 1.1 GB had been deleted, a migration under `writers=one` ran `BEGIN`, a query, an `INSERT` and `CREATE TABLE`, within 2 s of other writers. Its `COMMIT` was busy, though it had
the lock. Nothing is lost, and the retry succeeds. So does `BEGIN IMMEDIATE`.

**Cause.** It began in a padded file, and a new root stays behind the padding. That is refused once the free pages are 1 GiB more than the rest, which is [what bounds them](attached-schema-change-leaves-free-pages.md).

**Fix.** None. Letting such a commit through was tried, and cured the error. But a job that made and dropped a table in this way 50 times then took the file from 1.3 GiB to 14.6 GiB,
where it now stays at 1.3, and nothing would end that growth. Showing such a file unpadded was not tried: a first write would be busy whenever another writer had lengthened it.

**Test.** `client/holder_is_busy_in_hollow_file`, which is expected to fail.
