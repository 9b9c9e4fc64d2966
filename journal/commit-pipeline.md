# Many writers on one database

## The problem

At aebd363, 200 writers of `hot` made 0.7 of what PostgreSQL does at `READ COMMITTED`. Three limits stand one behind the other: the time that a commit
takes in the owner's serial part, the processors, and the time that a transaction takes, since each writer waits for its last.

All figures are from `scripts/bench-commit` on 32 idle virtual cores. `hot` has 1 ms on every link, and 24 of the cores. `light` has no delay. Runs are of 6 s, and the changes were
turned off one by one in a running cluster. A run varies by about 4%.

## What each change gains

Each row adds to those above it. There was one run of each, and two of aebd363. Its clients, like all others here, ran without address randomization.

| | `hot`, a second | serial µs | `batch`, `write` and `apply`, ms | `light`, a second | serial µs |
| --- | --- | --- | --- | --- | --- |
| aebd363 | 8,173; 8,508 | | 2.5, 5.5, 2.2 | | |
| hashing in the precheck, and one head for each batch | 9,158 | 91 | 2.4, 5.1, 1.9 | 9,511 | 90 |
| no visit without a lock or an id | | | | 13,542 | 64 |
| prechecks on the newest pages | 10,674 | 68 | 2.4, 5.0, 2.1 | | |
| acknowledgements from the reactors | 11,117 | 66 | 2.2, 4.9, 1.6 | 15,124 | 57 |
| a thread for the sequencer | 11,547; 10,935; 11,033 | 52 to 57 | 2.4, 5.2, 1.4 | 18,052 | 41 |
| PostgreSQL, with 200 clients | 12,761; 12,182 | | | | |

With `AUTOINCREMENT` and exact ids, aebd363 made 5,942 and 6,002, and the last row 9,064.

**No visit without a lock or an id** (`served/passing.rs`). The serial part publishes what any writer would be told, and withdraws that in the very visit that grants a reservation or lets a writer be alone.
A step that only wants pages is then answered by its reactor, or by its relay. The scheduler must still hear of it: a holder of locks whose lease was not renewed would lose them, and a change of the schema would not wait for a writer
that it did not know. So the step leaves a *passage* in line with the requests, which wakes nobody. A queue of its own would be cheaper, but then a passage could overtake an abandoned request for the lock.
What is published lasts 10 ms, which also bounds the passages that can pile up. The one part that is no advice is `can_move`.

**Prechecks on the newest pages** (`validator/ordered.rs`). A database keeps the copy only once a precheck has gone stale. A page that is freed or staged is hidden in it, and only a commit with more than 64 of those suspends it.
The first idea was to suspend it for any, but every cancelled booking may free a page.

**The thread** (`owner/sequencer_thread.rs`) is lent after 100 ms in which the serial part was at work for 45% of the time, and given back below 20%. A server lends one for each eight cores, so a small one never does.
It spins, which costs 30 µs for a commit of `hot`. It gains `hot` about 3%, and `light` a fifth. With exact ids it gained more, but the run without it was disturbed by the host. Under `--schedule-at-random` every owner gets one, which puts it under the serial replay.

**Preparing a batch while it is written** (`history/state/ahead.rs`). The obvious way is to append it to the memtable, and hold the head back. But then the search for a time, folds, digests and feeds would each have to remember that.
Most of an append's 28 µs for each commit are in the page cache, where readers go by the version that wrote a page anyway. So only the cache is changed early, and the memtable never has a commit that is not durable.
The log writer does it itself, since it has nothing else to do meanwhile.

**Beside etcd's leader.** The planner already moved a database that commits often to the machine of etcd's leader, if that stays 60% idle. So small machines stay apart, and nothing moves the leadership.

**The Unix socket that never was.** ee53ce1a had the log go to a member on the same machine through a Unix socket. On a real machine that saves next to nothing over loopback. It was meant to keep `scripts/far` from adding a round trip
between two processes of one machine, as that never did between PostgreSQL and its log. But etcd 3.4.23 merges listeners that have one address, so `unix://127.0.0.1:2379` beside `http://127.0.0.1:2379` made no socket.
The server fell back on TCP without a word. `ss` showed that in a running cluster, and etcd alone does the same. **So every figure here has a round trip of 1 ms between the owner and etcd's leader.** The code has been taken out.
With the name `localhost:2379` etcd does make the socket, and what that gains was not measured. Whoever tries it must keep the fault check on TCP, since its partitions and resets reach no Unix socket, and must clear away a killed supervisor's folder.

## Why a write takes 5 ms

A lone write of this size takes 2.5 ms. Under load:

| | ms | how that was found |
| --- | --- | --- |
| the round trip to a follower | 1.0 | |
| the follower's fsync, and waiting behind another | 1.1 | etcd's own histogram says 0.85. With its files in memory a write took 3.9 ms for 5.0. |
| etcd's threads waiting for a core | 0.4 to 0.8 | At `nice -10` they waited half as long, and a write took 4.6 ms. They wait though six cores are idle. |
| etcd's own code, and the round trip of 1.0 to the leader | about 2.2 | What is left. The three members use 5.8 ms of processor time for a write of 50 commits, where a lone write takes 2.3. |

