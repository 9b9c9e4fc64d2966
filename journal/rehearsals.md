# Rehearsals for the whole fleet

[The last runs](where-the-time-goes.md) found that etcd's leader is the wall on machines of two cores. One machine can count its calls, but can't say what they cost where each packet passes a tunnel.

**Half the fleet now starts, loads and survives a rack's loss with no wrong answer, but it does not carry its load.** It served 14,000 to 19,000 of 40,000 a second. The wall has moved from etcd to the busiest database.

## The questions

1. What does a smaller cell gain by itself, with no other change?
2. What do the cuts in etcd's traffic gain, and does a write then meet its limit at a cell's share of the load?
3. With relays on by default, does the busiest database settle, and carry 5,900 a second within the limits?
4. How long is the p99 abnormal after a rack loses power?
5. Do a few hundred servers start, load and serve untended?

The first four need about 47 machines, an eleventh of the fleet. The fifth was asked of half the fleet.

## The machines

All have two cores, with TLS, tokens, `AUTOINCREMENT`, databases of 24 MB on average and release builds without link-time optimization. Each cluster had other hosts, and each figure is from one run of
[scripts/fleet](../scripts/fleet), so rows of different clusters are only roughly comparable. The limits of 25 and 100 ms grow with the round trip, which took 2.6 to 4 ms.

## Cells of eleven

This is 75bab9c5 with `--cell-size 11` and no other change: three cells of three voters and eight servers, and 14 application machines. Answers were checked, but not the databases afterwards.

| 7,300 a second for 45 s | served | the log's write; the wait for it, ms | reads: p50; p99 | writes |
| --- | --- | --- | --- | --- |
| no skew | 6,976 | 15; 10 | 9.9; 10,224 | 58; 10,551 |
| with skew | 7,218 | 15; 8 | 8.7; 2,867 | 78; 3,293 |

**The log's write fell from 78 to 248 ms to 15.** Leaders were still 72% busy. The tail had two other causes, which the log had hidden:

- **Hosts took 42 to 59% of the time of five servers,** for minutes on end. The share did not follow a machine's own load, so it is their other tenants' doing. Those servers lagged 80 to 330 ms, the others 10, and the planner left 15 databases on each.
  That alone gave sound application machines a p99 of 190 ms for reads.
- **Three application machines fell seconds behind.** Two lost half their time to their hosts, and one had a processor half as fast. Each offers its share however slow it is, so they make the whole p99. `report` now names such machines,
  and later runs have two application machines for every three of storage. A transaction cost a client 985 µs, half of it in the kernel, with 27 context switches on the machine.

## One cell with the funnel, and relays by default

This is 0492634f with the first form of the funnel, on 30 storage and 20 application machines with 400 databases. Afterwards every database passed its check, and no application machine had fallen behind.

| run | served | the log's write; the wait for it, ms | reads: p50; p99 (limit) | writes |
| --- | --- | --- | --- | --- |
| 7,300 with skew, 40 s | 7,304 | 34; 20 | 5.5; 253 (65) | 72; 676 (260) |
| 5,900 on one database, 40 s | 5,889 | 12; 5 | 9.1; 129 (72) | 74; 639 (290) |
| 7,300 for 70 s, and a rack is cut off at 57 | 7,299 | 26; 15 | 6.6; 375 (72) | 65; 786 (290) |

- **The funnel takes the write to 34 ms with 27 servers.** A server with few commits saw 9 to 16 ms, so the rest was waiting in the funnel.
- **The busiest database settled on seven relays, and did not move.** Its owner was 39% idle. Reads met their limit on application machines whose hosts left them alone, at 25 to 36 ms. Writes waited 32 ms on average for earlier ids,
  and had bursts of a second every ten seconds or so. A holder of an id on a robbed machine holds up all later ones.
- **The planner emptied the robbed servers,** but made 55 and 79 moves in the two runs with skew, and the seconds with moves had p99s of 100 to 600 ms. Calm seconds had about 60 and 200. Ten of 27 servers ended with almost nothing.
- **The rack had the busiest database's owner and a voter.** One second served under 80% of the load, and the longest wait was 9.4 s. The p99 was not normal again in the 13 s that were left, since the fault came later than meant.

