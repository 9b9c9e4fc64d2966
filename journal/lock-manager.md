# Waiting without thrashing

[scheduling.md](scheduling.md) is about writers of pages, and [ids.md](ids.md) about rowid allocations. This entry is about how
writers wait, and about what happened to ordinary schemas with 200 writers of rows. Everything here is advice, and validation does not
depend on it.

## One lock table

The database, key ranges and pages each used to have a table and a queue of their own, and trees could not be locked at all. Now one table
(`scheduling/lock_table.rs`) has all four, and one rule: a request gives way to conflicting holders, and to conflicting waiters of an earlier
rank. A waiter stands behind one other writer, and asks again when that one moves on. Waits for ids and for reservations are edges of the
same graph (`wait_graph.rs`), so one walk finds any deadlock. The line for exact ids keeps its own list, since it has to add up the ids
before each place, but its holders stand in the table's queue for their tree.

Three things fell out of having one rule. A writer whose first obstacle would be a deadlock still waits for the others. A waiter is no obstacle
to one who already holds what it waits for. And a commit that holds no lock gives way to a waiter, so a stream of those can't starve it.

**That it is only advice is tested.** With `serve --schedule-at-random` the scheduler ignores a third of all obstacles, refuses or delays
requests, takes away what running writers hold, hands out wrong exact ids and falsifies its hints. Both serial replays run under that in every
test run. A run of 300 rounds, with 249,000 attempts, found no wrong answer.

## The problem

With 1 ms on every link, sysbench's `oltp_read_write` made 174 commits a second with 32 clients and 22 with 200. A transaction that adds
a comment and then touches its account, as Rails does, made 222 with 200 clients and lost half of its attempts. One client whose inserts
kept failing stopped a table, and an insert followed by a 2 s pause never committed.

## The rules

**Holders of ids get their locks in the order of their ids** (`scheduling/rows.rs`). Say A has id 7 and B has id 8, and both update one
account. If B's request happens to come first, A waits for B's lock, and B waits for A to commit. One must lose, and its id is given to a
newcomer, who meets the same fate. So in a tree where such holders often meet, B's request is held until A has made its own, or has asked
to commit. They still run side by side: B waits only for A's *request*.

**A class that thrashes is limited** (`scheduling/concurrency_limit/by_throughput.rs`). Writers of rows now have classes too, by the first
tree that they read, and wait in order before they hold anything. We do not steer to a share of losses. Sysbench's conflicts are real, and it
loses over 40% of its attempts at the best rate that we have seen. Instead the owner measures how many transactions are doing useful work, and
a class that loses an eighth of its attempts gets 2.5 times that many permits.

**The owner remembers by tree what each process used to learn by losing.**

| it has seen | and then |
| --- | --- |
| that a tree's rows often cost attempts | tells all writers to lock what they read there |
| that a table's writers often take another number of ids than they said | gives allocations without a limit, so the next writer waits and loses nothing |
| a process give back two allocations in a row that others counted on | does the same for that process alone, until it commits |
| a silent writer come back and lose | lengthens the lease for that table's ids, up to eightfold at a time, for a minute. For range and page locks that goes only for retries, [unless those can't be told](bugs/merges-starve-reader.md). |

The last is only for a process whose heartbeat is heard. At first it was for anyone, up to 30 s. One inserter that was frozen four times in a
row, for 0.3, 2, 8 and 20 s, then made another writer stand still for 0.06, 0.42, 3.2 and 16 s. A limit of 4 s bounded that, but starved
anything slower. Now a frozen process is waited for 0.5 s, and a live one up to five minutes. The heartbeat is a message of its own, and no
renewal. Otherwise every idle transaction of a live process would keep its locks, and not only those of a table that is known to need it.

**A class whose permits are all stalled is passed.** Waiters for one row could take every permit, and so keep out the writers of all other
rows. If no holder of a permit has committed for 500 ms, the line goes on without permits. The figures below are from before this rule.

**A lone statement that loses is run again as rows** (`sqlite/tracker.rs`). It used to be run again as pages, and so took the id of a
writer of rows, who was run again as pages in turn.

**A class of pages that loses although it runs one transaction at a time locks its trees,** all at once and before it reads them
(`scheduling/tree_locks.rs`). So does any transaction of pages after two losses. It used to take the whole database after four. That is what
keeps FTS5 from holding up the writers of other tables. One that has waited 500 ms for a single holder is passed until that has gone, or a slow
inserter would hold up every table on the waiter's list.

**In a deadlock, the one who has lost most often goes on** without its lock, since it will probably commit first.

**A commit passes those who only wait.** They have read nothing yet. It used to give way to all who had waited long, and an insert into a
nearly empty queue then stood behind everyone who wanted the head, holding its own rows and ids. Now it gives way only to a waiter that a
commit has already held up. In seed 1 of the generator, with 200 writers, that cut the longest wait from 8.5 s to 2.3 s. It also cut the
rate from 291 to 223, since each turn at the head now waits for one more write to the log. We chose not to starve anyone.

**Each process still learns by itself what a statement leads to.** A plain `BEGIN` and a `SELECT` look like a reader. Each
new process finds out otherwise by losing, once for each kind of transaction, and with 200 of them on a slow schema that is up to a tenth of all attempts.

| option | on the Rails-like mix with plain `BEGIN` and 200 new processes |
| --- | --- |
| **Each process learns by itself.** | 858 a second, with 7.4% lost |
| Take every new statement for one that may write. | A true reader then waited for a writer's lock, which a test forbids. |
| The same, but it locks nothing until it writes. | 898, with 9.8% lost. All had read the same head of the queue. |
| A process tells the owner, and a new one asks (c249a07, since removed). | 1,293, with none lost. It costs one round trip for each such statement in the life of a process. |

