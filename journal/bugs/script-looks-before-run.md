# A script that looked for its file before it called `run` set the database up again

**Found by** a review of the known issues.

**How it showed.** On a new machine, `test -e bob.db || pagefold run … sqlite3 bob.db 'DELETE FROM t'` emptied a tenant's table.

**Cause.** Nothing of ours hears a look outside `run`.

**Fix.** If a file is missing and its database has data, `run` reads the shell script that has started it. It refuses to go on if that tests for the file's name, or tests
for a variable and passes the file as an argument.

**Test.** `a_shell_script_that_looks_before_it_calls_run_needs_a_note`.

**Cost.** Such a script needs `pagefold link` on a new machine, even if its variable is another file.

This narrows the bug and does not close it. A look by `ls`, or by a launcher in another language, leaves `run` with the very command and folder of a user who means
that `DELETE`. Only refusing every database with no note would catch it, and that would stop each ordinary program on a new machine. The script of the known issue now looks by `ls`.
