# Removing or replacing a listed file did nothing, and said nothing

**Found by** outside readers of 0f4ad6b.

**How it showed.** A new tenant found the rows of the one whose file had been deleted, and a database that was renamed into place was never
seen (`programs/replaced_file_keeps_old_data`).

**Cause.** Only `open` was watched, and the extension never looked at what lay in the file's place.

**Fix.** Under `pagefold run`, the C library's functions that remove, rename, link over or empty a listed file, `fopen` among them, fail with `EPERM`, and so does renaming a folder with
one in it. A listed file gets a note as it is opened, so that a program which first looks whether it exists, or removes its folder, comes to that refusal.
For what goes round those functions, an open fails if a file that had a note no longer is one, or if a database has been written there since the extension was loaded.
The sign of a note is `FILE.imported` or an empty `FILE.noted`. That goes with its folder, or with `rm app.db*`, and a file that
was not retired has none (`programs/removal_outside_run_keeps_old_data`). So `import` and each open also record what lies in the file's place, with the database's id, under `~/.local/state/pagefold`.
An open fails if a note has gone since, or a database there has changed, unless the database has been dropped. A record that is older than the folder in which the program starts
does not count for a file within it, or every deployment to a fresh folder would be refused. A record is renamed into place, and only among the user's own folders, since root may run `import` with another's `HOME`.

Three more ways went unnoticed. A program that was killed after the import left its commits in the write-ahead log alone, so the record covers that too. The record was one user's, so
`import` without `--retire` also leaves a hash of it in `/var/tmp`, as the text of a link whose name only those who know the database's id can work out. And `mv ann.db bob.db` outside `run`
gave Bob an empty database. So an open fails if the note names another database, and the patterns give that one to a file which has had a note. A pattern that has only been pointed at a fork goes on working.

**Still open:** the records are one machine's. If a file that was not retired is replaced where neither can be seen, and before it has been opened there, `run` only warns.
A hash in the import's commit would tell, but would also refuse every deployment that brings a developer's copy of the file, which works on 0f4ad6b.
The file's time of change would refuse every copy of an unchanged file to a new machine. Nor is it noticed if the folder in which the program starts is itself
removed and made anew. Refusing that was tried, but a deployment does just the same.

**Test.** Those about removing and replacing in `tests/tests/sqlite/listed_files.rs`.
What is still open is shown by `programs/removal_outside_run_keeps_old_data`, which is expected to fail.

**Cost.** A program that deletes its database must be changed, or the operator must use `pagefold drop`. `run` leaves two small files for each database that it opens.
An operator who has deleted a note must put one back. So must a deployment that empties the program's folder, and keeps both that and its user's home. So must one who copies or renames a note after `pagefold fork`, or lists a file's former database under another file. A record is never removed: one small file stays for each path, and one link for each import without `--retire`.
Each open reads one more small file; speed was not measured.
