# What a deterministic function read through a blob was not validated

**Found by** outside readers of 0f4ad6b.

**How it showed.** `merges/blob_in_function_not_validated`: an UPDATE saved the checksum of contents that another writer had already replaced.

**Cause.** A function that is declared deterministic was trusted to read nothing. SQLite tells the file nothing when a writable blob reads a cached page,
and the count of page accesses is known only for queries.

**Fix.** A write whose program calls any function of the application's is validated by pages. So such a function also can't set a pre-update hook, or start a
write, unseen.

A hook could read in the same way, and so could an application that had just reset SQLite's counts. But a blob that finds its row is traced as a statement's row is,
so we now listen to rows while any statement is followed. One that finds none leaves `SQLITE_ERROR` on the connection. Either sign sends the statement to pages.
So does a pre-update hook that has been set since it began (`what_a_pre_update_hook_is_shown_is_validated_though_it_was_set_inside_the_statement`).
**Still open:** a blob that finds no row in those two places, if another call clears the error before we look. SQLite's own flag for blobs is not set by a miss either.
A progress handler can do the same as an update hook.

**What was tried** for that, and not kept. Both cured the script, and neither cured the same calls in a progress handler. Neither touches a query whose counts have been reset, for which nothing was tried.

- *Writes go by pages if the connection has an update hook.* Two writers with hooks that do nothing then lost 20 of 20 times on different rows of one page, where they had lost none.
- *Our own function stands in for the hook during a write, and compares the counts of page accesses around it.* Those writers lost none. But it overwrites the hook and its argument in SQLite's private
  memory at each write of every application that has one. If any path fails to put them back, `sqlite3_update_hook` hands the application our pointer as its own. Those paths were not tested.
  That risk would fall on correct programs, to cure a part of what only those that break SQLite's rules can meet.

**Test.** `what_a_deterministic_function_reads_through_a_blob_is_validated` and `what_a_blob_reads_inside_a_hook_or_after_a_reset_of_the_counts_is_validated`.
What is still open is shown by `client/blob_read_is_not_validated`, which is expected to fail.

**Cost.** Such writes conflict more, and so do all writes to a table with such a function in an index or a `CHECK`. Each row of a query that goes as rows costs a call of our callback. Not measured.
