# A loop that had read its row again overwrote another's commit

**Found by** an independent tester of [the fix for `update()`](iterator-updates-by-old-row.md).

**How it showed.** Inside Django's `iterator()`, `filter(pk=it.pk).update(n=it.n + 1)` wrote 101 over another's 150 if any query had loaded that row meanwhile: a deferred field,
a refresh of another field, or a foreign key. So it did if the loop was over a child model and the update went through the parent, or the other way round.
A `bulk_update()` of objects that the program had made, and `update_or_create()`, were not compared at all.

**Cause.** Any new load of the row was taken as proof that the value came from that load. And a row was known only under the model that the loop had asked for.

**Fix.** Only `refresh_from_db()` of that column on one of the loop's objects ends the comparison. Every open loop that has the row is asked, and a row has one name across parents, children and proxies.
An update through a child runs in a transaction, since Django finds the row and writes its parent in two statements.
Made objects, copies, `update_or_create()` and upserts in bulk are compared by their key.

Trusting only a second object that has the column, and that the program still holds, was turned down: `update(n=it.n + 1)` and `update(n=fresh.n + 1)` look the same from here.

**Test.** `packages/loop_that_reads_row_again_overwrites`. `packages/iterator_updates_by_old_row` had demanded that `update(n=get(…).n + 1)` pass over another's change,
which can't be told from this loss. It now demands that of `refresh_from_db()`, and of a second object's `save()`.

**Cost.** An `update()` that is computed from a second object is busy if another writer has changed that very column since the loop's query. A second object's `save()` takes one more query,
by which the loop knows the change for its own. So does its `bulk_update()`.

**Still open:** [an old value that is put into a second loaded object, or into an upsert without a key](loop-copies-old-value-and-overwrites.md).
