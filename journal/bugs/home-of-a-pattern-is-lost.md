# A pattern with no folder missed the next release, and a child took a copy for the database

**Found by** someone during the work on this release. The finder was not recorded.

**How it showed.** After `cd /srv/current; pagefold run --files app.db=shop -- …`, a deployment moved the link `current` on, and the server started new workers there, as gunicorn does at `SIGHUP`.
They were refused `app.db`, or wrote it locally with no error if the release had brought such a file. That had worked on 0f4ad6b.
And a child that was given only `PAGEFOLD_URL` and `PAGEFOLD_FILES`, in `backups/`, emptied the live database when it meant the copy.
A `run` within another, with other patterns in `PAGEFOLD_FILES`, kept the outer one's folder, and so its program wrote a local file.

**Cause.** `run` passed on the working directory with its links followed. A child without `PAGEFOLD_FILES_HOME` took its own.

**Fix.** If `$PWD` names the working directory by a link, `run` passes that on too, and the pattern holds both where it led and where it leads, as a whole path's does.
A supervisor need not set `$PWD`, so a link called `current` in a folder above is tried next. Other links that lead there may be meant for anything, and are not followed.
The preloaded library gives both back to a child that has the same patterns, and an inner `run` keeps them only for the patterns that the outer one had.

Where nothing sets `$PWD`, a link of another name can't be known. Nor is a release known once the link has moved past it, while its workers still run. Both wrote the release's file locally
(`programs/next_release_is_written_locally`). A whole path with the link in it missed such a worker too, as on 0f4ad6b. So the file is refused, with the pattern to write, in a folder that looks like
another release: by its name, by the files in it, or by a link that has moved to it. [The docs](../../docs/unchanged-programs.md) have the rule. To refuse the name everywhere outside the home was tried first,
and broke backups and tests' folders. Releases need not lie side by side (`blue/app` and `green/app`), and names that any volume has, such as `lost+found`, are no sign. Nor are folders alone, for one that lies apart: a program in `/srv/app` was refused its local files because it and its volume of data both had `uploads`. A `current` in a folder that anybody may write is not followed, since whoever planted it could lead it to a backup.

**Still open:** a release with none of those signs can't be told from a backup of the program's folder, which must stay local. That is one that the link has left, that does not lie beside the others, and whose program works
elsewhere or that shares only folders with them, such as `bin` and `lib`. With a whole path it is also the old folder of a deployment that renames folders and has no link. Its file is written locally with no error, if it is a database or a `!` pattern matches it.
That is shown by `programs/unknown_release_is_written_locally`, which is expected to fail.

**Test.** `a_program_is_no_release_of_its_volume_of_data_for_having_the_same_folders`, `a_volume_of_backups_is_no_release_for_having_what_any_volume_has`, `a_program_that_was_started_by_way_of_a_link_follows_it_to_the_next_release`, `a_release_that_cannot_be_known_as_one_is_refused_its_file_and_never_writes_it_locally`,
`another_release_is_known_by_its_name_its_files_or_a_link_and_is_never_written_locally`, `a_file_of_the_same_name_outside_the_programs_folder_stays_local`,
`a_run_within_another_keeps_its_home_only_for_the_same_patterns` and
`a_child_that_is_given_the_patterns_and_not_their_home_takes_no_copy_for_the_database`.

**Cost.** Two more variables, `PAGEFOLD_FILES_HOME_LINK` and `PAGEFOLD_FILES_HOME_FOR`, and twice the rules to match where there is a link. Speed was not measured.
A neighbour that only looks like a release, as `/srv/site2` does to `/srv/site1`, needs a whole path for a file that the pattern would match: `!/srv/site2/*`.
The folders are read to tell, but only for such a file.