The first of those rows is from a quiet machine, and the others from a busy one. The first transactions of processes that all start at one moment still lose, since
nobody knows anything yet.

The last was the fastest, and lost on its promises. A process that had never written took a query for a writer's on hearsay, and was then busy for as long as another had the
exclusive lock. One large transaction taught that its kind needs pages, and short-lived processes never took that back. And a failure of the question itself was swallowed. It may
come back if hearsay can choose locks but never make anyone wait, and if the owner forgets what is not taught again.

## Where it stood before the lock table

An otherwise idle 32-core machine, three replicas under `scripts/far`, and one run of 6 s after 3 s of warming, from new processes.
"Before" is d0cd9aa. The figures are commits a second, with the share of attempts that were lost.

| | clients | before | after |
| --- | --- | --- | --- |
| sysbench, a million rows | 32 | 174 (44%) | 158 (42%) |
| | 200 | 22 (59%), some starved | 109 (45%), none over 5 s |
| add a comment, touch its account | 200 | 222 (50%) | 1,005 (0.0%) |
| a Rails-like mix | 32 | 926 (0.0%) | 913 (0.1%) |
| | 200 | 364 (19%), some starved | 756 (4.4%) |
| TPC-C, 10 warehouses, `WITHOUT ROWID` | 200 | 304 (3.8%) | 295 (0.7%) |

`pagefold bench hot --mb 50` ran six times on each side, alternately, for 5 s, in two batches. The first was against 661669c.

| | before | after |
| --- | --- | --- |
| random keys | 4,378, 3,355, 5,028; 4,021, 3,891, 4,778 | 3,695, 4,139, 3,691; 3,893, 4,179, 4,903 |
| serial keys | 3,542, 3,596, 3,947; 3,468, 4,087, 3,766 | 3,566, 4,147, 3,809; 4,536, 3,826, 4,219 |

## What else was tried

These are single 5 s runs with 200 clients on 8-core virtual machines, where one build's rate could differ twofold between runs. The old
code had sysbench at 18 to 25, the mix at 392 to 415 (21%), TPC-C at 196 to 289, and `fts5` at 129 to 163 (11 to 14%).

| | what happened |
| --- | --- |
| No limit at first, and a cut straight to twice the useful work after 4 losses in 128 | The mix had its best runs, 891 and 1,139 with no losses. Sysbench made 117 and 128. But TPC-C made 37, 350 and 115. |
| The same from a limit of 8 | Sysbench fell to between 9 and 19, and TPC-C made 125 to 244. We had blamed the controller, wrongly. Those who waited for a permit had views with room for only 256 new pages, so their snapshots could no longer move, and **all** lost. The room now grows with the number of writers. TPC-C then made 322. |
| 2, 2.5, 3 and 4 permits for each at work, on sysbench | 69 and 145; 146; 74, 122 and 138; 35. That is mostly noise. |
| Cutting at 3% of losses, down to one permit | The mix made 434 to 875. A cut seems to leave nobody to take a released id, so that those behind it lose, which brings the next cut. Hence the higher threshold, a floor of 4, and no wait for a retry while an id is free. |
| **One controller for rows and pages** | `blobs` lost 3% instead of 8%, but `fts5` lost 23 to 46% with a p99 of 6 to 10 s, and `hot --validation pages` 6.5% instead of 3.5%. So classes of pages keep their own steering, in the same permits and lines. `fts5` is back at 158 (12%). |
| Being alone after eight losses, and not four | Sysbench made 138 against 122. Beside FTS5, an unrelated write's p99 was 30 ms in one run and 1.3 s in another. Not kept. |

Two runs of the final design on those machines were worse than the old code's next run: TPC-C at 93 against 196, and
`hot --keys serial --mb 4` at 1,070 (0.7%) against 1,409 (0.1%). The idle machine did not repeat the first. The second has not been run again.

These came later, and are single runs of 4 to 6 s on a busy 32-core machine.

| | what happened |
| --- | --- |
| Giving rows up after one loss, for a kind that has never gone as rows (1a8c6b1) | A table's first row can't go as rows. So every new process went by pages 48 times, and they made each other lose. Removed. |
| Cutting a class at 4% of losses, to 1.3 permits for each at work | Seed 8 lost 7% instead of 19%, and made 202 instead of 337. Neither meets both limits. Not kept. |
| Letting a waiter pass those who came shortly before it, however long both have waited | `hot` with 1,000 writers made 4,462 against 4,474, with a longer tail. Not kept. |
| No lock for a read of keys alone, such as a foreign key's | No change in seed 8, whose deadlocks are between different parents. |

## What is open

[benchmark-runs.md](benchmark-runs.md#what-the-fixes-since-0f4ad6b-cost) has later figures for some of these workloads.

- **Where one row or range is the limit, more writers still make it slower.** A writer that has waited long has a cache that is far behind, and
  fetches its pages while it holds the lock. The owner could send them with the grant only if it knew the transaction's later statements.
- **A class that loses between 5% and an eighth of its attempts is not limited,** and one that loses more is steered to its best rate, and not to 5%.
- **A transaction that reads rows and then turns to pages can't move its snapshot,** so it loses beside any writer of its trees. A trigger that
  writes to FTS5 does that, until its kind is known to need pages. So does a connection's first use of a virtual table.
- **A change of over 512 KB goes as pages,** and with a hidden rowid it needs the table to itself for about 25 ms.
- **A process's first two runs of a `RETURNING` statement outside a transaction take the whole database.** Other processes could vouch for
  the statement. But a wrong guess there is an error that the application sees, and not only a wait.
- Who is alone, and who has whole trees, is recorded both in the lock table and beside it. Commits that wait for a reservation have a list of their own.
