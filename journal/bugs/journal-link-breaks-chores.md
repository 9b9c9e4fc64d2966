# The link that bars a new file failed `chmod *`

**Found by** an independent test of `pagefold run`.

**How it showed.** An entrypoint's `chmod`, `chown` or copy of the folder failed at each start. A file that was exported there could not be written.

**Cause.** [That link](job-writes-named-file-locally.md) led nowhere, and only a note removed it.

**Fix.** It leads to a hidden, empty file. SQLite follows no link to a journal, so it is refused as before. `export` removes both.

**Test.** `programs/journal_link_breaks_chores`.

**Cost.** A SQLite older than 3.31 follows the link, and is not barred.
