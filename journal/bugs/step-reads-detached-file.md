# A step read a file that it had detached

**Found by** an independent test of the tenant tools.

**How it showed.** After `DETACH`, `INSERT … SELECT * FROM t` and `count(*)` read the detached file in place of the next one.

**Cause.** SQLite can't let go of a used file inside a transaction, so `DETACH` is put off. The guard was the authorizer, which is not told of those reads.

**Fix.** After such a `DETACH`, each statement's program is listed, and it is refused if that opens the file. A used name still can't be attached again: SQLite has no way to rename one.

**Test.** `tests/scenarios/tenants/step_reads_detached_file.py`, which failed before.

**Cost.** Those statements are prepared twice.
