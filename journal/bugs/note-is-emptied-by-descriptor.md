# Under `run` a note could be emptied

**Found by** an independent test of SQL and the drivers.

**How it showed.** `truncate -s 0 app.db`, and Node's `truncateSync` and `copyFileSync`, succeeded, and the program went on with its old data.

**Cause.** They open the file and then call `ftruncate`, which the library did not replace.

**Fix.** It refuses that too.

**Test.** `a_note_cannot_be_emptied_through_a_descriptor`.

**Cost.** An `fstat` for each `ftruncate`.

Refusing every open for writing would also stop `touch app.db` and an open for appending, by which programs make sure that their file exists. A program that writes
over a note in place still can, and the next open then fails.
