# Generated workloads

## The problem

Pagefold came near PostgreSQL on Quayline, and then collapsed on TPC-C's ordinary schema and on the usual write of Rails. Each
hand-written scenario shows only the trouble that its author thought of. So `pagefold bench generated` draws schemas and mixes from
seeds, and holds each to one rule: more writers never make it slower. [benchmarks/workloads/README.md](../benchmarks/workloads/README.md#generated-workloads) says what it draws.

## The design

- A workload is an ordinary scenario, so the driver, the retries, the histograms and the checks of ids are those of every other
  benchmark. A scenario's functions hold no state, so the seed travels in its name, and each process makes the workload again.
- It combines operations that applications use, and is no fuzzer of SQL. Arbitrary SQL would need a second database to know the
  right answers, and most of it would be slow for reasons that nobody needs cured.
- Every read is bounded. Counting a parent's children in the transaction would be a stronger check, but it gets slower as the
  table grows, and the last run, which has the most writers, would seem to collapse.
- A change to what is drawn, or in what order, changes what every seed means. The figures below then no longer compare.

## The first dozen seeds

On the engine of e85e5e2: three replicas on one 32-core machine under `scripts/far`, with exact ids, and one run of each.
No answer was wrong. Nine of the twelve failed. The last column is where `pagefold hot` put most of the waiting.

| seed | commits/s with 1, 32 and 200 | aborts with 200 | fails | waits for |
| --- | --- | --- | --- | --- |
| 1 | 130, 222, 216 | 2.2% | | the head of the queue |
| 2 | 116, 1,860, 1,534 | 1.8% | | serial ids |
| 3 | 92, 90, 79 | 15.0% | starves, aborts | hidden rowids, 1 to 3 at a time |
| 4 | 134, 1,334, 883 | 1.8% | collapses | 16 counters |
| 5 | 86, 77, 71 | 49.8% | aborts, with 32 too | hidden rowids; only 15% of commits go as rows |
| 6 | 80, 156, 148 | 26.6% | aborts | hidden rowids, with large values and changes of an index |
| 7 | 124, 2,067, 6,204 | 0% | | |
| 8 | 163, 250, 239 | 15.2% | aborts, with 32 too | the newest children of ten parents |
| 9 | 116, 1,207, 933 | 0% | collapses | 16 counters |
| 10 | 108, 373, 208 | 27.7% | collapses, aborts | one counter, serial ids and parents |
| 11 | 85, 518, 405 | 3.0% | collapses | `AUTOINCREMENT` ids, 1 to 3 at a time |
| 12 | 216, 432, 351 | 10.8% | aborts | hidden rowids, 1 to 3 at a time |

Seeds 9 and 11 miss the limit of 0.8 by less than runs differ, and seed 2 passes it as narrowly.
