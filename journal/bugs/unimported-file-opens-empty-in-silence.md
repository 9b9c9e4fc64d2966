# A file that was never imported opened as empty, with no warning

**Found by** an independent tester of the clients, on be8351f.

**How it showed.** A real database lay in a subfolder that a `*` matches, or was listed with Node's `pagefold.load`. The program got an empty one, and the promised warning did not come.

**Cause.** Only `run` warned, and it looks only in the pattern's own folder.

**Fix.** The open warns too, if the file is a database and the one that stands in for it is empty. It does not refuse: a release may bring a developer's file along, and that works today.
So it does for a file that was retired to another database, as after a mistyped `app.db=shpo`.

**Test.** `a_file_that_was_never_imported_does_not_open_as_an_empty_database_in_silence` and `nor_does_one_that_was_imported_under_another_name`.

**Cost.** A round trip at the first open of such a file, or at each where the user has no home to keep a record in.
