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
| a silent writer come back and lose | lengthens the lease for that table's ids, up to eightfold at a time, for a minute. For range locks that goes only for retries. |

The last is only for a process whose heartbeat is heard. At first it was for anyone, up to 30 s. One inserter that was frozen four times in a
row, for 0.3, 2, 8 and 20 s, then made another writer stand still for 0.06, 0.42, 3.2 and 16 s. A limit of 4 s bounded that, but starved
anything slower. Now a frozen process is waited for 0.5 s, and a live one up to five minutes. The heartbeat is a message of its own, and no
renewal. Otherwise every idle transaction of a live process would keep its locks, and not only those of a table that is known to need it.

**A class whose permits are all stalled is passed.** Waiters for one row could take every permit, and so keep out the writers of all other
rows. If no holder of a permit has committed for 500 ms, the line goes on without permits. The figures below are from before this rule.

**A lone statement that loses is run again as rows** (`sqlite/tracker.rs`). It used to be run again as pages, and so took the id of a
writer of rows, who was run again as pages in turn.

## Where it stands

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

## What is open

- **Writers of pages still pass writers of rows,** and FTS5 still holds up everybody: its transactions read rows first, so their snapshots
  can't move, and after four losses they take the whole database. With FTS5 the mix made 154 (32%), against 144 (20%). They need a lock on
  their trees, taken before their first read, which the owner would have to learn for their class.
- **Sysbench with 200 clients makes 0.69 of its rate with 32,** and we wanted 0.8. The mix makes 0.83 of it, and is unsteady. With plain
  `BEGIN` the mix still lost 6.5% (20% before): a transaction that may only read is never made to wait for a permit.
- A class that loses between 5% and an eighth of its attempts is not limited at all.
