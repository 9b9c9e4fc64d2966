# `migrate` guessed at other tools' folders

**Found by** outside readers of 5645dc8, and an independent test of migrations.

**How it showed.** It ran undo files, undoing halves, and Flyway's callbacks and baselines. It passed over subfolders, ran `1.1` before `1` and ten digits
before nine, and recorded files of which a comment had swallowed everything. An unbound `:price` wrote NULL, and a first step's `page_size` was ignored. All of
that succeeded. It also refused an undo that was kept in a block comment.

**Cause.** Whatever it did not recognise was a step, or was dropped in silence. Names were padded and sorted as text, and comments were found line by line.

**Fix.** The default is now to refuse. All steps must be of one series, each with its own number, which is compared by value. So an undo file under any word
clashes with its step, and a script with no number with all of them. A file is left out only if its name leaves no doubt. Comments are found as SQLite finds
them. One is taken for a mark if it is a heading or a directive with a word for undoing, or, in any words, if the file then drops what it has just made and not
used. Refusing every comment with such a word was turned down, since "round the prices down to whole cents" is common. An undoing half that only changes rows,
under a comment in another language, is still not seen.

**Test.** `a_file_that_may_not_be_a_step_or_not_all_of_one_is_refused_by_name`, `steps_go_by_the_value_of_their_numbers_unless_their_dates_disagree`,
`a_first_step_shapes_an_empty_database` and `sql_that_undoes_a_step_is_found_in_its_file`.

**Cost.** Some folders that ran rightly are refused until a file is renamed or a comment reworded. Two steps with one number stay steps if a database has had
both.
