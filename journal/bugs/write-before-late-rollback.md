# In PHP and Node, a write was saved between a failure and its `ROLLBACK`

**Found by** a review of the known issues.

**How it showed.** A failure ended a transaction, the program wrote again, and then rolled back. The write stayed, and nothing said so.

**Cause.** In those languages [a late `ROLLBACK` always succeeded](rollback-succeeds-after-saved-write.md), since TypeORM and PDO never recover from one that fails.

**Fix.** [Each of the two cures](typeorm-stops-committing.md#both-cures-measured) was fatal to one driver, so each driver now gets the other. The proof there overlooked that their `BEGIN`s differ.
In PHP, and for TypeORM's `BEGIN TRANSACTION` in Node, lone writes are refused until the `ROLLBACK` or the next `BEGIN`. For any other the write is saved and the `ROLLBACK` fails, as on a local file.
The Node package no longer keeps that account itself.

**Test.** `packages/late_rollback_undoes_nothing`, `pdo_saves_no_write_before_its_late_rollback_and_then_goes_on`, and the tests of TypeORM, which had expected that write to be saved.

**Cost.** Such a program that never rolls back gets `SQLITE_ABORT` for its lone writes until it next begins.
