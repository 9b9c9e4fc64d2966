# The busiest cell on real machines

## The questions

One machine can't answer these, since they depend on stolen time, on unequal processors and on what a packet costs.

1. Does the cell of the busiest database carry its share with the fleet's 300 processes? That is 5,900 transactions a second for that database, and 4,100 for 220 others.
2. Did the build explain why one earlier cell fell behind and another did not?
3. Which changes gain anything there?
4. Once it does carry its share: does the whole fleet carry 80,000 a second, and how long does a rack's loss spoil the p99?

## The machines

There were 16 storage machines in four racks and 20 for applications, all of two cores, with TLS, tokens, `AUTOINCREMENT`, exact ids and a window of 60 s. Three were voters, and 13 had a server and an OSD.
The busiest database had 300 processes of 64 threads, and the others 20. Two runs of `scripts/fleet` drove them side by side. The builds were `cargo build --release`.

The quickest processor ran a loop three times as fast as the slowest. Hosts took up to 29% of a storage machine, and up to 49% of an application's, for minutes on end. Every packet passed a tunnel on the machine's own cores.
An echo took 1.5 ms at the median, 2 to 4 on average, and 9 to 24 at the 99th percentile. **Each row below is one run,** of 20 to 30 s after a warm-up, and hosts' theft differed between any two.

## Where the time went before any change

This is d023cb0e.

| the owner | offered | served | aborts | reads: p50; p99, ms | writes | most stolen from applications |
| --- | --: | --: | --: | --- | --- | --- |
| slow, three runs | 5,900 | 4,782 to 5,274 | 33 to 53% | 52 to 80; 449 to 35,914 | 524 to 4,063; 24,117 to 61,866 | 18, 6% in the last |
| quick | 5,900 | 5,914 | 0.5% | 14; 71 | 85; 412 | 32, 8% |
| quick | 5,900 | 5,844 | 1.6% | 25; 258 | 270; 2,146 | 49, 20, 20% |
| quick, with no other load | 5,900 | 5,877 | 0.1% | 12; 60 | 59; 238 | 32, 31% |
| quick | 8,850 | 6,791 | 45% | 23; 14,221 | 2,605; 30,409 | 49, 19, 11% |

| mean ms at the owner | to be admitted | for locks and ids | for earlier ids | for the write before | the log's write | a relay's question |
| --- | --: | --: | --: | --: | --: | --: |
| slow, and behind | 101 | 53 | 77 | 13 | 27 | 20 to 40 |
| quick, and calm | 0 | 4 | 14 | 6 | 17 | 7 to 12 |
| quick, at 8,850 | 46 | 36 | 57 | 5 | 14 | |
| the least that these links allow | 0 | 0 | 0 | 3 | 7 | 3 |

The limit for a booking is its three trips through a relay and one write of the log, or about 25 ms. The calm median was 3.4 times that.

| % of one core, of two, when calm | our threads | etcd | Ceph | the tunnel | idle |
| --- | --: | --: | --: | --: | --: |
| the owner | 68 | | 11 | 60 | 32 |
| a relay, which owns some 20 other databases | 40 to 65 | | 10 | 50 | 20 to 80 |
| etcd's leader | 18 | 61 | 4 | 50 | 44 |
| an application machine | 35 | | | 30 | 125 |

So there were three walls:

- **The owner's two cores.** It had 4,800 packets in and 4,500 out a second, and the tunnel's cost followed packets and not bytes. A slow owner could not keep up.
- **The line of ids behind a few robbed application machines,** which held a quick owner to 1,830 commits a second while it was 29% idle.
- **A backlog fed itself.** With 19,200 threads at the database, application machines went from 33 to 55% busy, holders' steps grew, and it made fewer commits than when calm. Three of six restarts of the servers ended so.

## The build was not the difference

These are f55e6207, on the same machines and the same quick owner.

| | served | writes: p50; p99, ms | a client's µs for a transaction of the busiest; of the others | the owner's reactor, % of a core |
| --- | --: | --- | --- | --: |
| no link-time optimization | 5,908 | 141; 1,188 | 1,287; 966 | 37 |
| `cargo build --release` | 5,863 | 120; 696 | 1,055; 803 | 37 |

It saves clients a sixth. The choice of owner matters far more.

## What each change gained there

Servers had to be restarted for most pairs, and hosts' theft then changed more than the code did. Only settings that took turns within one run gave clear answers.

| change | with it | without | verdict |
| --- | --- | --- | --- |
| [A second write of the log under way](the-logs-write.md) | 30 to 35 ms in the log | 24 | deleted in fcf1c5ee |
| [Pressing writes](the-logs-write.md), in 116 pairs | 15.3 ms | 20.6 | kept |
| [Kept places](spacing-of-ids.md), at 8,850 | 1,386 commits a second | 1,396 | deleted, with leads |
| [Passing stragglers sooner](passing-sooner.md) | 1,827 to 2,462 | 1,363 to 1,842 | kept |
| [Summed reports](packets.md) | a median write of 98 ms | 98 | kept, for its fewer packets |
| [Fewer moves after a restart](bugs/moves-bring-about-moves.md), and relays that come back together | none of five restarts fell behind | three of six | kept |
| OSDs and gateways that give way | the reactor waited 0.2 ms for a core | 0.2 | deleted |

**Not paired on real machines:** the open line, the intake's new count, a relay's wider gap, shares and rests of relays, the move to a faster processor, and [the rules for busy rows](busy-rows.md). They rest on models and counts.

## Where it stands

This was a third cell of 36 machines, with the same load. The first seven rows are of 4d0e3eee, and the last three of a2b2764e. All databases passed their checks after the seventh, as those of the first cell had.

| the owner | offered | served | aborts | writes: p50; p99, ms | for earlier ids, ms | most stolen from applications |
| --- | --: | --: | --: | --- | --: | --- |
| the planner's choice | 5,900 | 5,884 | 0.5% | 64; 281 | 12 | 19, 15% |
| a quick one, by hand | 5,900 | 5,904 | 8.0% | **401; 8,225** | 74 | 49, 16% |
| a middling one, by hand | 5,900 | **5,628** | 28% | **1,704; 25,428** | 124 | 59, 16% |
| a slow one that lost 33%, by hand | 5,900 | **4,399** | 62% | **4,751; 34,341** | 160 | 34, 27% |
| the slow one | 8,850 | **5,385** | 57% | 3,473; 30,671 | 93 | 46, 29% |
| the middling one | 8,850 | **6,947** | 43% | 3,080; 25,428 | 75 | 53, 25% |
| the quick one | 8,850 | **8,344** | 19% | 1,573; 17,433 | 60 | 23, 19% |
| the quick one, left to the planner, after a restart | 5,900 | 5,883 | 3.1% | 94; **1,278** | 38 | 63, 15% |
| the same again | 5,900 | 5,896 | 3.6% | 82; **1,040** | 31 | 60, 9% |
| the same | 8,850 | **6,164** | 51% | 2,834; 29,491 | 85 | 59, 42% |

**Both targets for the cell are missed.** The worst of three owners was to give writes a median of 0.1 s and a p99 of 0.5 s, and to carry 8,850. Only the planner's own choice met the first, and only while no application machine lost over a fifth.
The runs by hand began some 40 s after their move, and two of those owners still had 15 other databases.

**What stands in the way** is the wait for earlier ids, which follows the most robbed application machine, and then the cell's processors. At 8,850 its 13 servers are 75 to 80% busy before any theft, and a quarter of that is the tunnel.
A machine that loses 60% of its time has a twentieth of this cell's load, and so makes the p99 by itself.
