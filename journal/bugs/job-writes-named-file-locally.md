# A job outside `run` wrote a local file in the place of one that was named in full

**Found by** a review of the journal, and reproduced by an independent test.

**How it showed.** Until the service first opened its new database, a cron job could make `app.db`, write to it and exit with 0.

**Cause.** A new database gets no note as `run` starts, since a note tells the program that it is set up.

**Fix.** `run` leaves a link to nowhere in `app.db-journal`. SQLite can't open that, so every write fails, and so does a change to WAL. The note removes it.

**Test.** `a_program_outside_run_cannot_write_a_named_file_whose_database_is_still_new`.

**Cost.** One more entry in the folder until the first open.

A folder `app.db-wal`, as an earlier release left, would also stop a job with no journal on disk. But it fails a program's own `rm -f app.db*`.
That job, and any file that a `*` matches, are still open: none of our code runs there.
