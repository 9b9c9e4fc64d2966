# `pagefold.load` returned, and the program wrote a local file

**Found by** outside readers of 0f4ad6b.

**How it showed.** `programs/node_load_writes_local_file`: in a worker thread, and at a second call with other files.

**Cause.** A worker's `process.env` is a copy, which the extension never sees. And the extension kept its first rules, but reported success.

**Fix.** In a worker, `load` compares its settings with the real environment, and throws if they differ. The extension refuses to be loaded again with
another `PAGEFOLD_FILES`, from any language.

**Test.** In `tests/tests/clients/package.js`: "load throws if its settings can't take effect".

**Cost.** A program that did either now fails as it starts. It must list every file in one call on the main thread, and import the local files that it
has written.
