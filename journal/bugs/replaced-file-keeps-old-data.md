# Removing or replacing a listed file did nothing, and said nothing

**How it showed.** A new tenant found the rows of the one whose file had been deleted, and a database that was renamed into place was never
seen (`programs/replaced_file_keeps_old_data`).

**Cause.** Only `open` was watched, and the extension never looked at what lay in the file's place.

**Fix.** Under `pagefold run`, the C library's functions that remove, rename, link over or empty a listed file fail with `EPERM`, and so does renaming a folder with
one in it. A listed file gets a note as it is opened, so that a program which first looks whether it exists, or removes its folder, comes to that refusal.
For what goes round those functions, an open fails if a file that had a note no longer is one, or if a database has been written there since the extension was loaded.
The sign of a note is `FILE.imported` or an empty `FILE.noted`. **Still open:** if that goes too, as when the whole folder is removed from outside `run`, nothing is noticed.
And if a file that never had a note is replaced while no program runs, `run` only warns.

**Test.** Those about removing and replacing in `tests/tests/sqlite/listed_files.rs`.
What is still open is shown by `programs/removal_outside_run_keeps_old_data`, which is expected to fail.

**Cost.** A program that deletes its database must be changed, or the operator must use `pagefold drop`. `run` leaves two small files for each database that it opens.
An operator who has deleted a retired file's note must put one back, or move `FILE.imported` away. Speed was not measured.
