# Forked children drew the same random numbers

**Found by** the developers, as they tried another fix under load.

**How it showed.** A process wrote to a database and forked its workers. Each opened its own connection, and `random()` and `randomblob()` gave all of them the same values.
Keys that were made so collided, and secrets would have been shared. On a local file they differ.

**Cause.** SQLite seeds its generator once. It is the unix VFS that has it seeded again, when a new process first opens a file. Ours did not.

**Fix.** Ours now does the same. As on a local file, a child that only uses an inherited connection has its parent's numbers until it first opens a journal.

**Test.** `forked_children_do_not_draw_the_same_random_numbers`.

**Cost.** A `getpid` for each file that is opened.
