# Pragmas answered from a page 1 that no version has

**Found by** independent tests of open cursors, on 5645dc8.

**How it showed.** After a busy read, the next transaction read `PRAGMA schema_version` too high by 2^20, and a value that it set was saved too low. Beside a cursor that was
open across a commit, a `PRAGMA freelist_count` from the driver's cache gave the old snapshot's count.

**Cause.** SQLite answers these from its own page 1, with no call to the file. After a failed read that page has a skewed cookie, so that modules forget what they failed to read.
After a commit that others came before, it has the old length and free list. The only guards were as a pragma is prepared, and outside a transaction.

**Fix.** The trace callback makes such a pragma busy as it starts. And if `schema_version` starts with no snapshot, or has been refused, `PRAGMA writable_schema=RESET` drops the
schema and the skew ends. So the usual uses just work, and any other works at its second try.

That pragma can't replace the skew altogether: it is safe only while no statement uses the schema, and an authorizer can refuse it.

**Test.** `sqlite/schema_version.rs`, and `a_pragma_that_was_prepared_earlier_does_not_measure_the_old_file`.

**Cost.** One busy error, if the pragma follows `BEGIN IMMEDIATE` or a read in the first transaction after a failed read. In plain mode, or under the application's own trace
callback or hooks, it is an interruption.
