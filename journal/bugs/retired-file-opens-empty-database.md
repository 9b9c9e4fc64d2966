# A wrong pattern gave a retired file a new, empty database

**Found by** an independent tester of the clients, on be8351f.

**How it showed.** `import --retire /var/tenants 'tenants/*'` put `ann.db` in `tenants/ann`. Under `/var/tenants/*=tenants/*` the program then got a new `tenants/ann.db`,
and set it up from nothing with no error. A mistyped name, as in `app.db=shpo`, did the same.

**Cause.** An open never compared the name in the file's note with that of the database which it was about to create.

**Fix.** If an import's note names another database, the open creates none, and says where the data is. One that exists is opened, since a file may be given a fork.
A note that an open has left does not count, so tests can still give one file a new name each time. A machine that never had the file has no such note, and can't tell.

**Test.** `no_empty_database_is_created_for_a_file_that_was_imported_as_another`.

**Cost.** Whoever means to give a retired file a new, empty database of another name must first run `echo moved >FILE`. A file that has been given a fork takes a round trip more to open.
