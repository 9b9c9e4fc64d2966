# Locks that jam, and locks that are too wide

[lock-manager.md](lock-manager.md) says how writers wait. This entry is about why 200 of them were still slower than 16. We logged each
request, wait and answer in the sequencer, and added up the time by what was waited for. Unless a table says otherwise, a figure is
from one run of 3 s with 1 ms on every link, on seven cores of a busy machine. Trust the counts, and rates only to a fifth.

## A limit for classes that wait, and do not lose

`sysbench` made 275 commits a second with 16 clients and 135 with 200. Its limit answered only to losses. But the owner has writers lock
what they read once they lose much, so the losses stayed at about an eighth however many were let in. The rest became waits: 15 writers stood at a
lock for every 4 or so at work, mostly behind a holder that was itself waiting.

| what to steer by | against |
| --- | --- |
| the time that writers wait | A line for one busy row wastes nothing. The limit would only leave other rows idle. |
| the time that they wait while they hold a lock | The same where that lock is one which nobody else wants, as an account is in TPC-B. |
| the rate, by trying limits | It takes thousands of commits to see a tenth more or less. |
| **jams: waits behind a holder that is itself waiting for a lock** | |

We built only the last. A class that has too many jams in a round of 48 attempts gets fewer permits.

| jams allowed in a round | 3 | 6 | 12 | any number |
| --- | --- | --- | --- | --- |
| `sysbench`, commits a second | 133 | 238 | 207 | 154 |
| aborts | 2.0% | 3.1% | 4.9% | 11.7% |

In those runs the limit swung between 4 and 30. The first 200 writers come in without permits, and their jams drove it to the floor. Then each lucky
run of 24 commits doubled it. So only holders of permits count now, a class that has thrashed needs two calm rounds before it doubles, and 14 jams are
allowed. Even with 6, nobody waited for a permit in `hot` or `smallbank`, and `bank` made 1,065 against 1,031.

The limit still fell to 5 in the first seconds. A new process locks all that it reads as if it would write it, and here that is 400 rows. It no longer guesses that of a scan by rowids.

## Cycles that are only an order in a queue

Seed 3 of `bench generated` lost 30% of its attempts. One statement takes ids in two tables, and a dry run that lacks pages names them in the other order.
So one writer held the first table, and stood at the end of the queue for the second. Each of the 200 before it met a deadlock and lost, and came back with a head start.

The owner now gives out a statement's ids in the order of their tables. And if a member of a cycle only stands behind another *waiter*, it passes that one,
which costs nobody an attempt. With both, which we did not measure apart, the seed loses 0.9%, and makes 75 a second against 51.

## Locks that a missing page made too wide

A dry run that lacks a page must still ask for its locks, or it would need a second round trip. It guessed wide, and with
[ordered ids](ordered-ids.md) one commit that waits for such a lock holds up all behind it.

| the statement | locked | now |
| --- | --- | --- |
| `UPDATE warehouse SET w_ytd = w_ytd + ?` | the whole row | what its last complete dry run would have, which here is nothing |
| `SELECT … WHERE no_d_id = ? ORDER BY no_o_id LIMIT 1` | the district, and so the place of every new order | nothing, until it has the page |
| a claim of the first job, in a new process | the queue's head, and the row that was then there | the head alone |

An earlier attempt had *every* read wait for its pages before it locked, and lost 9% of its attempts. These three keep the lock wherever it can be told.

## One query, in several kinds of transaction

Seeds 8 and 19 list a parent's newest rows, and some of those transactions then add one. The process averaged over all that ran the query, and took a shared
lock where it needed an exclusive one. It now keeps that apart by the transaction's first statement. And a writer that comes to a line for ids with range locks
gets a head start there, since those before it could commit only by passing its locks.

## Why `saas` stays behind PostgreSQL

