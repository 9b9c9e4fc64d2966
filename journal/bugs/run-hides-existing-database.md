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

**Still open:** a file that a `*` matches, a database that is set up elsewhere after `run` has started, and a read-only folder or a program that sets `PAGEFOLD_URL` itself, for which `run` only warns
(`programs/existing_database_has_no_file`, which is expected to fail). A note for each database at the start would miss every tenant that another machine adds later.
A cure must ask the cluster in each `stat`, `access` and listing of a folder, which are called in signal handlers and after `fork`, where we can't. That was not tried.
A program that goes on as a user who does not own that folder is still shut out of the new one (`programs/folder_for_note_shuts_program_out`). `run` can't know who that will be.

**Test.** `a_program_on_a_new_machine_finds_its_file_if_and_only_if_its_database_has_been_set_up`, `so_does_one_that_has_yet_to_make_the_files_folder`,
`what_root_makes_for_a_note_belongs_to_the_owner_of_the_folder_and_nothing_else_does` and `a_note_that_no_program_has_opened_does_not_hide_a_wrong_pattern`.

**Cost.** One request for each such file, until it has a note. In an outage, `run` fails on such a machine after `PAGEFOLD_TIMEOUT`, where it used to start the program.
