# What a transaction costs in the fleet

## The problem

The first `fleet` run cost the servers 579 µs for each transaction. A profile (100 databases, 75 processes, 4,800 a
second, on a shared machine) showed two things, and neither was our own code being slow:

| | cores | sleeps a second |
| --- | --- | --- |
| etcd, three members | 2.47 | 55,543 |
| the threads that read sockets | 0.86 | 19,690 |
| the log writers | 0.26 | 3,593 |
| the rest of the page servers, mostly a timer for each write | 0.14 | 3,717 |

- **etcd took two thirds.** It was sent about one write for each commit, and a write costs it about 2 ms of processor
  time whatever it holds.
- **The rest is round trips.** Each costs the server about 45 µs, over half of it in the kernel, and the client as
  much. There were 3.9 for each transaction on databases of 4 MB, and 6.0 on separate machines with databases of 150 MB.

So the work was to do less often, not faster.

## Round trips: statement prefetch

SQLite asks for a page only when it has read the parent, so a cold lookup costs a round trip for each level of each
tree. Prefetch does not help: a short transaction has no course to follow. [hand-over.md](hand-over.md) took its
misses to be unforeseeable, because the keys aren't known until the application binds them. But by the time that SQLite
reads, they *are* bound, and `sqlite3_expanded_sql` shows them.

So a process learns, for each statement, which of its values make a key in which tree (`client/statement_prefetch`). It tries
values against the pages that a transaction really read, and keeps scores. It reads no schema and understands no SQL.
On a miss it follows every good key as far as its cache reaches, and the owner goes on from there
(`server/owner/lookup.rs`). The lookups travel with a request that was being made anyway: the snapshot, a page lock, or the miss.

| round trips, on a 4 MB database that is mostly not cached | before | after |
| --- | --- | --- |
| search: a resource and its slots | 2 | 1, or 2 if the day is in another leaf |
| history: a customer, the index, and *n* bookings | 3 + *n* | 1 |
| book, from the page lock of the slots to the commit | 5 | 3 |

A later statement's leaves are foreseen too, if an earlier one has their keys, and so are the rows that an index leaf
names. A concurrent writer is given its turn on all of a statement's leaves or on none, since holding one while
waiting for another would invite a cycle.

What was weighed and not built:

| | |
| --- | --- |
| send all interior pages on opening | About 500 KB for a database of 150 MB, for each of 1.2 million pairs of process and database. It leaves the leaves. |
| mend cached leaves instead of forgetting them | Between two visits of one process, 300 others have made about 75 commits, however busy the database is. Nearly all are to leaves that this process will never read. |
| read the keys from `EXPLAIN` | It is no stable interface, and a plan does not say what the next statement will read. |
| begin a write without a round trip | Its first reads could be stale. |

**Limits.** There is one guess for each tree, so a statement that looks up two keys in one tree gets one. Keys are
compared in the default order. Key models are kept by root page for all of a process's databases, so where schemas differ
the scores fall and nothing is foreseen. A transaction teaches nothing if SQLite kept its cache for it. SQLite
writes out a bound blob at 45 ms for each megabyte, and won't tell its length first: with the first version, storing
200 MB took 9.2 s instead of 0.2. Now a statement is looked into only after two short transactions in a row, and never
again once it has been over 8 KB. One that usually has short values still pays once, in each process, for a huge one that is bound
without a copy, where `sqlite3_stmt_status` can't see it.

**A wrong guess of mine.** The first version took `hot` only from 7.7 round trips to 7.3. It learned at the end of a
transaction, and a commit has dropped its pages by then, so it had learned from the aborts alone.

## Opening again

A process that can't keep every database open paid three round trips for a query on a new connection: one to prove that
the name it remembered had not been dropped, one for the schema and one for the query. An open that may create its
database can't fail for that reason, so it now leaves the proof to its first snapshot, and creates the database then if
need be. The schema's round trip stays ([prefetch.md](prefetch.md) says why).

## etcd: spacing the writes

The log writer sent a write as soon as the last one was done. Now a log that serves several databases leaves a gap
between writes, unless somebody is waiting (`server/log.rs`). A commit is not held back if its database has the log to
itself, if any writer of its database is waiting for a turn, or if its process committed there in the last 25 ms. So
`hot` and a single writer never meet the gap.

With 100 databases and 4,800 transactions a second, a gap of 8 ms and the change below took the server side from 675 to
441 µs for each (a loaded machine). With 400 databases and 19,200 a second it does much less, since a server's busiest
database nearly always has a waiter. One run each, on a quiet 32-core machine, at 13985e7 with the constant changed:

| from the start of one write to the next | etcd µs | page servers µs | write p50 ms | read p99 ms, best second |
| --- | --- | --- | --- | --- |
| no gap | 195 | 282 | 10.4 | 10 |
| 4 ms | 172 | 288 | 9.7 | 11 |
| 8 ms | 173 | 288 | 12.7 | 17 |
| 8 ms, and 2 threads for sockets in place of 8 | 156 | 255 | 14.8 | 16 |

A process with one thread makes its reads wait for its writes, so the gap shows in the reads. A fixed 4 ms would do
nothing where a write takes 5. So the log now rests for as long as its last write took, and at most 5 ms (b27b391).
Fewer threads sleep less often, and saved a tenth; I kept eight, which `hot` was tuned with.

