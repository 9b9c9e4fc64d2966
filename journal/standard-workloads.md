# The standard workloads, and a round trip that holds under load

Pagefold had been tuned on Quayline, and a study found it far behind PostgreSQL on workloads that others defined. That study's drivers
are not in this repository, so nobody could repeat it. [benchmarks/workloads/README.md](../benchmarks/workloads/README.md#standard-workloads) says how to now.

## They are ordinary scenarios

A separate driver would have needed its own retries, histograms and checks. Instead each workload is a scenario like any other, and
a scenario can do five more things: read whole rows, roll back on purpose, run a query before `BEGIN`, name the transaction that must
follow, and move the database's balance by an amount of its own.

Quayline's tables for PostgreSQL are written by hand. Doing that for eleven more schemas would have let the two sides drift, so these are
translated from `sqlite_schema`, which takes three replacements. Only the full-text index has a script and a query of its own.

`READ COMMITTED` needs row locks, so queries say `FOR UPDATE` and the SQLite side drops those words. Two checks of answers need all of a
transaction's statements to see one snapshot, and are left out at that level. There sysbench can also miss a row that was deleted and
inserted again, which counts as an abort. With the locks taken out, the checks of `tpcc`, `smallbank`, `sysbench`, `saas` and `counter`
each failed within a second, as they should.

## Do they give the study's rates?

Commit d5e5aa5 on a quiet 32-core machine under `scripts/far`: both drivers on the same servers, with the same number of clients, each
on its own data. There was one run of 3 s each, so a tenth either way means nothing.

| commits a second | Pagefold | with the study's driver | `READ COMMITTED` | with the study's driver |
| --- | --- | --- | --- | --- |
| `tpcc` | 320 | 368 | 900 | 975 |
| `tpcc-rowids` | 316 | 334 | | |
| `tpcb` | 727 | 731 | 1,790 | 1,963 |
| `smallbank` | 10,784 | 12,336 | 10,474 | 12,601 |
| `tatp` | 46,912 | 48,535 | 67,639 | 69,969 |
| `sysbench` | 113 | 90 | 3,700 | 4,400 |
| `saas` | 1,078 | 1,087 | 6,723 | 5,984 |
| `saas-search` | 198 | 212 | 5,856 | 6,056 |

Ours are 5 to 7% lower at the median, on both systems. `SERIALIZABLE` was not compared. Of the larger differences:

- `smallbank` on PostgreSQL made 12,508 in our own trial a minute earlier, so the runs vary by as much as the drivers do.
- `sysbench` on Pagefold loses two attempts in five, and a run has only some 300 commits.
- `sysbench` on PostgreSQL was as low in our trial. Our client takes 0.6 ms of CPU for a transaction, where the study's, on libpq,
  takes 0.3. That can matter when the cores are full, so PostgreSQL may deserve a fifth more here.
- We have not found why `tpcc` and `smallbank` on Pagefold are 13% lower. The study's driver has Debian's SQLite and runs `ANALYZE`,
  and ours has the bundled one and does not.

`saas` on PostgreSQL made 11,150 in a trial of half a second on nearly new tables, and 6,723 later. Dead rows at the head of the queue of jobs
are the likely cause. Short runs flatter it there.

## The relay was too slow

`hot` made less under `scripts/far` than under the study's relay. So we timed one more connection's exchanges while `hot` ran. It shares
the cores of the clients, so its time includes waiting for one of them. There was one run of each, on the same machine.

| relay, asked for 1 ms | idle | beside PostgreSQL | its commits/s | beside Pagefold | its commits/s |
| --- | --- | --- | --- | --- | --- |
| sleeping, with one runtime for all threads (348e9ab) | 1.32 | 2.55 (3.9) | 8,005 | 1.95 (4.4) | 7,073 |
| polling, with a runtime on each core (d5e5aa5) | 1.11 | 1.40 (4.4) | 8,739 | 1.26 (3.5) | 7,428 |
| the study's, which polls | 1.19 | 1.26 (2.5) | 9,523 | 1.26 (6.4) | 5,545 |

Times are medians in milliseconds, with the p99 in brackets. The last figure is well below the 7,100 to 7,600 of other runs, and we don't know why.

The old relay reported 0.999 ms when it timed itself at its start, and gave twice that under load. That cost PostgreSQL most, which pays a
round trip for each statement. We changed two things at once, and did not measure them apart: threads no longer sleep between packets, and no
longer share their sockets. The relay of `--round-trip` has no cores of its own, so it still sleeps.

It is still not exact. Over all the runs of the standard workloads the median was 1.11 to 1.32 ms, except in three at `READ COMMITTED` with 200 clients:
1.7 for `tatp`, 1.9 for `smallbank` and 2.4 for `sysbench`. Those send the most packets. We have not told a full relay from full cores
on the clients' side, so PostgreSQL may deserve more there. That is why the script prints the round trip with its table.

A relay that polls is worse than one that sleeps if other programs use its cores. Measure on a quiet machine.
