# A batch that was run again began under the pragmas of its lost attempt

**Found by** an independent reader of the gateway.

**How it showed.** With `PRAGMA case_sensitive_like` late in a batch, the second attempt's earlier `LIKE` gave another answer.

**Cause.** A rollback does not put pragmas back.

**Fix.** If a batch has a pragma, those that last are noted at its `BEGIN` and put back before another attempt.

**Test.** `gateway/repeats_only_whole_transactions`.

**Cost.** Seven more statements at the `BEGIN` of a batch that has a pragma.
