# On a new machine a program took its database for new, and emptied it

**Found by** an independent tester of the clients, on bcdbedd.

**How it showed.** A program ran its schema, with `DROP TABLE IF EXISTS`, whenever its file was missing. Under `pagefold run` on a second machine, that removed three acknowledged orders.

**Cause.** `run` left the note only at the first open, so that a new program would make its tables.

**Fix.** For a file that is named in full, and missing or empty, `run` asks the cluster, and leaves the note if the database has any page. It leaves none where the file has been removed, so the next
open still says so. If the servers in `PAGEFOLD_URL` don't answer, it starts nothing: they could be back just as the program had decided.
It makes the file's folder if that is missing, and says so if it can't write the note. A second independent tester found that the first fix (5f24901) did neither.
A third found, on bd96986, that the early note turned off the refusal of a file of the same name in another folder, so that with a wrong pattern the real file was written locally.
`FILE.noted` now holds a line until the first open, and until then that file is refused as before.
Another found, on 87646f5, that under root the folder and the note were root's, so that a program which drops its rights could not write there. Root now makes them in a thread that has become
the owner of the nearest folder, or as before if that fails. Nothing is given away afterwards, so no planted link can lead to another's file.

For a pattern with `*`, `run` lists the token's databases, and asks about each whose file is missing or empty. Any token can list its own scope. A name is its creator's choice, so a note is made only where
the path leads back to that database, and is not that of a sign, a log or another database's file. A database that does not answer gets its note, since that loses nothing.
One that another listed file has a note of gets none, or that file would pass for a copy once its pattern had been given a fork. Early notes don't count in the sample by which a release is known.
A program that may not write `FILE.noted`, having changed its user, now makes it anew at the first open.

An independent tester found, on 88ed9bb8, that two patterns could each give one database a note, so that a job over the files did its work twice. Now one at most does. If it can't be told which, `run` warns.
The same tester found that a tenant called `city-journal` got none. Such a name is now passed over only where a file `city` could need that path.
And in an outage `run` missed notes that lay as deep as `/srv/*/var/lib/app.db`, and did not start. It now looks as far down as the pattern goes.

**Still open:** a database that is set up elsewhere after `run` has started, and a read-only folder or a program that sets `PAGEFOLD_URL` itself, for which `run` only warns
(`programs/existing_database_has_no_file`, which is expected to fail). So it does in an outage, if a pattern with `*` already has a note there: otherwise no program could be restarted.
A cure must ask the cluster in each `stat`, `access` and listing of a folder, which are called in signal handlers and after `fork`, where we can't. That was not tried.
A program that goes on as a user who does not own that folder is still shut out of the new one (`programs/folder_for_note_shuts_program_out`). `run` can't know who that will be.
Giving the new folder its parent's mode was weighed and not built: under `/tmp` it would open the folder of a program that stays root to every user. Making no folder would bring the loss of data back.

**Test.** `a_program_on_a_new_machine_finds_its_file_if_and_only_if_its_database_has_been_set_up`, `so_does_one_that_has_yet_to_make_the_files_folder`,
`so_does_one_whose_files_a_star_matches`, `a_program_starts_in_an_outage_however_deep_its_pattern_puts_its_notes`, `a_tenant_whose_name_ends_as_a_journals_gets_its_note`, `no_database_gets_a_second_file_from_another_pattern`, `no_name_of_a_database_puts_a_note_in_the_way_of_another_file`, `a_file_may_be_given_a_fork_though_a_star_matches_its_former_database`,
`a_program_that_has_changed_its_user_can_mark_an_early_note_as_opened`, `another_users_link_does_not_lead_roots_notes_into_a_folder_of_roots`,
`what_root_makes_for_a_note_belongs_to_the_owner_of_the_folder_and_nothing_else_does` and `a_note_that_no_program_has_opened_does_not_hide_a_wrong_pattern`.

**Cost.** One request for each such file, until it has a note. In an outage, `run` fails on such a machine after `PAGEFOLD_TIMEOUT`, where it used to start the program.
With a `*` and 4,000 databases, the first start on a machine makes 8,000 small files and has the servers open every database: 3 s, or 10 s if they had none open. Later starts take 0.1 s, or
`PAGEFOLD_TIMEOUT` in an outage. A dropped database's note now stays on every machine, and not just on those that had opened it
(`programs/note_outlasts_drop`, which is expected to fail). To remove notes at the start was weighed and not built: after a wrong token or cluster, the program would find no files.
