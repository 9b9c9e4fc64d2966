# `diff` has to guess whether a column was renamed (narrowed)

**Found by** independent testers of the operator's tools, on bcdbedd and 5ee31e3.

**How it showed.** If one column was renamed and another added, every row was listed as updated. If the last column was dropped and exactly one added,
the dropped values were given as the new column's past, and no row was listed where they equalled its default. The schema's diff was right in both.

**Cause.** A new name in the same place counted as a renaming if both versions had as many columns.

**Tried first.** 5ee31e3 also counted it if there are more. That cured the first form and spread the second, which is worse, so it was undone
(`a_dropped_column_is_not_taken_for_one_of_two_that_were_added`). Never to guess would list every row after each plain renaming.

**Fix.** Two versions can't tell, but the history nearly always can (`inspect/src/diff/renaming.rs`). Each new name is followed back to the commit that brought it.
It is a renaming if the default is the same, no row lost its stored value there, and either no value of it changed, in a table that has rows, or the schema's cookie rose by just one.
A drop and an addition raise it by two. In any doubt, as when a version between the two can't be read, the columns show as dropped and added, which hides nothing.

**Test.** `a_dropped_column_is_not_given_as_the_past_of_an_added_one` and `a_renamed_column_changes_no_row`.

**Cost.** For each table that has both lost and gained a name, `diff` reads every schema between the two versions: 0.2 s for 1,000 small ones. Other commits cost nothing.
It also compares the table across the commit that brought the name. Some true renamings that used to be guessed now show as a drop and an addition: see the first point below.

**Still open.**

- One commit that renames a column, writes to it and changes more of the schema can leave the same rows and cookie as one that drops, adds and fills. It shows as the latter
  (`backups/diff_misses_renaming`, rank 3). So does one that changes more of the schema and also changes the default, drops a column, or begins or ends with the table empty.
- The backup API replaces the whole schema and raises the cookie by one, as does a program that sets `schema_version` so. That looks like a renaming and an update (`backups/diff_invents_renaming`, rank 2).
  Not to trust the cookie would list every row after an ordinary transaction that renames a column and updates a few of its values.

**Also open.** In a row from before `ADD paid TEXT DEFAULT false`, `diff` and `blame` show `'0'`, and Debian's SQLite reads `0`. The row stores no value, and SQLite 3.51 reads `'0'` from the same file.
Likewise 3.40 reads `1` and 3.51 reads `1.0` for `DEFAULT 1.0` in a column with no type. No answer is right for both, and a database does not record which release writes it.
The script is `backups/default_depends_on_sqlite`.
