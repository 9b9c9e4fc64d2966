# A listed file's connection reports a name that can't be opened

**Found by** an independent tester of the clients, on be8351f.

**How it shows.** For `storage/app.db`, `PRAGMA database_list` gives `/./srv/shop~1`. Opening that is refused, with the reason, and its folder is the working directory and not `storage`.

**Cause.** Each connection's file has a name of its own, or SQLite's shared cache would join two of them. Super-journals are named after it.

**Weighed, and not built.** With the file's folder in that name, super-journals would go there, and a commit with an attached file would newly fail where that folder is missing or read-only.
If such a name could be opened, a program that takes a file's name from its users could be led to any database that its token reaches.

**Still open:** `programs/run_gives_unusable_filename`, which is expected to fail.
