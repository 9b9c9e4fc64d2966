# A source with no database could not be recovered

**Found by** an independent test of the fix that caused it.

**How it showed.** After the loss of its commit store and a `recover`, it still created nothing, and said to run `recover`.

**Cause.** [The ties](upgraded-region-forgets-ties.md) were taken on only as a database came back.

**Fix.** A recovery that had none to bring back takes them on as it ends.

**Test.** `regions/empty_source_is_not_recovered`.

**Cost.** One listing for each recovery.
