# A `ROLLBACK` succeeded though a write before it was saved

**Found by** a review of the known issues.

**How it showed.** After a lost commit the program went on, wrote, and rolled back. The write stayed, and nothing said so.

**Cause.** [A late `ROLLBACK` was made to succeed](typeorm-stops-committing.md) for TypeORM's sake, in every process.

**Fix.** It fails once a write has been saved, except in Node, where requests share a connection. There our package makes it fail unless the transaction was TypeORM's.

**Test.** `a_late_rollback_fails_once_a_write_has_been_saved`, and a case of `in_node_a_caller_is_told_what_was_saved`.

**Cost.** None.

Still open for TypeORM, and for Node without our package. Failing it in every process and having the package absorb the error was not taken: TypeORM without the package
then saved 0 of 10 acknowledged transactions when that was measured. Its test now has that write too.
