# `diff` has to guess whether a column was renamed (narrowed)

**Found by** independent testers of the operator's tools, on bcdbedd and 5ee31e3.

**How it showed.** If one column was renamed and another added, every row was listed as updated. If the last column was dropped and exactly one added,
the dropped values were given as the new column's past, and no row was listed where they equalled its default. The schema's diff was right in both.

**Cause.** A new name in the same place counted as a renaming if both versions had as many columns.

**Tried first.** 5ee31e3 also counted it if there are more. That cured the first form and spread the second, which is worse, so it was undone
(`a_dropped_column_is_not_taken_for_one_of_two_that_were_added`). Never to guess would list every row after each plain renaming.

**Fix.** Two versions can't tell, but the history nearly always can (`inspect/src/diff/renaming.rs`). Each new name is followed back to the commit that brought it.
It is a renaming if the default is the same, every value is still there after that commit, and one of them is neither NULL nor the default.
In any doubt, as when a version between the two can't be read, the columns show as dropped and added, which hides nothing.

An independent tester broke the first form of this fix (6f8823b7). It took equal NULLs for proof. And it let values change if the schema's cookie rose by just one,
but `pagefold restore` and the backup API raise it by one too. The cookie is no longer used.

**Test.** `a_dropped_column_is_not_given_as_the_past_of_an_added_one`, `a_restore_is_not_taken_for_a_renaming` and `a_renamed_column_changes_no_row`. The last had two cases that rename and write the column in one commit.
A restore can make the same commit, so `a_commit_that_renames_a_column_and_writes_to_it_shows_all_values_of_both_names` now requires a drop and an addition there.

**Cost.** For each table that has both lost and gained a name, `diff` reads every schema between the two versions: 0.2 s for 1,000 small ones. Other commits cost nothing.
It also compares the table across the commit that brought the name, and reads it up to the column's first value. Some true renamings that used to be guessed now show as a drop and an addition.

**Still open.** Those are the renamings of a column that holds no value, and the commits that also change or delete a value of it, change its default or drop a column (`backups/diff_misses_renaming`, rank 3).
Columns of the same name are always matched, so a renaming is missed too if another column then takes the old name.

**Also open.** In a row from before `ADD paid TEXT DEFAULT false`, `diff` and `blame` show `'0'`, and Debian's SQLite reads `0`. The row stores no value, and SQLite 3.51 reads `'0'` from the same file.
Likewise 3.40 reads `1` and 3.51 reads `1.0` for `DEFAULT 1.0` in a column with no type. No answer is right for both, and a database does not record which release writes it.
The script is `backups/default_depends_on_sqlite`.
