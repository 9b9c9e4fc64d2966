# A padded file was measured and checked

**Found by** outside readers of 0f4ad6b.

**How it showed.** Beside other writers, a `page_count` or `freelist_count` that had been prepared earlier gave a wrong number
(`programs/page_counts_are_wrong`), and such an `integrity_check` called a sound file damaged (`client/prepared_check_says_corrupt`).
`max_page_count=200` gave `SQLITE_FULL` on a file of two pages. Under `pagefold run`, a job that only read after a plain `BEGIN` could never back the file up,
check it or measure it (`programs/read_only_job_always_fails`).

**Cause.** A writer among others is shown a padded file. The one guard acted as a pragma was prepared, and a file hears nothing as it runs. And
under `writers=one`, every plain `BEGIN` was padded, in case it should write.

**Fix.** What can't be refused later is decided before the snapshot. A transaction is shown the true file if its connection has such a pragma ready to
run, or a limit on pages that the padding could reach. Under `writers=one` it is too if its process has never written, or if one that began with the same statement has only read, and has needed
the true file.

**Test.** `pragmas_that_were_prepared_earlier_measure_and_check_the_true_file`, `padding_does_not_count_toward_a_limit_on_pages` and
`a_job_that_only_reads_is_shown_the_true_file_among_writers`.

**Cost.** Such a connection goes by pages and its snapshot can't move, so it conflicts more. SQLite keeps `freelist_count` ready after it has run, so
that lasts while a driver caches the statement. Under `writers=one`, a process's first write is busy more often if it follows a plain `BEGIN` and a read, but
never where a local file in WAL mode would not be. Not measured.
