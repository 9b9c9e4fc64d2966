# A script that looked for its file before it called `run` set the database up again

**Found by** a review of the known issues.

**How it showed.** On a new machine, `test -e bob.db || pagefold run … sqlite3 bob.db 'DELETE FROM t'` emptied a tenant's table.

**Cause.** Nothing of ours hears a look outside `run`.

**Still open.** `programs/unseen_look_takes_database_for_new` shows it.

**A failed attempt.** `run` read the shell script that had started it, and refused to go on if that tested for a missing file whose database had data. An independent test
found that it refused harmless scripts, such as one with `[ -f "$ENV_FILE" ]`, and missed `exec`, `bash -c` and `timeout`. It was taken out, with its test.

A look outside leaves `run` with the very command and folder of a user who means that `DELETE`. Only refusing every database with no note would catch it, and that would stop
each ordinary program on a new machine.
