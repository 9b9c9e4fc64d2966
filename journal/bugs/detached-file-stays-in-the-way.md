# A pragma read a detached file, and its name could not be used again

**Found by** an independent test of the tenant tools.

**How it showed.** `pragma_table_info('sales')` gave the columns of a file that the step had detached. A second `ATTACH … AS seed` failed.

**Cause.** SQLite keeps a file that a transaction has used, so `sql` and `migrate` put each `DETACH` off.

**Fix.** After that, a pragma without a schema is refused unless it finds its name in `main` or `temp`. The next file under a detached name gets another throughout the script.
A file with unsaved changes can't be attached again, since that would read its old rows.

**Test.** `step_reads_columns_of_detached_file`, `detached_name_cannot_be_used_again` and `a_name_is_attached_again_unless_its_file_has_unsaved_changes`.

**Cost.** A name that the script also gives to a table or a column is still refused. Detached files count towards SQLite's ten.
