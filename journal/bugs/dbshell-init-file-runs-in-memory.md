# `dbshell` applied its start-up file and its options to a database in memory

**Found by** an independent tester who followed the manual.

**How it showed.** `-init FILE` saved nothing and exited with 0, `PRAGMA foreign_keys` in `~/.sqliterc` was lost (`user/dbshell_init_file_runs_in_memory`), and `-readonly` let a `DELETE` through (`user/dbshell_readonly_deletes_rows`).

**Cause.** The shell starts on `:memory:`, and runs that file before the `.open` that reaches Pagefold.

**Fix.** The backend gives the shell no start-up file, and has it `.read` that file after `.open`. `-readonly` becomes `mode=ro`.

**Test.** `packages/dbshell_heeds_its_options`.

**Cost.** None.
