# Safeguards were off under a VFS shim, and in a build that locks exclusively

**Found by** outside readers of 0f4ad6b.

**How it showed.** Under a shim, inserts after a lost `COMMIT` were never saved (`client/shim_disables_safeguards`). With
`SQLITE_DEFAULT_LOCKING_MODE=1` a connection read its first version for ever (`client/exclusive_build_reads_past`).

**Cause.** SQLite shows only the shim's file, so we found none of ours on the connection. The locking mode was refused only as a pragma.

**Fix.** A file that is none of its connection's gives no snapshot. Such a build is refused as the extension loads, by its compile options. One that
also has `SQLITE_OMIT_COMPILEOPTION_DIAGS` does not tell.

**Test.** `a_database_under_a_shim_is_refused` and `a_build_that_locks_exclusively_by_default_is_refused`.

**Cost.** Neither can be used any more.
