# An interrupted `COMMIT` hung, or failed the next query

**Found by** two independent tests, one of them a random load.

**How it showed.** In plain mode, one that lost beside a cursor took two minutes, whatever the busy timeout. And after one in a transaction that had written FTS5, the next query got an I/O error.

**Cause.** Beside a cursor the interruption lasts, so our own pragmas were sent again and again, and each started the busy handler's count afresh. In the second case, `BEGIN IMMEDIATE` opens the file in autocommit mode, and was noted as a lone write that FTS5's then joined.

**Fix.** A lost commit whose pragmas are interrupted ends at once with `SQLITE_INTERRUPT`. A `BEGIN` is no lone write.

**Test.** `endings::an_interrupted_commit_…` (two).

**Cost.** None.
