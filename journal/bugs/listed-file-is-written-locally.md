# A listed file was written locally on a machine that had no note

**How it showed.** An `ATTACH` on the connection that loaded the extension, and a child with an environment of its own, each made a local file and
exited 0 (`programs/listed_file_is_written_locally`).

**Cause.** A connection keeps its VFS. Only `import --retire` left a note, and only on its own machine.

**Fix.** The extension replaces the `open` of SQLite's unix VFS, which then refuses listed files. `pagefold run` leaves a note as it opens a file. A note
before that would make a program skip the creation of its tables, so until then a folder named `FILE-wal` makes SQLite fail. **Still open:** nothing of ours runs in a process that has neither
the extension nor `run`. So it can still make a file that a `*` matches and that has never been opened on that machine, or any on a machine where `run` has never been.
The next open through Pagefold in a process that was already running fails, and a new `run` warns of it.

**Test.** `a_child_that_misses_pagefold_cannot_make_a_listed_file_on_a_new_machine` and
`the_connection_that_loaded_the_extension_cannot_write_a_listed_file_locally`.
What is still open is shown by `programs/program_outside_run_writes_local_file`, which is expected to fail.

**Cost.** A listed file that is never opened keeps its empty `FILE-wal` folder, which must be removed to go back to a local file. A program's own
replacement of that VFS's `open` is lost.
