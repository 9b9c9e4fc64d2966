# A script's attachments reached past its transaction

**Found by** outside readers of 5645dc8, and an independent test of migrations.

**How it showed.** `migrate --dry-run` committed to an attached file. `ATTACH 'a'||'b'` created a database. `DETACH` failed with "database is locked".

**Cause.** A rehearsal forks only the database. The authorizer is given no name for an expression, and let that pass. SQLite detaches no file that a transaction
has used.

**Fix.** A rehearsal fails at a statement that would make or change an attached file. An expression is refused. `DETACH` waits for the end, and the file may not
be used meanwhile.

**Test.** `a_step_can_attach_and_detach_a_file_which_a_rehearsal_leaves_alone`.

**Cost.** A step that writes to a file can't be rehearsed, and a detached file's alias can't be used again in that step.
