# A commit with an attached file failed once a working directory had been removed

**Found by** someone during the work on this release. The finder was not recorded.

**How it showed.** A program opened a database, moved to another folder, and the first was removed. Each commit with an attached local file then failed
with `SQLITE_CANTOPEN`. It came with the fix in [known-local-file-traps.md](known-local-file-traps.md).

**Cause.** The super-journal is named after the alias, which is fixed as the database is opened. It can't be kept elsewhere, since a program that recovers
the local file looks for it by that name.

**Fix.** The folder is made again, and synced (`alias::restore_folder`).

**Test.** `a_commit_of_two_files_outlasts_the_working_directory_of_their_opening`.

**Cost.** The empty folder stays. If the program may not make it, the commit is still refused before anything is saved.
