# One request's TypeORM rollback undid half of another's transaction

**Found by** an independent test of the packages.

**How it showed.** Without `retry`, a request awaited before it rolled back. Another's transaction then saved its credit without its debit, and succeeded.

**Cause.** TypeORM gives all callers one runner, and rolls back the innermost level whoever asks. The script blamed a rollback after a lost commit. That was a bug too, but mending it left the script failing:
its first transaction was still open, with the other inside it.

**Fix.** Each caller gets a proxy of the runner. A loser's late rollback does nothing. Any other undoes its own level, and those inside it are then busy until they roll back.

**Test.** `packages/typeorm_late_rollback_ends_anothers`, and two cases of `outcomes.js`.

**Cost.** A proxy for each runner.

Without `retry`, transactions that overlap still commit together, as on a local file.
