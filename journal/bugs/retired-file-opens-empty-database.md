# A wrong pattern gave a retired file a new, empty database

**Found by** an independent tester of the clients, on be8351f.

**How it showed.** `import --retire /var/tenants 'tenants/*'` put `ann.db` in `tenants/ann`. Under `/var/tenants/*=tenants/*` the program then got a new `tenants/ann.db`,
and set it up from nothing with no error. So it did with `/var/tenants/*/data.db`, which leaves out the `/data` that the import keeps.

**Cause.** An open never compared the name in the file's note with that of the database which it was about to create.

**Fix.** If the two differ in one of those ways, the open creates nothing, and says where the data is. A database that exists is opened as before.
A machine that never had the file has no such note, and can't tell.

To refuse every other name was tried first. That stopped a use which works, and which `copying_or_renaming_a_listed_file_outside_run_is_noticed_at_the_next_open` tests: a file may be given a new database.
A mistyped name, as in `app.db=shpo`, can't be told from that, so it [only warns](unimported-file-opens-empty-in-silence.md).

**Test.** `a_pattern_that_names_files_otherwise_than_their_import_creates_no_empty_database`.

**Cost.** Whoever does want that empty database must first run `echo moved >FILE`.
