# With a copy of `process.env`, Node wrote a local file

**Found by** an independent tester of the clients.

**How it showed.** After `process.env = { ...defaults, ...process.env }`, `pagefold.load({ files })` succeeded, and commits went to a new local file.

**Cause.** `load` set only the copy, and the extension reads the real environment. The two were [compared only in a worker](node-load-writes-local-file.md).

**Fix.** They are also compared if `process.env` has been replaced, and `load` throws if they differ. Any proxy counts as replaced, since an independent tester of the fix found that Jest's passed for Node's own.
They are not always compared, since that takes a whole diagnostic report, which a program can have leave the environment out.

**Test.** In `tests/tests/clients/package.js`: "so it does if process.env is a copy, unless the process has those settings".

**Cost.** Such a program must have its settings in the environment that it starts with, or call `load` before it makes the copy.
