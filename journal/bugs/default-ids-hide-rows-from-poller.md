# The default ids hid rows from a reader that polls by rowid

**Found by** outside readers of 0f4ad6b, in their check of the promises.

**How it showed.** `promises/default_ids_hide_rows_from_poller`: with no setting changed, `rowid > ?` missed about a third of the rows of a table with
a text key. And an upgrade from version 3 made `ids loose` cover every table, where it had covered only those with `AUTOINCREMENT`.

**Cause.** Every new or imported database was given `ids declared`, which nobody had chosen. The stored word `loose` changed its meaning.

**Fix.** Nothing is stored for a new database, so it has `exact`, which is `pagefold bench`'s default too. Existing databases keep what they have, since
a `declared` that was given can't be told from one that was chosen. `set ids loose` now also stores that it means every table. Without that, the owner
answers a request for loose ids in a table without `AUTOINCREMENT` with exact ones, and logs a warning as it opens the database.

**Test.** `by_default_a_reader_that_polls_by_rowid_misses_no_row`, `an_imported_database_has_exact_ids` and
`loose_ids_of_version_3_cover_only_autoincrement_until_they_are_set_again`. Tests that relied on the old default now set `declared`, or expect `exact`.

**Cost.** A changed default: inserts into a table with a hidden rowid commit in line. `tpcc-rowids` makes under two fifths of its rate and aborts 4 to 11%, and `files` makes an eighth
([benchmarks](../benchmark-runs.md#what-the-fixes-since-0f4ad6b-cost)).
With 200 writers on a busy machine, `hot` went wholly as rows, and aborted 0.4% with random keys, 1.3% with serial ones and 0.4% with `AUTOINCREMENT`.
An operator of 0f4ad6b must look for databases that got `declared` unasked, and must set `ids loose` again where it should cover every table. Until then those
tables take inserts from one transaction at a time. [The changelog](../../CHANGELOG.md#from-version-2-or-3) says how. The manifest's settings have one more word, which earlier releases pass over.