Of 115 transactions, 15 claim the first job of one queue. Each must see that the one before it has committed, and no transaction is shown a commit that is not
[durable](../docs/promises.md#3-one-version). So one claim takes at least a round trip to the client, one to etcd, one between etcd's members, and an fsync.
In the traces a good turn took 2 ms for the first and 3 ms for the rest. With no processor time at all it would be about 4 ms, which is
250 claims or 1,900 transactions a second.

To show the next claimant a commit that is ordered and not yet durable would halve that time. We did not build it: after a failover the application would have seen rows that never were.
The 15 bookings take turns too, at `line_items`, with two or three round trips each. Asking for the job's id along with the items' would save one. But an
exact id that is asked for and not used costs others their attempts, and the claims would still set the pace.

## Where it stands

These are from a quiet 32-core machine, with all of the changes above and with [one writer for a table's first row](first-attempts.md#the-first-row-of-a-table). The narrower locks were
not measured one by one. Together, and before the other changes, they took `tpcc-rowids` from 177 to 214 a second with 4 warehouses on seven cores, which were then full.

`scripts/bench-standard "tpcc-rowids --ids=ordered" saas sysbench --seconds 3 --warmup 4 --trial 0.7`:

| commits a second | Pagefold | most aborts | `READ COMMITTED` | `SERIALIZABLE` |
| --- | --- | --- | --- | --- |
| `tpcc-rowids`, ordered ids | 1,011, 1,125, 1,209 | 1.5% | 1,009, 1,015, 966 | 676, 704, 703 |
| `saas` | 1,603, 1,593, 1,593 | 0.0% | 7,393, 7,465, 7,106 | 2,193, 2,147, 2,198 |
| `sysbench` | 300, 312, 316 | 8.4% | 3,841, 4,062, 3,986 | 177, 176, 179 |

`scripts/bench-orders ORM --warmup 2 --seconds 4` under `scripts/far`, old and new in turn. The two ORMs ran at the same time. 23cab19 retries in the benchmark's own loop.

| orders a second (aborts) | Django | SQLAlchemy |
| --- | --- | --- |
| exact ids, 23cab19 | 12, 9 (81%, 87%) | 9, 16 (86%, 76%) |
| exact ids, `transaction(fn)` | 57, 51 (0%) | 45, 44 (0%) |
| loose ids, 23cab19 | 777 (0.5%) | 623 (3.2%) |
| loose ids, `transaction(fn)` | 1,172 (0%) | 763 (0%) |
| ordered ids, `transaction(fn)` | 531 (0.2%) | 803 (0.5%) |
| the middleware | 28 | 25 |

We also ran seeds 1 to 12 of `bench generated`, and 13 scenarios with `--begin deferred`, once each for 4 s and five at a time. Eight of those 25 lose over 5% of their attempts, or fall under 0.8 of their
rate with 16 clients. Seed 1 is at that limit.

| | 16 clients | 200 | aborts with 200 | why |
| --- | --- | --- | --- | --- |
| `fts5` | 128 | 84 | 23% | Readers and writers begin with the same query. It reads a page that every commit changes, and may not wait for it. |
| seed 10 | 72 | 57 | 37% | FTS5 first reads its settings while a statement is being prepared. After a plain `BEGIN` that takes a reader's snapshot, so each connection loses once. Its page locks then deadlock too. |
| seed 12 | 421 | 445 | 7.6% | A transaction undoes its only insert. Its exact id counted on a commit that was not yet durable, and it has no commit of its own at which to check that. |
| `bank`, `stall`, `crash` | 1,161, 1,025, 1,137 | 709, 718, 778 | 1% | Probably the holder of the busiest row, whose cache is colder, needs one more round trip. We have not traced it. |
| seeds 6 and 8 | 297, 568 | 202, 352 | 3%, 4% | Both change the schema every 2 s. That keeps new writers out until a long line has emptied, which in seed 8 was two fifths of all waiting. |

## An independent check

A reading found no fault in the passing of a waiter. Whoever is woken to pass meets the cycle at its waiter and goes on to the holders, and validation still decides every commit.

Rows in a file without padding were run against a database in memory: 2,400 transactions that each began with a new query, in files with free pages, with overflowing rows, savepoints and `AUTOINCREMENT`, while a
second connection committed other rows. Every answer, table and `integrity_check` agreed. A fifth were busy though no row was shared; 23cab19 lost 235 of the 400 in which this build lost 79.
Of the first eleven losses, six directly followed the comparison's scans and `integrity_check`, and two were rollbacks to a savepoint that could not be followed.
With `BEGIN IMMEDIATE`, the same program showed the known issue `integrity_check_ends_rows`, which 23cab19 has too.
