# What a deterministic function read through a blob was not validated

**How it showed.** `merges/blob_in_function_not_validated`: an UPDATE saved the checksum of contents that another writer had already replaced.

**Cause.** A function that is declared deterministic was trusted to read nothing. SQLite tells the file nothing when a writable blob reads a cached page,
and the count of page accesses is known only for queries.

**Fix.** A write whose program calls any function of the application's is validated by pages. So such a function also can't set a pre-update hook, or start a
write, unseen. **Still open:** a hook or a collation could, by using its connection, which SQLite forbids. And a blob between a query's rows is still missed if the application
resets SQLite's counts just then, and the blob's accesses make up the exact number. The file has no other sign of either.

**Test.** `what_a_deterministic_function_reads_through_a_blob_is_validated`.
What is still open is shown by `client/blob_read_is_not_validated`, which is expected to fail.

**Cost.** Such writes conflict more, and so do all writes to a table with such a function in an index or a `CHECK`. Not measured.
