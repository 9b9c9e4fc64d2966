# Version 3's `recover` took an abandoned history

**Found by** outside readers of 0f4ad6b.

**How it showed.** `backups/old_recover_takes_wrong_history`.

**Cause.** That command knows of one history for each database, and the servers did what it asked.

**Fix.** They refuse its `Fence`, `Reserve` and `Adopt`.

**Test.** `the_command_of_version_3_recovers_nothing`.

**Cost.** A recovery needs a command of version 4 or later.
