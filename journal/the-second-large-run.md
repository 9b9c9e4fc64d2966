# The second large run

**500 machines of two cores carried 80,000 transactions a second for five minutes, with exact ids, 1.0% of aborts and no growing backlog. The p99 was 14 s, where it must be under 1 s.** With a rack lost they fell behind.
[The first large run](the-large-run.md) had served 45,700. [the-cell.md](the-cell.md) has the questions, and the cell that came first.

## The runs

All had TLS, tokens, `AUTOINCREMENT`, 4,000 databases with 490 GB of files, a window of 60 s, and 300 processes of 64 threads. The builds were `cargo build --release`. Each row is one run, in order, after a warm-up of 24 to 90 s. Random keys were not run.

**The two fleets differ in their build, their hosts and their layout,** so the gain can't be put down to one change. The second gave 50 more machines to applications, since about ten of the first's 150 had been saturated. Its hosts also stole less.

| | storage; application machines | build | healthy after | the load: half, 90% and all of the machines had finished after |
| --- | --- | --- | --: | --- |
| first | 350; 150 | bd133461 | 41 s | about 170, 200 and 265 s |
| second | 300; 200 | 0299a371 with [the hasty rule](passing-sooner.md), and spacing switched off | 28 s | about 140, 175 and 202 s |

| fleet | offered, and for how long | served | aborts | reads: p50; p99 | writes | I/O errors |
| --- | --- | --: | --: | --- | --- | --: |
| first | 80,000 for 70 s | **65,410** | 6.8% | 9 ms; 64 s | 63 ms; 69 s | 0 |
| first | 80,000 for 50 s | **58,580** | 9.3% | 10 ms; 33 s | 68 ms; 40 s | 0 |
| first | the same, with no spacing at the busiest's owner | **57,250** | 9.6% | 9 ms; 32 s | 55 ms; 39 s | 0 |
| first | 55,000 for 100 s, and a rack is lost | 54,917 | 0.5% | 8 ms; 3.8 s | 54 ms; 4.5 s | 56 |
| second | 90,000 for 122 s, with four settings for ids in turn | **41,458** | 9.5% | 28 s; 98 s | 29 s; 101 s | 733 |
| second | **80,000 for 300 s** | **79,977** | 1.0% | 5.3 ms; **14 s** | 39 ms; **14 s** | 288 |
| second | 80,000 for 80 s, and a rack is lost | **71,598** | 3.9% | 20 ms; 37 s | 109 ms; 37 s | 720 |

No answer was wrong, and no commit had an unknown outcome. In the long run 29,804 reads of the past were right, and 41 failed with an error. The first fleet's databases were not checked afterwards.
Nobody tended either fleet, but that the busiest database was put back on its owner for the third row.

### The check began too early

Each machine began its share of the check when its own traffic had ended, up to 3 s before the last machine's. `bench merge` rightly drops such checks. We evaluated them all the same, which can only raise false alarms.
All 4,000 databases were sound, and no id was skipped or given twice. 3,999 held just what had been acknowledged.

**Database 71 had 21 bookings more.** It was the first that its machine counted, and it was still behind: some 90 machines got their last answers from it in the next 2 s. Its 7,566 acknowledged ids have no gap.
So 21 more cancellations than bookings probably came after the count. That is not proved, since the machines were gone before it was noticed.

## Where the time goes

This is the run of five minutes. A round trip takes about 2.3 ms, which makes the limits on the p99 57 and 230 ms in place of 25 and 100.

| ms | the least that these links allow | median | p99 of a calm second | p99 |
| --- | --: | --: | --: | --: |
| a read | 2.3 | 5.3 | 57 to 160 | 14,287 |
| a write: four trips and the log | 16 | 39 | 220 to 560 | 14,483 |
| a write to the busiest database, through a relay | 25 | 96 | | 15,270 |

| % of a machine's time | busy: the median machine; the 90th percentile; the busiest | stolen |
| --- | --- | --- |
| servers | 48; 56; 74 | 2; 6; 57 |
| voters | 36; 73; 76 | |
| applications | about 35; 55; 75 | 1; 7; 57 |

The tunnel took about a quarter of a server's machine. A transaction cost its client 1.17 ms.

| mean ms at the busiest's owner | commits a second | to be admitted | for locks and ids | for earlier ids | for the write before | the log's write |
| --- | --: | --: | --: | --: | --: | --: |
| the first large run | 846 | 59 | 156 | 188 | 7 | 18 |
| the first fleet here | 1,200 | 73 | 52 | 136 | 7 | 16 |
| the second | 1,555 | 12 | 24 | 52 | 5 | 11 |

That owner was 74% busy, with nine relays. No etcd group fell behind in any run.

## The long waits

**Machines mostly waited, and for one cell's pack store.** From second 7 to about 190 the p99 was seconds, and again from 255 to 290.

1. The planner made 927 moves in six minutes, 665 of them to make room for busier databases and their relays. A successor copies its database's packs, through that cell's gateways if it is in another.
2. Cell 12 had several busy databases, and its pack store jammed: for over a minute its probes stored nothing in 3 s. Its OSDs and gateways made its servers look overloaded, which called for more moves.
3. Those went ahead [to cold successors](bugs/overload-moves-database-to-cold-server.md). All twenty takeovers of over 5 s were such.
4. A process's 64 threads all come to wait for a database that stands, however small its share. The rate fell to 42,000, and rose to 113,000 as the backlog was worked off.

The run at 90,000 failed in the same way, in the same cell. The third step has since been cured, and gateways no longer give way to other programs. **Neither change has run on 500 machines.** We did not find what began the second spell.

In the first fleet only the busiest database was behind, for [the line of ids](passing-sooner.md). Half of the processes were then served in full, with a p99 of 59 ms, while others got as little as 8 of their 533 a second. That unfairness is still there.
In one of its runs a server lost its links to some ten peers for 90 s, and its databases stayed with it.

## The rack

A rack was cut off, its programs were killed, and 45 s later the links and the programs came back. Unsynced writes were not dropped, so it was less than a loss of power.

- **At 55,000** every second served over 52,000. On the 147 application machines that were not behind by themselves, the p99 was 1 to 4 s for 16 s, and then as before. The other three made the whole p99.
- **At 80,000** the fault came 4 s before the counting began. The rate stayed between 52,000 and 85,000, and **the p99 was never normal again.** Some databases could not read their pages until the end, and the three busiest fell behind.

## What stands in the way

| wall | the measurement that shows it | what to try |
| --- | --- | --- |
| Copies for moves and relays can jam a cell's pack store. | Cell 12, in two runs | A budget for each cell's copies, or copying from the owner's disk. Far fewer moves to make room. |
| One standing database takes all of an application's threads. | A few small databases halved the fleet's rate. | Only the application can cap that. Refusing sooner does not help one that retries at once. |
| The busiest database has little to spare. | 1,400 to 2,400 commits a second on a cell, for 1,500 | A booking still holds its slots for two steps, and a write takes over four trips ([packets.md](packets.md)). |
| Its owner's two cores are 74% busy. | 4,700 packets a second each way | Fewer relays, on machines of their own |
| Robbed application machines fall behind by themselves. | Three of 150, even at 55,000 | Less than 1.17 ms of a client's time for a transaction |

The three cells took about 110 core-hours, and the two fleets 880.
