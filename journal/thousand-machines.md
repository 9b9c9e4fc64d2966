# The fleet on 60 and on 500 machines

23cab19 [collapsed twice on 270 machines](fleet-runs.md#270-machines-on-23cab19), at 9,000 transactions a second. [Placement](placement.md),
[waiting](waiting.md) and [failover](lost-machines.md) have been redesigned since, and pass their scenarios on one machine.

## The questions

One machine can't answer these, since its processes share cores, a disk and a loopback device.

1. Does the planner put the busiest databases on large machines by itself, and soon enough, when capacities are real?
2. Can one owner carry the busiest database's 5,900 transactions a second over a real link with TLS?
3. Does a rack's loss of power stay a short stall, with several cells and their OSDs peering?
4. Does all of that still hold with 20 cells, 700 servers and some 200,000 links?

The first three need only about 60 machines. The fourth needs the whole fleet, and is tried only once the rehearsal passes untended.

## The timetable

Every step is a command of [scripts/fleet](../scripts/fleet). The rehearsal has 6% of the load, in six racks and two cells.

| step | minutes on 1,000 |
| --- | --- |
| start 630 machines of one core and 70 of four for storage, and 300 of one core for applications | 11 |
| copy the build and the configuration | 2 |
| become healthy | 2, at most 5 |
| load 4,000 databases of 600 GB | 4 |
| 80,000 a second for five minutes, after a warm-up of one | 7 |
| a rack loses power at that rate, and returns | 5 |
| check every database | 3 |
| gather the results, twice | 3 |
| if time is left: no skew, and more load | 3 for each rate |

If the cluster is not healthy after five minutes, or a run collapses, gather the logs, check the databases and stop.

## The machines

They are virtual, with 4 GiB of memory for each core and 8 GiB of disk for data. Their speed differs by up to a factor of two, and a host
sometimes takes a fifth to a half of a machine's time for other tenants. A round trip takes about 2 ms, through a tunnel that runs on the
machine's own cores. On a busy owner the tunnel costs 1.3 times as much as the server. Each figure here is from one run.

## The first rehearsal, on 6369f391

There were 43 storage machines, seven of them with four cores, and 20 with one core for applications. They had 240 databases and 29 GB of files.
The cluster was healthy after 26 s, the load took 158 s, and the check 130 s.

| run | served a second | aborts | p99 of reads; writes, ms | longest, s |
| --- | --- | --- | --- | --- |
| 5,000 a second for 150 s, with disk caches of 2 GB | 5,008 | 0.17% | 55; 178 | 3.2 |
| the busiest database alone, at 5,900 a second | 5,565 | 0.16% | **21,000** | 23 |
| 5,000 a second, and a rack is off for 40 s | 5,000 | 0.42% | 1,600; 1,900 | 9.0 |
| 5,000 a second after a power cut of all, with caches of 3 to 6 GB | 4,994 | 0.11% | 35; 119 | 0.9 |

The limits at this round trip are 48 and 190 ms. **Nothing collapsed,** and there was no I/O error. The cluster was healthy 25 s after the rack's
return, and 37 s after the power cut. Every database passed its check after the third run. The fourth came after the check, so only its answers were
checked. The report added its commits to the ledger all the same and called them missing, so a run now discards an earlier check.

Nearly every bad second outside the fault was the planner's doing. Its simulation had none of these causes:

- **It moved the busiest databases to small machines to relieve a full cache.** Large machines had been given four times the databases, on the
  same disk. While the load was still rising, ranks 1 to 5 looked small enough for one core, and came back after stalls of 3 s.
- **It did not count what the network costs.** The busiest database's owner showed "1.1 of 1.3 cores" on a machine with four, and was just keeping up.
  An equal machine that was idle looked twice as large. The database went there, cold, and stayed overloaded to the end. The one large machine without
  etcd was never used.
- **A standby that was called warm was cold.** A disk cache that was three quarters full silently copied nothing. One move held up the writers for 18 s.
- **It gathered busy databases on etcd's leader** to save writes, until that machine was two thirds busy.

Other findings:

- A write to the log took 10 to 16 ms from other machines, and 4 to 6 beside the leader. A leader used 0.3 cores when its cell was idle.
- Takeovers took 1 s in one cell and 3 s in the other. The first guess was that calls waited for the lost etcd follower. In fact the host was taking 60% of the leader's time.
- Each `status` made the busiest owner refuse requests for a second. Its machine had a monitor, whose supervisor ran `ceph` several times, at 0.39 s of
  processor time each. The same question through Ceph's Python library takes 0.09 s, so the frequent ones now go that way.
- Running OSDs and gateways at a nice value of 8 for a minute gained nothing that could be seen: a second's p99 of reads was 19 to 38 ms in the median, and 22 to 56 without.

## The second rehearsal, on 69251df3

The machines and the data were as before, with the default disk cache and a planner that had been [mended](placement.md). A run of 200 s at 5,000 a second
**met every limit, though a rack was off for 39 s of it:** 0.11% aborts, and p99s of 28 and 93 ms. Most of the rack's databases stalled for 1.5 s, and three for 4.5 to 5.7 s.
The cluster was healthy 18 s after the rack's return. Answers were checked, but not the databases afterwards.

### The busiest database did not recover from a short stall

This time its 5,900 transactions a second came from 300 processes of 32 threads. It left its small machine after 4 s, and carried them for 78 s at 70% of four cores.
Then one slow second tipped it into an overload that did not end. Two seconds of twelve busy loops on the owner's machine brought that about at will, on smaller clusters too:

| build | applications | commits a second after the stall, of 1,400 | requests a second, of 11,500 | writers in the sequencer |
| --- | --- | --- | --- | --- |
| 69251df3 | 20 machines | 330, and then 50 | 28,000, and then 44,000 | 3,400, and then 8,192 |
| a limit on writers, and no heartbeats from those who wait | 20 machines | 600 to 1,100 | 10,000 to 17,000 | about 260; once 8,192 |
| the same | 100 machines | 1,000 to 1,350 | 12,000 to 19,000 | under 160 |
| and a gate that opens slowly | 60 machines | **1,680, and all was normal 2 s later** | 15,000 | under 220 |

- **Thousands of writers were let in.** Their concurrency limit had grown to its ceiling while nobody lost. Each locked its slots and then queued for an id.
  A database now takes in about 256 writers while its lines are long (`scheduling/intake.rs`). That is just above the 200 with which `hot` does well; no other value was tried.
  The first version lifted the limit when the lines stood still for half a second, and one such moment let 8,192 in. It now rises by four in a tick.
- **Each writer that had lost once sent ten heartbeats a second,** even while it waited for an answer. By the count of requests that were no read, turn or commit, that came to some 34,000.
- **The second row blames the product for part of the rig.** With 480 threads on one core, a holder of an id was often kept from running, and its whole line with it.
- **An overloaded owner sent 24 KB for a transaction, and not 17.** As read in the code, each thread that begins is told of all the commits that its process has missed. A process that had been
  refused soon had several asking at once, since its gate opened by one for each round trip. The gate now takes a second to double.

The last row does not show the gate's gain by itself. Its owner had a machine without etcd, its build had other savings in the server and the client, and its processes had 20 threads.

## The run on 500 machines

No more than 500 machines could be had. So they were made larger, to the same 1,210 cores: 30 of one core, 300 of two and 70 of four for storage, in six racks and 20 cells,
and 100 of three for 300 processes of 64 threads. The build was 4e57107a with the gate and the limit on writers of 83604750, without link-time optimization.
Nothing was moved by hand.

**It did not come up untended.** `status` failed for 100 s, each time naming a few monitors and managers. The script that asks Ceph through its library printed its answer and then
failed, most likely in the library's threads as Python ended. With six monitors the rehearsal's `status` had simply succeeded at a later try. We had Python on those machines end without
its clean-up, as the script now does, and the cluster was healthy at the next look, 155 s after its start. Loading 4,000 databases with 490 GB of files took 357 s; 95 of the 100 loaders were done by 300.

| run, with 80,000 a second offered | served a second | aborts | p50 of reads; writes, ms | p99 |
| --- | --- | --- | --- | --- |
| 300 s after a warm-up of 120 | **34,043** | 4.3% | **122,000** | **210,000** |
| 300 s after 100, with the two changes below | 80,043 | 0.17% | 5.7; 31 | **1,780; 2,010** |
| 120 s after 40, and a rack of 67 is off from 22 to 70 | **77,352** | **1.15%** | 24; 99 | **10,200; 11,100** |

No run had an I/O error or a commit of unknown outcome. Afterwards all 4,000 databases passed their checks in 135 s, and held exactly what the three runs had had acknowledged.
All 41,136 reads of the past that were answered were right. Eleven more were busy, in the second run's warm-up. The cluster was healthy 18 s after the rack's return.
One storage machine was lost at the very end, before its figures were gathered.

### Why the first run failed

The busiest database had been created on a large machine with an etcd follower. A machine without etcd had a fifth more room, and the planner wanted a quarter. At the full rate its owner was
just overloaded, and from then on it served only 2,600 a second. Every application's threads ended up waiting for it, so the whole fleet ran at that share of its load.

The slow gate had not cured the kind. A profile of the owner showed sorting as its largest cost, and it sent 33 KB for each transaction. **A request to begin named the version that its process had seen
before its wait at the gate,** which by then was seconds old. So each thread was sent seconds of changed pages, and the longer the line, the more each transaction cost. The request is now brought up to date after the gate (4e84cff4).
Half of the owner's requests were notices. By the code, most were reports for `pagefold queries`, which count waiting as work; they now wait while the gate is narrow.

The second change lets a database that takes a whole core move for 8% more room. All servers were killed and restarted to take it up. The busiest database happened to reopen on a machine without etcd,
so **the run does not show that the planner would now find one,** nor what either change gains by itself.

### What the second and third runs show

The fleet carries its load, and no longer collapses: an overloaded owner now makes up to 1,700 commits a second, where it made 640. The median storage machine was 31% busy, and 198 collections freed 2 GB.

![Throughput and latency in each second of the steady run](fleet-steady.svg)

**The p99 limits of 48 and 190 ms were missed by far,** chiefly through the busiest database. It had 345,000 slow requests, and the next had 4,600. It takes 70% of the largest machine, about half of that outside the server. Whenever its log slowed down or its host took
time away, it fell seconds behind, and needed up to 50 s to catch up. That happened four times in five minutes. Even the median second had p99s of 61 and 197 ms; 114 of the 300 met the limit for reads, and 147 that for writes.

![Throughput and latency through the loss of a rack](fleet-rack.svg)

The lost rack had the busiest database, which its standby took over about 3 s after the first links were cut. The fleet served under 80% of the load in three seconds then, and in four later ones. But that database never worked off its queue in the
remaining 95 s, and its lag grew to 15 s. There was no time left for a run without skew.

What would help next is room for that one database: fewer bytes than its 17 KB for a transaction, or one machine with eight cores.
