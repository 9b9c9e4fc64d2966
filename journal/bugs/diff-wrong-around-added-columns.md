# `diff` showed every row as updated when one column was renamed and another added

**Found by** an independent tester of the operator's tools, on bcdbedd.

**How it showed.** As the title says, though no row had changed.

**Cause.** A new name in the same place counted as a renaming only if both versions had as many columns.

**Fix.** It also does if there are more.

**Test.** `renaming_one_column_and_adding_another_changes_no_row`.

**Cost.** None.

**Still open.** In a row from before `ADD paid TEXT DEFAULT false`, `diff` and `blame` show `'0'`, and Debian's SQLite reads `0`. The row stores no value, and SQLite 3.51 reads `'0'` from the same file.
Likewise 3.40 reads `1` and 3.51 reads `1.0` for `DEFAULT 1.0` in a column with no type. No answer is right for both, and a database does not record which release writes it.
The script is `backups/default_depends_on_sqlite`.
