# A refused blob kept `ALTER TABLE` failing

**Found by** someone during the work on this release. The finder was not recorded.

**How it showed.** Beside other writers, an `ALTER TABLE` that checks its table is busy once. If the transaction began by reading a blob, and tried one more
before its rollback, as a trace callback may, the retries were interrupted and busy by turns for ever. Nothing was saved. On 0f4ad6b the first retry worked.

**Cause.** The refused read has the schema loaded again, and that fails the next transaction if a blob or a module takes its snapshot. It was the very one that had been
given the file's true length.

**Fix.** A transaction that fails for that passes the true length on to the next.

**Test.** `a_refused_blob_does_not_keep_a_change_of_schema_failing`.

**Cost.** It is the second retry that works.
