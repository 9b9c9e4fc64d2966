# `dbshell` worked in memory when it could not open the database

**Found by** an independent test of the packages.

**How it showed.** In an outage it exited with 0, and its `.backup` replaced a good backup with an empty one.

**Cause.** SQLite's shell falls back to memory after a failed `.open`.

**Fix.** Under `.bail on`, a query follows the `.open` that is an error in memory.

**Test.** `djangos_commands_work_on_the_database_or_fail`.

**Cost.** A `.bail on` in `~/.sqliterc` no longer counts. Pass `-bail`.
