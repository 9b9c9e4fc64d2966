# `diff` said that nothing differed, and `blame` that a row had never existed

**Found by** outside readers of 0f4ad6b.

**How it showed.** A trigger's `rootpage` was set to a leaf, whose changes then vanished from `diff` (`security/writer_hides_change_from_diff`). Under
a replaced `NOCASE`, or `DESC` in schema format 1, most updates were missed (`backups/diff_misses_rows_in_another_order`).

**Cause.** The way up from a changed page stopped at anything that the schema called a root, and a page that no search found was taken for an index's.

**Fix.** Only tables and indexes have roots, and a root is searched for like any page. A page that no search finds is looked for from the tables'
roots down. If a page has two owners, or none, everything is compared. `blame` ignores `DESC` where SQLite does, and believes that a row is absent
under `NOCASE` or `RTRIM` only once it has seen the key in that order. It otherwise says that it can't look rows up. Two owners are noticed among the
pages that are read: only `integrity_check` shows that a file has none anywhere.

**Test.** `no_row_of_the_schema_hides_a_change_by_naming_its_leaf` and `a_key_in_another_order_hides_no_change`.

**Cost.** `diff` makes a search of each table for each root that it reaches, and may read the interior of `WITHOUT ROWID` tables when an index of
another order has changed. `blame` reads a `NOCASE` key whole, twice for each time that the row was absent. Not measured.