An owner also started a 10 ms timer for every write, to end the leases of silent writers. That matters only to someone
who is waiting, so now the first waiter starts it.

## A miss in the owner's memory

With 600 GB, most leaves come from the owner's disk. Each cost three changes of thread, and decompressing 64 KB to get 4.

- A block now ends after 16 KB, unless it holds many versions of one page. The packs of 511 MB of databases grew from
  250 to 255 MB.
- A request starts on the thread that read it, and moves only if it has to wait. A read of the disk cache is first tried
  with `RWF_NOWAIT`, which succeeds if the kernel has the bytes.

With 30 MB of memory in each of three servers for those databases and 3,000 transactions a second, the server side went from 895 to 732 µs
for each transaction, etcd included. That is one run each on a machine with a load of 90, and the first fell behind.

## The figures

"Before" is 250b7a6. All are `pagefold bench`, with three etcd members and three page servers, and every check passed.
Machine A is a quiet 32-core AMD EPYC, with packs in a folder; its "after" is 13985e7, which lacks the step from an index
to its rows and the cheaper opening.

| `fleet --databases 400 --rate 19200`, 4 MB | server-side µs | a second for each core | client µs | round trips | KB in | read p50 / p99 ms | write p50 / p99 ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A, before | 546 | 1,830 | 621 | 4.42 | 17.4 | 3,260 / 8,356 | 3,359 / 8,454 |
| A, after | 462 | 2,160 | 559 | 2.65 | 17.3 | 1.1 / 295 | 12.7 / 354 |
| A, before, `--threads 4` | 610 | 1,640 | 741 | 4.43 | 17.0 | 440 / 5,734 | 672 / 6,750 |
| A, after, `--threads 4` | 481 | 2,080 | 597 | 2.66 | 18.3 | 1.1 / 2,802 | 14.3 / 3,277 |
| Intel, d18ec8e, with Ceph, beside up to ten cores of other work | 271 | 3,690 | 349 | 2.24 | 14.6 | 119 / 2,867 | 180 / 2,933 |

A's runs count 10 s after 14 of warm-up, and the last row 40 s after 25. In it the page servers took 153 µs, etcd 106 and
Ceph 12. Three more runs at b27b391 fell on a host that starved the machine: they carried only 7,086 to 9,682 a second,
and `hot` ran there at a third of its usual speed on both builds.

Three last runs, on a machine like A at d18ec8e, with `PAGEFOLD_CACHE=32MB`, packs in a folder, and 20 s after 25:

| `fleet --databases 400 --rate 19200` | carried | server-side µs | for each core | client µs | round trips | KB in | read p50 / p99 ms | write p50 / p99 ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `--mb 4` | **10,398** | 540 | 1,850 | 404 | 2.28 | 15.5 | 6,291 / 17,695 | 6,390 / 17,826 |
| `--mb 10` | 18,888 | 471 | 2,120 | 515 | 2.29 | 15.7 | 1.1 / 67 | 14 / 110 |
| `--mb 10 --threads 4` | 18,866 | 468 | 2,140 | 554 | 2.29 | 15.7 | 0.9 / 3.8 | 12 / 106 |

A `pay` or `cancel` that finds nothing is not counted, so about 18,900 is the whole rate.

| commits a second | before | after |
| --- | --- | --- |
| `hot`, on A | 7,356; 7,346; 7,254 | 7,224; 6,966; 6,381 |
| `hot`, on a machine like A, at d18ec8e, on a cluster of its own | | 7,269; 7,189 |
| `hot`, on the starved host, at b27b391 | 2,483; 2,207; 2,617; 2,693; 2,850; 2,720 | 2,388; 2,239; 2,835; 2,960; 4,770; 3,041 |
| `hot --processes 1`, on A | 276 | 323 |
| `hot --keys serial --mb 50`, on A | 812 | 841 |

`hot` went from 7.7 round trips to 5.7, with the same aborts, and I had expected it to gain. On one machine it did not:
the two round trips saved are a small part of a cycle that is mostly the write to etcd. On A it came out 2 to 12% lower.
Those runs each followed two runs of `fleet` on the same cluster, and the others one at most. On a cluster of its own it
was within 3%.

## What is left

- **None of these runs met both limits on the p99,** 25 ms for reads and 100 for writes. The nearest missed by 6 ms. Of six later
  ones, three did, and three were seconds behind ([benchmark-runs.md](benchmark-runs.md#many-databases)).
- A process with one thread makes every read wait for any slow write before it. With four, the reads' p99 fell from 67 ms
  to 3.8.
- **The run of 4 MB above collapsed, with processors to spare,** and I have not found why. Its busiest database, which has
  only 40 resources, must have taken about 290 commits a second where 540 were offered: one for each write to etcd. It
  also had the fewest aborts. That fits a mistaken escalated lock, which lasts 60 s ([scheduling.md](scheduling.md)), but I did
  not see one. It may also be what ailed the other runs of 4 MB that were seconds behind.
- 10,000 transactions a second for each core would be 100 µs for each, which is about what 2.3 round trips cost alone.
