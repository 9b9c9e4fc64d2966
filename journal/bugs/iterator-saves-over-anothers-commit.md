# A loop saved its old rows over another's commit

**Found by** a review, and then shown by an independent tester.

**How it showed.** A Django loop that saved inside `iterator()` wrote 101 over another's 150. On a local file its open query keeps that writer out.

**Cause.** The backend puts the query's rows aside at the first write, and nothing guarded them from then on.

**Fix.** While the loop lasts, `save()` compares the columns that it writes with what the query gave, and is busy if another connection has changed or deleted them.
[The design](../stale-reads-are-errors.md#loops) has the options.

**Test.** `tests/scenarios/packages/iterator_saves_over_anothers_commit.py`.

**Cost.** One more query for each such save, and a copy of each object's values outside a transaction.

**The fix made lone loops busy.** An independent tester found that a loop was told of "another writer" with none about, if two rows shared a parent, if it called `update()` itself,
or if a field's values had no `__eq__`. The check went by `PRAGMA data_version`, which a connection's own commits change. Others' commits are now counted as the version less the connection's own commits.
That alone would leave such loops busy after any unrelated commit. So values are also compared as they would be stored, and a loop remembers what it has written to its latest 10,000 rows, by `save()` or by an `update()` of one key.
To accept any value that the loop had written to that column was turned down: a rival that adds 1, as the loop does, would be overwritten. The test is `tests/scenarios/packages/lone_loop_is_busy.py`.
Each save asks two more pragmas. A change that the loop makes in another way is still taken for a rival's once anyone else has committed (`tests/known-bugs/packages/loop_takes_own_write_for_rivals.py`).

**It also missed two cases.** The same tester overwrote a commit in the last chunk of a `prefetch_related`, which is handed out after the query has ended, and at an object's second save, since the first dropped its values.
`aiterator()` had the first fault too. The check now lasts as long as the outermost iterator, and a second save is compared with the first. The test is `tests/scenarios/packages/iterator_still_saves_old_row.py`.
