# A listed file was written locally on a machine that had no note

**Found by** outside readers of 0f4ad6b.

**How it showed.** An `ATTACH` on the connection that loaded the extension, and a child with an environment of its own, each made a local file and
exited 0 (`programs/listed_file_is_written_locally`).

**Cause.** A connection keeps its VFS. Only `import --retire` left a note, and only on its own machine.

**Fix.** The extension replaces the `open` of SQLite's unix VFS, which then refuses listed files. `pagefold run` leaves a note as it opens a file. A note
before that would make a program skip the creation of its tables, so until then a folder named `FILE-wal` makes SQLite fail. (A database that has data [now gets its note at the start](run-hides-existing-database.md).) A child with an environment of its own was
still open to a file that a `*` matches (`programs/program_outside_run_writes_local_file`). So the preloaded library comes before `execve`, `posix_spawn` and their kind, and puts itself and the
patterns back. It adds no server and no token, so the child is refused the file and told why.
The C library's own `system`, `popen`, `execl`, `execlp` and `execle` go round those, so it comes before them too. The first two are given a command that sets the variables and starts
the shell again, since other threads may be reading the environment. The others take a variable number of arguments, which needs assembly, and so only on x86-64.

**Still open,** and beyond any fix of ours: a process that has none of our code in it. That is one which was never under `run`, one that is static or changes its user, and one that is started with a cleared
environment by a bare system call, or off x86-64 by `execl`. Only the file system could stop it, and that takes an entry at each name, while a `*` matches names without end. A read-only folder would stop the program's other files too.
The next open through Pagefold in a process that was already running fails, and a new `run` warns of it.

**Test.** `a_child_that_misses_pagefold_cannot_make_a_listed_file_on_a_new_machine`,
`a_child_with_an_environment_of_its_own_is_refused_a_listed_file_and_is_given_no_server`,
`no_function_of_the_c_library_starts_a_child_that_can_make_a_listed_file` and
`the_connection_that_loaded_the_extension_cannot_write_a_listed_file_locally`.
What is still open is shown by `programs/program_outside_run_writes_local_file`, which is expected to fail.

**Cost.** A listed file that is never opened keeps its empty `FILE-wal` folder, which must be removed to go back to a local file. A program's own
replacement of that VFS's `open` is lost.
A child's own environment gains up to four variables. One that would then have over 1,024 is left as it is.
