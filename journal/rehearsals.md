# Rehearsals for the whole fleet

[The last runs](where-the-time-goes.md) found that etcd's leader is the wall on machines of two cores. One machine can count its calls, but can't say what they cost where each packet passes a tunnel.

## The questions

1. What does a smaller cell gain by itself, with no other change?
2. What do the cuts in etcd's traffic gain, and does a write then meet its limit at a cell's share of the load?
3. With relays on by default, does the busiest database settle, and carry 5,900 a second within the limits?
4. How long is the p99 abnormal after a rack loses power?
5. Do a few hundred servers start, load and serve untended?

The first four need about 47 machines, an eleventh of the fleet.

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
