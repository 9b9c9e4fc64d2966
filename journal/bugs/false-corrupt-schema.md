# A sound schema was called corrupt, or changed

**Found by** outside readers of 0f4ad6b.

**How it showed.** On SQLite 3.55, a query beside a cursor that had outlived its transaction gave `SQLITE_CORRUPT` (`client/false_corrupt_schema`). On
3.44, an integrity check gave `SQLITE_SCHEMA` (`client/false_schema_error`).

**Cause.** We refused the reads that load the schema, and 3.55 can't drop half of a schema while a statement runs. And a blob that FTS5 opens as it is
connected was taken for the application's, so the cookie changed in the middle of a preparation.

**Fix.** The schema may be loaded from such a cache, and is loaded again later. Only a blob that writes is taken for the application's. An outage in
the middle of loading the schema beside a cursor can still leave 3.55 with half of one, as an I/O error on a local file does.

**Test.** `a_schema_is_never_called_corrupt_beside_a_cursor_that_has_outlived_its_transaction`, and `a_blob_that_only_reads_changes_no_cookie`.

**Cost.** After a failed read, a transaction that begins by reading a blob may be busy once.
