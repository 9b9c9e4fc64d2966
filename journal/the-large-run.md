# The large run

**The target is missed.** 500 machines of two cores started and loaded untended, and gave no wrong answer. But of 80,000 transactions a second they served 45,700, or 59,500 with larger pools of threads.
No run met the limits on latency. There were two causes: the line of exact ids in the busiest databases, and one etcd group that did not recover from its hosts' theft.

[Half the fleet](rehearsals.md#half-the-fleet) had fallen behind through its busiest database.

## The questions

One machine can't answer these, since they depend on stolen time and on what a packet costs.

1. Does the cell of the busiest database carry its share, which is that database's 5,900 transactions a second and 4,100 for 220 others? That takes 16 storage machines and 20 for applications.
2. Does the whole fleet carry 80,000 a second for five minutes, within the limits?
3. How long is the p99 abnormal after a rack loses power at that rate?

| minute | the whole fleet |
| --- | --- |
| 0 | Start the machines, and then the cluster. |
| 5 | Load 4,000 databases. |
| 10 | Offer 80,000 a second for five minutes, after a minute's warm-up. |
| 17 | The same for two minutes, in which a rack loses power and returns. |
| 21 | Check every database, gather the results, and give the machines back. |

## One cell

These are single runs of 40 to 60 s on the same 36 machines, with 27 GB of files. Servers were restarted for each build, and collection had more to do each time, so the rows don't show each change's gain.
Answers were checked, but not the databases afterwards.

| build | served of 5,900 | its writes: p50; p99, s | the others' p99 of reads; writes, ms | storage machines busy |
| --- | --: | --- | --- | --: |
| d4e1351d | 5,938 | 1.1; 7.7 | 58; 322 | 54% |
| with [the quick log](quick-log.md), and [ranges out of strict order](busy-rows.md#1-strict-order-among-ranges) | 4,333 | 8.1; 33 | 82; 528 | 56% |
| and new placement, waiting aside, and [readers apart](backlogs.md) | 4,385 | 18; 30 | 98; 598 | 60% |
| the same, with loose ids | 5,079 | 6.9; 17 | 152; 590 | 73% |
| with exact ids, and [no turns for a frozen holder](busy-rows.md#2-one-frozen-holder-made-a-whole-table-take-turns) | 5,772 | 1.9; 16 | 123; 440 | 68% |

So the rehearsal did not pass, and **no later build beat the first.** We ran the fleet all the same, since only that could show what else gives way.

## The fleet

1,000 machines could not be had, so there were 500 of two cores. 350 were for storage, in six racks and 21 cells, and 150 ran 300 processes. They had TLS, tokens, `AUTOINCREMENT`, and 4,000 databases with 490 GB of files and a window of 60 s.
The build had the code of 8f7f0e09 without 93f6af5d, with a trace of the scheduler, and without link-time optimization or a profile. A round trip took 2.3 ms, which makes the limits 57 and 230 ms in place of 25 and 100.
The tunnel and the kernel took about a quarter of a storage machine's time. Hosts took 7% on average, and over half from some machines. Nothing was moved by hand.

The cluster was healthy 27 s after its start, and the load took 240 s. The runs are in their order, and each began with a ramp of 30 to 60 s.

| offered, and for how long | served | aborts | reads: p50; p99 | writes | I/O errors; unknown outcomes |
| --- | --: | --: | --- | --- | --- |
| 80,000 for 100 s | **45,676** | 16% | 23 ms; 95 s | 227 ms; 101 s | 0; 0 |
| 80,000 for 300 s, with 128 threads and 64 for one database | **59,458** | 23% | 7 s; 175 s | 12 s; 216 s | 486; 6 |
| 40,000 for 150 s, with group 9 still unwell | **9,677** | 27% | 10 s; 122 s | 11 s; 124 s | 66; 22 |
| 40,000 for 110 s, and a rack is lost | **31,639** | 4.5% | 13 ms; 13 s | 75 ms; 14 s | 203; 0 |
| 40,000 for 150 s | **35,912** | 3.0% | 9.7 ms; 22 s | 59 ms; 23 s | 0; 0 |
| 80,000 for 100 s, with loose ids in the ten busiest | **45,307** | 10% | 31 s; 60 s | 31 s; 65 s | 671; 0 |

After the fifth run **all 4,000 databases passed their checks,** in 149 s, and held what had been acknowledged. The sixth had only its answers checked. All 64,779 reads of the past that were answered were right, and 702 failed with an error.
Collection ran, and freed 11.6 GB in the second run. Nearly all aborts are refusals for overload or for an outage. Random keys were not run.

One more run never began, since its starting time had passed. Some of the benchmark's attempts to open a database failed while its group was unwell.

### The line of exact ids

The busiest database needs about 1,400 commits a second, and made 846 in the first run. Its owner had no other database and 22% of its machine idle, and it had 12 to 16 relays.

| mean ms at that owner | to be admitted | for locks and ids | for earlier ids | for the write before | the log's write |
| --- | --: | --: | --: | --: | --: |
| the first run | 59 | 156 | **188** | 7 | 18 |
| the second | 45 | 172 | **202** | 5 | 13 |
| the sixth, with loose ids | 76 | 13 | 2 | 28 | **64** |

A commit waits for the holders of all earlier ids, and among 150 machines and a dozen relays some are always slow. Ten to fourteen holders a second were passed, each after 50 ms or more. A booking keeps its slots meanwhile,
so the busiest resource changed hands only 35 to 50 times a second. Its line grew, and then held ever more of the applications' threads. In the second run the next database fell behind in the same way.

**The log was not the wall with exact ids,** as [we had thought](rehearsals.md#where-the-time-goes). With loose ids it was: the database had another owner by then, with 10% of its machine idle, and its group took 64 ms for a write. It made 813 commits a second.
Group 9 was unwell in that run too, so it does not show what loose ids can carry.

Once, a writer that had timed out again and again was given the whole database, which stopped it for 3 s. f6681c21 cures that, and has not run on these machines.

### A group that stayed down

From 205 s into the second run, group 9 hardly served while any load was offered. Hosts were taking 40 to 58% of two of its three voters, and its leader was full. It was healthy after the load had ended,
and failed again 97 s into the fifth run. Its databases, some 190, then held the applications' threads, so **one slow group in 21 slowed the whole fleet.**
[Clients' lookups](lookups-in-a-slow-group.md) probably kept it down. They are now held back, which has not run on these machines either.

Until then the fifth run carried its 40,000. In its median second, the databases other than the busiest had p99s of 92 and 295 ms.

### The rack

This was at 40,000, since 80,000 was not carried without a fault. 59 machines were cut off at 23 s, and their programs killed at 37. The links came back at 63, and the programs at 67. Unsynced writes were not dropped, so it was less than a loss of power.

The other machines served over 80% of the load in all but one of those seconds. But the p99, less the busiest database, went from about 85 and 200 ms to 2 or 3 s, and **was never normal again.** After the rack's return the rate fell, to under a tenth from 96 s on.
Group 9's databases were among the first to fail, and we can't tell the two faults apart. The cluster was healthy 73 s after the restart, and 30 s after the load had ended.

## What to try next

1. **Replace a voter that stays robbed,** or move databases out of a slow group. Today only the lead moves, and a database's id names its group.
2. **Take slow holders out of the line of ids.** A transaction that never reads its new id could get it at the commit, and so hold up nobody. That needs the extension to know that the id was not seen.
3. Find out whether applications or relays make those holders slow. If relays do, give the busiest database's relays machines of their own.
4. Run the fleet with random keys, and with loose ids on sound groups.

The cell took 35 core-hours, and the fleet 760.
