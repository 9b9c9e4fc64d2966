# `diff` has to guess whether a column was renamed (partly open)

**Found by** independent testers of the operator's tools, on bcdbedd and 5ee31e3.

**How it showed.** If one column was renamed and another added, every row was listed as updated. If the last column was dropped and exactly one added,
the dropped values were given as the new column's past, and no row was listed where they equalled its default. The schema's diff was right in both.

**Cause.** A new name in the same place counted as a renaming if both versions had as many columns.

**Tried first.** 5ee31e3 also counted it if there are more. That cured the first form and spread the second, which is worse, so it was undone
(`a_dropped_column_is_not_taken_for_one_of_two_that_were_added`). Never to guess would list every row after each plain renaming.

**Tried next.** Both of these replaced the guess, and independent testers broke both.

- 6f8823b7 followed each new name back to the commit that brought it. It took equal NULLs for proof of a renaming. And it let values change if the schema's cookie rose by just one,
  but `pagefold restore` and the backup API raise it by one too.
- 6d0806ec showed a renaming only if the values proved it, and else a drop and an addition. Of 1,701 random migrations, 108 got better than on be8351f and 170 worse.
  A commit that renamed a column and updated one value listed every row. And a changed row was hidden if a column that held only its default was renamed, and later got another default.

**Fix.** The old guess stands, and only proof overrules it (`inspect/src/diff/renaming.rs`). The table is followed through the schemas between the two versions. Each commit that changes its names must either
only drop columns, or only rename and add them. A renamed column must keep its default and every value, of which one is neither NULL nor the default. An added one must hold only its default.
No name may go and come back. In any doubt, as when a version between the two can't be read, the answer is that of be8351f.
Of 2,503 random migrations with restores, 163 now get better than on be8351f, and none worse.

**Test.** `a_dropped_column_is_not_given_as_the_past_of_an_added_one` and `a_renamed_column_changes_no_row`, which has its strict cases back. Two more fail with 6d0806ec:
`a_renamed_column_that_held_only_its_default_shows_just_the_row_that_changed` and `a_renamed_column_that_is_restored_changes_no_row`.
The cases that drop and add in one commit passed only with the two failed attempts, and are now in `backups/diff_invents_renaming`.

**Cost.** For each table that has both lost and gained a name, `diff` reads every schema between the two versions: 0.2 s for 1,000 small ones. Other commits cost nothing.
It also compares the table across each commit that brought a name, and reads it up to a renamed column's first value.

**Still open.** The guess is wrong as before where there is no proof. One commit that drops and adds a column, as a restore, a rebuild or the backup API can, looks like one that renames and updates it.
A commit that adds and fills a column looks like a restore of one that was renamed and dropped (`backups/diff_invents_renaming`, rank 2).
A renaming with no proof is missed if the number of columns has changed too (`backups/diff_misses_renaming`, rank 3). Columns of the same name are always matched, so it is also missed if another column then takes the old name.

**Also open.** In a row from before `ADD paid TEXT DEFAULT false`, `diff` and `blame` show `'0'`, and Debian's SQLite reads `0`. The row stores no value, and SQLite 3.51 reads `'0'` from the same file.
Likewise 3.40 reads `1` and 3.51 reads `1.0` for `DEFAULT 1.0` in a column with no type. No answer is right for both, and a database does not record which release writes it.
The script is `backups/default_depends_on_sqlite`.
