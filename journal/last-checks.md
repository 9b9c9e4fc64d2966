# The last checks of the promises

## The `SQLITE_SCHEMA` is SQLite's own

On aebd363, `ALTER TABLE copy DROP grp` once gave "no such table: copy" with the code `SQLITE_SCHEMA`. The table was indeed missing. Another client had dropped an index 18 ms before, and made one during the attempt.

If a table is missing, SQLite looks whether its schema is stale, and if so loads it and prepares once more. If the schema has changed again by its second look, it gives up with the message of the first error and
the code `SQLITE_SCHEMA` (`sqlite3LockAndPrepare`). The loading and the look are two transactions, even after a plain `BEGIN`. Without Pagefold, on a local file in WAL mode:

| trial | result |
| --- | --- |
| `DROP INDEX` on a second connection, and then `CREATE INDEX` there from a progress handler, as the first loads its schema | the same code and words on 3.40.1, 3.44.0, 3.51.3 and 3.55.0 |
| the same without the second change | `SQLITE_ERROR` on all four |
| one process repeats the statement for 3 s, while another makes and drops an index | 506 of 394,163 tries, on 3.40.1 |

So the product is unchanged. The checker allows that code nowhere, and can fail so again.

## Switches that are off by default

`idle-lock`, `--exact`, a fixed `--relays` and the commands' flags that waive a safeguard had no reason beside them, and now have. Five switches had no entry here. None was chosen by measuring:

| switch | why it is off |
| --- | --- |
| a cluster's `secret` | Only the operator can give every machine the same one. |
| `sql --no-transaction` | A failure would leave the file half applied. |
| `token --no-create` | SQLite's programs expect an open to create a database. |
| `PAGEFOLD_STOP_WITH_PARENT` | A real server must outlive whoever started it. |
| the feature `rusqlite` | The extension does not need that crate. |
