# A template that was copied to a new listed file was ignored

**Found by** someone during the work on this release. The finder was not recorded.

**How it showed.** Under `pagefold run` with `/var/tenants/*.db`, a program made a tenant by copying a template, and opened an empty database with no error.

**Cause.** A new file was known only by a time of change since the extension was loaded. That misses a copy that keeps its time, one made before the process's first open, and a copy of another file's note.

**Fix.** When a program under `run` makes a listed file, the folder `FILE-wal` is put beside it, as `run` does at its start for a pattern with no `*`. The next open refuses a database, or another database's note, that has that folder.

**Test.** `a_template_that_a_program_copies_to_a_new_listed_file_is_not_ignored`.

**Cost.** A listed file that a program makes and never opens as a database keeps that empty folder.
