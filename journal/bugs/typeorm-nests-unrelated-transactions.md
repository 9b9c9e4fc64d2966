# TypeORM confirmed a transaction and rolled it back with another

**Found by** an independent test of the packages.

**How it showed.** Without `retry`, three transactions began together. The first was confirmed, and lost when the second rolled back.

**Cause.** TypeORM makes each transaction a savepoint of whichever is open, and a commit releases the innermost level, whoever asks.

**Fix.** A transaction begins inside another only if that one's own code has begun it. Any other waits, as does a commit under another's level. Asynchronous context tells which.
`enterWith` alone was turned down: it also marks the caller's siblings in a `Promise.all`. So the context goes only to the code that awaits the start.
A runner that has no level left no longer rolls back another's.

**Test.** `packages/typeorm_overlap_loses_confirmed_commit`, and two cases of `outcomes.js`.

**Cost.** A process's transactions take turns. One that awaits a transaction outside its context, as of a queue's job, gets that one's busy error after 10 s.
So does `dataSource.transaction` beside a runner that a helper function has started and returned. A lone write or a `save` still joins whatever is open, as on a local file.
