# A loop's `update()` overwrote another's commit

**Found by** a review of [the fix for `save()`](iterator-saves-over-anothers-commit.md).

**How it showed.** Inside Django's `iterator()`, `filter(id=it.id).update(n=it.n + 1)` wrote 101 over another's 150. So did `bulk_update()`.

**Cause.** The query's rows are put aside at the first write, and only `save()` compared them with the present.

**Fix.** An `update()` of one key is compared in the same way, if the program still has the loop's object for that key. (Loading the row again at first ended that, [wrongly](loop-reads-row-again-and-overwrites.md).) Expressions are not compared, and a filter that no longer
matches gives 0 as before. `bulk_update()` compares its objects inside its transaction, whose commit is validated against that read.

**Test.** `packages/iterator_updates_by_old_row`.

**Cost.** One more query for each. Nothing tells a constant from a computed value, so a constant is busy too if another has changed that very column.

**Still open** where no object names the row: a loop over `values()`, an `update()` by another filter, or raw SQL (`packages/loop_over_values_updates_by_old_row`).
Only the lock for the whole loop would cover those, and [that was turned down](../stale-reads-are-errors.md#loops).
