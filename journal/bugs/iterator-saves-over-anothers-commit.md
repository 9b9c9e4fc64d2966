# A loop saved its old rows over another's commit

**Found by** a review, and then shown by an independent tester.

**How it showed.** A Django loop that saved inside `iterator()` wrote 101 over another's 150. On a local file its open query keeps that writer out.

**Cause.** The backend puts the query's rows aside at the first write, and nothing guarded them from then on.

**Fix.** While the loop lasts, `save()` compares the columns that it writes with what the query gave, and is busy if another connection has changed or deleted them.
[The design](../stale-reads-are-errors.md#loops) has the options.

**Test.** `tests/scenarios/packages/iterator_saves_over_anothers_commit.py`.

**Cost.** One more query for each such save, and a copy of each object's values outside a transaction.
