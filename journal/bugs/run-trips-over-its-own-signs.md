# What `pagefold run` needs and leaves got in the way

**Found by** someone during the work on this release. The finder was not recorded.

**How it showed.** In three ways, none of them in a release.

- After a `run` that opened nothing, a database that was put in the listed place could be neither imported nor opened.
- A program that opens every file in a folder made a database of each `FILE.noted`, and more at each start.
- `run` failed in a working directory that had been removed, though its patterns were whole paths.

**Cause.** `import` took the folder `FILE-wal` for a log. A sign was matched like any file. The home was always asked for.

**Fix.** A folder is no part of a database, and `--retire` removes an empty one. A sign beside its note is refused. Only a pattern with no folder needs the home.

**Test.** `a_file_can_be_imported_though_a_program_was_run_before_it_was_there`, `the_sign_beside_a_note_never_becomes_a_database` and `whole_paths_need_no_working_directory`.

**Cost.** None.
