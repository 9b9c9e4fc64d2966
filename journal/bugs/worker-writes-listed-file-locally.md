# A worker thread's second driver writes the listed file locally (open)

**Found by** an independent tester of [the fix for the main thread](second-better-sqlite3-writes-local-file.md).

**How it showed.** The main thread has called `load`. A worker that has not opens the listed file with an ORM's own copy of better-sqlite3, and its writes go to a local file. A SQLite in WebAssembly does the same on any thread.

**Cause.** Each thread has its own `process.dlopen`, and none of the package's code runs in that worker.

**Attempts.** A wrapper of `Worker` could add `--require`, but programs take that class from its module before they call `load`, as this script does. A worker does not inherit a change of `process.execArgv`.
Only a note in the file's place stops every SQLite, and `pagefold link` or `import --retire` leaves one. To have `load` write such notes was not tried: it does not know the files of a pattern, and the folder may be read-only.

**Test.** `packages/worker_writes_listed_file_locally`, which is expected to fail.

**A second look** found two more ways, and built neither. A worker reads `NODE_OPTIONS` only if it is given its own `env` or `execArgv`, so setting that reaches few.
`load` could give the extension to every copy under `node_modules` beforehand, since threads share an addon's SQLite. That misses copies elsewhere, as this script's, and loads addons that the program never would.