So no one cause is large. etcd passes a write through some twenty goroutines, and under load each begins on a core whose caches a client has just emptied.

## Tried, and not kept

| | `hot` | |
| --- | --- | --- |
| another write after 1.5 ms, beside those under way | 10,798 | 385 writes a second for 234. The wait for a write fell by 0.6 ms, and the write grew by 0.7. |
| the same after 1 ms, with four under way | 9,945 | |
| never a second write beside the first | 11,287 | No difference here. |
| time slices of 100 µs for etcd; and for the server too | 9,272; 11,126 | The first run was disturbed. A write took 4.9 ms in the second. |
| `nice -10` for etcd; and -5 for the server's threads | 11,375; 11,659 | About 4%, which is within a run's spread. It needs a privilege, and would starve the server on a machine of one core. |
| etcd with `GOMAXPROCS` of 2 or 1, for 4 | 10,106; 10,384 | A write took 5.7 ms, on a busier host. |
| another write after 2 ms, once batches were prepared early | 12,603 for 12,542 | 380 writes a second for 239, and no gain. |
| `nice` as above, again | 13,296 for 12,542 | So it does gain 4 to 6%. A write took 4.3 ms for 4.9. It is the next thing to build, for large machines only. |

## Where it stands

These are of e512f36a, with switches for the trial that changed nothing while off. The profile is that of `scripts/build-optimized`. There was one run of 5 s for each, unless three are shown.
aebd363 was not built with a profile, so compare it with the plain build. What the common addresses gain was not measured here.

| | aebd363 | plain build | with the profile | PostgreSQL |
| --- | --- | --- | --- | --- |
| `hot`, a second | 8,897 | 11,274, and 10,900 with no batch prepared early | 12,412; 12,604; 13,267 | 12,308; 12,537; 12,207 |
| its serial µs | | 58 | 46 | |
| its client's µs | 922 | 899 | 742 | 300 |
| its `apply` stage, ms | 2.0 | 0.8, and 1.4 with no batch prepared early | 0.7 | |
| `hot` with `AUTOINCREMENT` | 6,772 | 8,467 | 10,213 | |
| `light` | | 18,052, before batches were prepared early | 19,932; 20,012 | |
| `saas-queues` with loose ids | | | 10,875; 11,419; 11,396 | 8,806; 9,399; 8,912 |
| a lone writer of `hot`, just after those 200 | 120 | **106** | | |
| `fleet`: server side µs; p99 of reads and writes, ms | 485; 5, 35 | **521; 206, 247** | | |
| `blobs`, `bank`, `queue` and `counter` with 64 clients | 1,648; 1,604; 305; 293 | 1,939; 1,542; **266**; 297 | | |
| their aborts | 2.5%; 0.2%; 0; 0 | 2.7%; 0.1%; 0; 0 | | |

PostgreSQL's clients ran from the same program as Pagefold's, though the profile has none of their code. In the first series, from a plain build, it made about the same.