## Half the fleet

There were 150 storage machines in nine cells of 16 or 17, and 100 application machines with 200 processes of 64 threads. They had 2,000 databases of 72 GB, and a round trip took about 3 ms.
**It came up untended:** every server served after 18 s, `status` passed after 29, and the load took 91. A commit's log write took 10 to 35 ms in most cells.

| cluster and build | offered | served | aborts | the busiest database's commits a second | what else |
| --- | --- | --- | --- | --- | --- |
| A, 8a99e636 with the funnel's second form | 40,000 | **13,777** | 24% | 120 to 750, of about 950 needed | A rack was off for 42 s. All were healthy 21 s after its return. |
| A, with loose ids in the four busiest | 40,000 | 30,013 | 5% | 330 to 870, with two stalls | Its group's log took 60 to 260 ms, after a leader's disk had been slow. |
| A | 5,900 on one database | 5,869 | 0.1% | all | Its relays were warm. The p99s were 88 and 1,794 ms. |
| A, 98fb0a7e, which passes frozen holders of ids | 40,000 | **15,930** | 21% | 90 to 700 | It tipped over at 60% of the load, with its relays in place. |
| B, with [the window of ids left open](ids-in-overload.md) | 40,000 | **18,811** | 17% | 120 to 710 | It began on a robbed machine, and took 30 s to leave that. |
| B | 10,000 on one database | 5,255 | 18% | 1,270 | The log's write took 11 ms. |

Nearly all of those aborts are refusals for overload. Every database passed its check after the first run and after the last. In the others only the answers were checked.
The check of the run with loose ids complained that ids were out of order, in just the four databases where they were allowed to be.

### Where the time goes

These are the shares of the cores' time in B's run at 40,000, and the mean stages at the busiest database's owner.

| machines | our programs | etcd | Ceph | network and other | stolen | idle |
| --- | --- | --- | --- | --- | --- | --- |
| storage | 7% | 4% | 7% | 16% | 15% | 49% |
| applications | 20% | | | 10% | 13% | 57% |
| the busiest database's owner | 22% | | 10% | 28% | 7% | 32% |

| ms | a turn: to be admitted | for locks and ids | a commit: for earlier ids | for the write before | the log's write |
| --- | --- | --- | --- | --- | --- |
| beside the fleet's load | 50 to 100 | 60 to 400 | 15 to 105 | 9 to 34 | 21 to 87 |
| alone and overloaded | 74 | 99 | 31 | 5 | 11 |
| the least that these links allow | 0 | 0 | 0 | 3 | 7 |

**No machine is full.** The busiest database takes a twelfth of all requests, and its busiest resource a tenth of its bookings. Each of those holds its slots until its commit is durable, so the database's rate follows the time of one write.
Alone it makes 1,270 commits a second. Where its group serves thirteen other servers, and its owner twenty other databases, it makes a third of that. Once it is behind, every application's threads end up waiting for it, and the whole fleet runs at that share of the load.

The first guess was the window of exact ids, which long waits kept halving. A model confirmed that, and the halving is gone. Its gain on these machines is not known, since the two clusters differed, and it was not enough.

### What to try next

1. **Give a very busy database a quick log.** Its writes could go first in the funnel and in a round of their own, or its cell could shed all other databases. The whole fleet's busiest needs 1,450 commits a second, and so a write of about 10 ms.
2. **Pass a row's lock on when its commit is ordered,** and not when it is durable. The next holder would need that commit's rows before anybody may read them, and would lose if the write failed.
3. **Leave a robbed machine at once.** The move waited 20 s for a cold server to warm up from an owner that was starved. The new owner then kept 24 other databases for minutes, and had only two relays for half a minute.
4. **Keep one database from taking all of an application's threads** for longer than a refusal. These applications never give up, so each refused thread comes straight back.
5. Fewer moves. A minute of load had some hundreds, and each costs its database 0.1 to 0.7 s.

These rehearsals took 340 core-hours.
