# A log among databases could not be rotated

**Found by** someone during the work on this release. The finder was not recorded.

**How it showed.** Under `/var/tenants/*=tenants/*`, a program could not remove, rename or empty a log in that folder (`programs/log_among_databases_is_not_rotated`). That had worked on 0f4ad6b.

**Cause.** The pattern lists every name, and [a listed file can't be removed](replaced-file-keeps-old-data.md).

**Fix.** Under a pattern that ends in `*`, a file is left to the program if its first bytes show that it is neither a database nor a note. A note that is written by hand can be any
one line, so one line counts only in a file that a program under `run` has made, which its `FILE-wal` folder shows. Such a file may be moved to a free name, or over another of its kind.
To open and close a file would end the process's `fcntl` lock on it, so a locked one is read by the program's own descriptor. If that is only for writing, the file is taken for a log.

**Still open:** a file that is empty or missing may stand for a database that has only been opened on other machines, and so may one line that was written outside `run`. Only the server knows,
and `unlink` can't ask it, since it is called in signal handlers and after `fork`. So those are still refused, with the pattern to write.
That is shown by `programs/empty_file_among_databases_is_not_removed`, which is expected to fail.

**Test.** `a_log_can_be_rotated_among_databases_that_still_cannot_be_removed` and `a_program_keeps_its_lock_on_a_log_that_it_empties_renames_or_removes`.

**Cost.** Such a file is read as it is removed, renamed or emptied, and the process's descriptors are looked through in `/proc`. Speed was not measured.
