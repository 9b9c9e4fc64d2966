# A count that was interrupted beside a cursor left half of a transaction to be saved

**Found by** someone during the work on this release. The finder was not recorded.

**How it showed.** With `auto_vacuum` and `PAGEFOLD_SQLITE_INTERNALS=off`, a Python program moved rows between two tables inside `with db:`, and asked for `freelist_count` as it
went through them. The block failed, and so did its rollback. The connection's next block then committed a `DELETE` without its `INSERT`. It came with the fix of
[auto-vacuum-is-not-harmless](auto-vacuum-is-not-harmless.md), and is in no release.

**Cause.** An interruption lasts for as long as any cursor is open, and stops `ROLLBACK` too. Where we interrupt for a failed read, that has failed the transaction. Nothing had here.

**Fix.** A count that is interrupted beside another statement fails its transaction. That can then only be rolled back, by the application or at its next statement.

**Test.** `a_transaction_whose_rollback_we_have_interrupted_is_never_saved`, which also covers the interruptions of `sqlite3_serialize` and of a load of the schema.

**Cost.** Such a program can't catch the error and go on in the same transaction. If it does not roll back again once the cursor is reset, its next statement fails once, and it keeps
any lock until then.