**Three figures are worse, and the causes have not been found.** The build has many other changes than these. The lone writer's client took 789 µs for 483, which suggests that it was still treated as one of many.
`fleet` was one run of 8 s after 4 s of warming up, with its packs in a folder. Both were [repeated](#the-three-worse-figures-again).

## The roofline

| limit, for `hot` with the profile | now | it allows, a second | the floor |
| --- | --- | --- | --- |
| serial time | 46 µs | 21,700 | 35 µs, as under `light` |
| processor time in all | 1,340 µs | 15,700 on 21 cores | the client's 742 µs against 140 |
| a transaction's time | 15.7 ms | **12,700** | 6.9 ms: 3.1 round trips, and one and a half lone writes. That allows 29,000. |

So `hot` is bound by its latency, at 2.3 times the floor. Of the 15.7 ms, 8.1 are the log, 1.6 are waits for locks whose holders wait for the log, 4.4 are round trips, and 0.7 the client.
Next come priority for etcd, no trip for `BEGIN IMMEDIATE` ([deferred-begin.md](deferred-begin.md)), and a log with fewer hand-overs than etcd's. No Raft library has been measured beside it.
The client's own code was not changed. Nor was it found why `hot` was 6% slower just before these changes than at aebd363.

## Attempts to break it

None of these found a loss, a wrong answer or a hang. All ran on debug builds.

- Ten writers split and freed pages for 70 s, beside large commits, `VACUUM` and two readers. Every few seconds etcd was stopped with writes under way, and often killed, so that some writes failed for good.
  Every row that was acknowledged or shown was there in the end, and `verify` passed. One run had 2,970 commits. The other had 2,009, with the sequencer's thread and a cache of 1 MB.
- A precheck may now see one page with two contents, which the editor had never met. 360,000 passes over pages that changed between reads gave no panic. A short form is in `format/tests/trees.rs`.
- Two rounds of the fault check had 13 partitions and resets, under `--force-rows`.

The sequencer's thread was not made to panic, nor lent and given back by real load.

## The three worse figures again

Two series on 32 idle cores compared cf0b0b7d, from before this work, with 450b43d9. They took turns, three times in each series, and each run had a new cluster. aebd363 was not run, and `fleet`'s answers were not checked.
Both were built without link-time optimization, to save time. **That was a mistake:** at 19,200 a second both builds then fell behind in every run, so the p99 of 206 ms was neither repeated nor refuted. Compare these figures only with each other.

The later build had switches for the trial. "All off" means no spare time for background work, no digests on standbys, no file of the present, no scout, no sequencer's thread, no batch prepared early and no step that passes the sequencer.
Answers from the reactors, the order of admission, the changes to scheduling and a tenant's turns had no switch.

| the host's delay of the cores, `vcpu_wait_s` | cf0b0b7d, in about 60 s | 450b43d9, in about 100 s |
| --- | --- | --- |
| first series | 2.6; 2.2; 16.7 | 4.7; 1.6; 67.2 |
| second series | 33.4; 12.7; 17.7 | 2.7; 15.2; 9.0 |

### The fleet's tail is a backlog from its start

The first series offered 19,200 a second to 400 databases with `--mb 2`, and counted 8 s after 4.

| | cf0b0b7d | 450b43d9 | no spare time | all off |
| --- | --- | --- | --- | --- |
| p99 of reads, s | 2.7; 0.4; 1.0 | 2.1; 1.1; 3.8 | 1.2; 0.9; 3.8 | 1.8; 1.3; 2.4 |
| the servers' µs | 356; 391; 377 | 405; 389; 411 | 400; 397; 406 | 389; 387; 388 |
| with etcd's | 448; 534; 485 | 509; 501; 515 | 512; 526; 510 | 496; 502; 491 |
| round trips | 2.87; 2.82; 2.75 | 2.97; 2.89; 3.01 | 2.86; 2.87; 2.99 | 2.90; 2.89; 2.92 |
| aborts | 31; 9; 17 | 63; 38; 69 | 50; 24; 61 | 46; 39; 53 |

Every run was already behind in its first counted second. So the second series offered 16,000, and counted 15 s from the very start.

| | cf0b0b7d | 450b43d9 |
| --- | --- | --- |
| seconds with a p99 of reads over 100 ms, which were always the first ones | all 15; 5; 7 | 8; 12; 8 |
| p99s of reads in the later seconds, ms | 5 to 41 | 4 to 12 |
| of writes | 23 to 82 | 22 to 86 |
| the servers' µs | 414; 431; 424 | 462; 450; 453 |
| with etcd's | 524; 589; 572 | 602; 580; 592 |
| the clients' µs | 1,202; 916; 938 | 976; 1,033; 986 |
| round trips | 3.02; 2.99; 2.98 | 3.16; 3.20; 3.16 |
| `prepare`, `batch`, `write` and `apply` in the last 5 s of the runs that had caught up by then, ms | 0.08, 5.7, 4.4 to 4.5, 0.8 | 0.10, 5.6 to 5.9, 4.1 to 4.6, 0.5 to 0.6 |

- **No stall came once a run had caught up,** in either build. The first guess, a starved thread that holds a lock, was wrong: only the sensor has a low priority, and it holds none. The backlog stays with all switches off.
- The likely reading of 206 ms against 5 is that the backlog outlasted 4 s of warming up in one build and not in the other. Warm `fleet` up for 15 s, and look at `by_second`.
- The later build was slower to catch up in four pairs of six, and the ranges overlap. It does make 2 to 9% more round trips, and had more aborts in five pairs.
- **The servers cost about 7% more,** by the medians of both series. With all off, half of that or more goes, which is within a run's spread. No one change was found to cause it.

### The lone writer is slower after a crowd

Each cluster ran one writer of `hot`, then 200, then one again, each for 3 s after 1, with 1 ms on every link.

| | cf0b0b7d | 450b43d9 |
| --- | --- | --- |
| before the 200, a second | 106; 105; 107; 96; 100; 103 | 96; 106; 93; 101; 99; 93 |
| the 200 | 5,402 to 7,217 | 7,449 to 9,145 |
| just after them | 104; 102; 105; 98; 104; 101 | **86; 91; 96; 89; 84; 90** |
| its client's µs | 759 to 990 | 1,045 to 1,344 |
| its `prepare` stage, µs | 23 to 66 | 105 to 166 |
| once more, straight after that | 103; 102; 101 | 101; 96; 91 |

So that loss is real, and about 13%. Before the crowd the ranges overlap. In one run each, it made 87 with no spare time, 87 with no scout, and 103 with all off.
But `prepare` took over 100 µs in all three, and in the further run it still took 97 to 149.

The chief suspect is 9e8c4417, since which other writers are [remembered for ten minutes](few-busy-errors.md#a-quiet-site) and not for 2 s. The lone writer would then go by rows, which costs just those two times.
That would be the price of a quiet site without busy errors, and might be part of the fleet's cost too. It had no switch, so **this is not shown**. Compare `row_share` next. No code was changed.

It was that rule. [notices-and-new-processes.md](notices-and-new-processes.md) has the cure, and later figures.
