# Another task's BEGIN took the place of a busy transaction

- **Found by** an independent tester of the fixes.
- **How it showed.** An asyncio task repeated a busy `COMMIT` after a pause, and was told that its lost order was saved. One that rolled back instead left another task's credit saved without its debit. 0.2.0 did the same.
- **Cause.** A `BEGIN` after a failed `COMMIT` succeeds, where a local file refuses it. The owner's next call then ends the other's transaction.
- **Fix.** None. Three were weighed. To refuse each `BEGIN` until a `ROLLBACK`, as a local file does, stops Prisma's adapter for good at its first conflict, since that sends none.
  To refuse only the first is no cure, since the other task tries again while the owner still pauses. To fail the owner's second `COMMIT` needs to tell it from the other task's first, and the two are the same call on one thread.
- **Test.** `programs/begin_of_another_handler_hides_failure`, which is expected to fail.
