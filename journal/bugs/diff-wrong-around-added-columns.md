# `diff` has to guess whether a column was renamed (open)

**Found by** independent testers of the operator's tools, on bcdbedd and 5ee31e3.

**How it shows.** If one column is renamed and another added, every row is listed as updated (`backups/diff_misses_renaming`). If the last column is dropped and exactly one added,
the dropped values are given as the new column's past, and no row is listed where they equal its default (`backups/diff_invents_renaming`). The schema's diff is right in both.

**Cause.** A new name in the same place counts as a renaming if both versions have as many columns.

**Tried.** 5ee31e3 also counted it if there are more. That cured the first form and spread the second, which is worse, so it was undone
(`a_dropped_column_is_not_taken_for_one_of_two_that_were_added`). Comparing types and defaults would only be a better guess: a renaming, and a drop with an addition, can leave the same schema and rows.
Never to guess would list every row after each plain renaming.

**Also open.** In a row from before `ADD paid TEXT DEFAULT false`, `diff` and `blame` show `'0'`, and Debian's SQLite reads `0`. The row stores no value, and SQLite 3.51 reads `'0'` from the same file.
Likewise 3.40 reads `1` and 3.51 reads `1.0` for `DEFAULT 1.0` in a column with no type. No answer is right for both, and a database does not record which release writes it.
The script is `backups/default_depends_on_sqlite`.
