# After a `DETACH`, a pragma read the detached file's table

**Found by** an independent test of `sql` and `migrate`.

**How it showed.** `pragma_table_info('t')` gave that table's columns, if the database had an index or a trigger named `t`.

**Cause.** Any object of that name counted as what the pragma would find first.

**Fix.** Only an index counts for `index_info` and `index_xinfo`, and only a table or a view for the others.

**Test.** `tenants/namesake_lets_pragma_read_detached_file`, which failed before.

**Cost.** After a `DETACH`, `index_info` of a table without rowids must name its schema.
