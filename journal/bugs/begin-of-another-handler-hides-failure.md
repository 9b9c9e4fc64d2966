# Another task's BEGIN took the place of a busy transaction

- **Found by** an independent tester of the fixes.
- **How it showed.** An asyncio task repeated a busy `COMMIT` after a pause, and was told that its lost order was saved. One that rolled back instead left another task's credit saved without its debit. 0.2.0 did the same.
- **Cause.** A `BEGIN` after a failed `COMMIT` succeeds, where a local file refuses it. The owner's next call then ends the other's transaction.
- **Fix.** None yet.
- **Test.** `programs/begin_of_another_handler_hides_failure`, which is expected to fail.
