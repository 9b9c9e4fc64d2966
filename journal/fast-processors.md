# Fast processors, and fewer moves

**The problem.** One cell of real machines collapsed at 5,900 a second on one owner, and carried it on another that was 1.5 times as fast. The planner could not tell them apart.
After 15 s of overload it tried the emptiest relay, once. In an earlier cell it moved the busiest database six times in 20 minutes.

## Measuring the processor

Each second a server times 0.05 ms of sorting and allocating, three times. It reports the upper quartile of 32 s, since its own work may share a physical core with the measurement.
In that cell the good owner did it 15,000 to 24,000 times a second, and the slowest machine 11,000 to 17,000. So speeds drift by a third within minutes, and an owner moves for this reason only once in five.

A database with relays goes to one that is 1.2 times as fast, once it half fills its owner. That replaces the try, which 34eb5166 deleted. Relays and standbys go to fast processors too.
In the simulation of one noisy cell, eight seeds were behind for 5 to 42 s with the try, and for 5 to 8 s now, with one move at most. On the fleet three of the five busiest databases moved once for this, the busiest early in the ramp, and none of the five moved again.

## Each rule by itself

This is `placement/simulation.rs` with 352 noisy machines in cells of 16, a ramp of 50 s, and hosts' busy spells. For these runs a transaction cost what it did in that cell: 800 µs on an owner, or 150 there,
550 on its relay and 30 on each other relay. The figures are means over 16 seeds, with relays aimed at 40%, and differences of 0.3 in the first two columns are noise.

| without | % of the load on machines that are behind: in the ramp | later | the busiest's relays | the fullest of them | moves a minute |
| --- | --: | --: | --: | --: | --: |
| nothing | 0.75 | 1.31 | 9.4 | 0.58 | 157 |
| the move to a faster processor | 1.81 | **3.75** | 10.1 | 0.56 | 156 |
| fast processors for relays | 0.77 | 1.12 | **13.4** | 0.61 | 177 |
| clearing relays' machines | 0.86 | 1.26 | **10.6** | 0.63 | 141 |
| replacing a relay for its reports | 0.69 | 1.72 | 9.9 | **0.67** | 145 |
| relays for a rising load | 0.97 | 1.08 | 7.9 | 0.62 | 157 |
| clearing the owner's machine | 0.82 | 1.47 | 9.4 | 0.58 | 150 |
| a robbed owner's move to a relay | 0.75 | 1.26 | 9.4 | 0.58 | 158 |

The last three show no clear gain here, and were kept. A real ramp had its relays [too late](quick-log.md#the-owner-and-its-relays). The other two are about queues and cold caches, which the model lacks.
Beginning with four relays under a load that comes at once leaves 0.8% behind in the second 5 s, where two leave 5.5%.

**Counting theft as slowness failed.** With no limit the busiest database moved five times in 400 s, after hosts that changed their minds. With the limit it moved 1.8 times in place of 1.4, and gained nothing.

## Do small databases move too often?

Not for the p99. At 0.4 s each, those moves stall 0.04% of all requests, while 1% go to robbed machines that have yet to be left.
A move's real cost is its copy, and that can [bring about more moves](bugs/moves-bring-about-moves.md). That is what placement adds to a cold start.

The fleet made 1,294 moves in the three minutes of its ramp and run, and 123 in the last. Of all those, 824 cleared the machines of relays and of their owners, and 172 kept databases of a tenth of a core apart.
The first rule now waits until a relay is half full, and the second is for machines of over two cores. Neither change has run on real machines.

The loss of a rack took the model from 157 moves a minute to 171, and its return to 190. No database goes back to a returned server for that reason alone.
On the fleet, at 55,000 a second and before those two changes, a rack's loss brought some 600 takeovers within ten seconds. Then came 60 to 100 moves in each ten, most of them to clear the machines of new relays, and ten in all for overload.

## Who waits for a core

Folds, merges, collection and digests already ran [in spare time](background-work.md), also on relays. But OSDs and gateways had the server's priority. On one or two cores they now have niceness 7, like the managers.

A stand-in on two cores of a crowded machine had threads that work in bursts as the real ones do. This is the reactor's wait for a core in ms, for each wake-up, in two or three runs.

| | Ceph takes a quarter of a core | it takes all that it can |
| --- | --- | --- |
| as before | 0.38; 0.40 | 0.53 to 0.60 |
| **niceness 7** | 0.29; 0.51 | **0.22 to 0.39,** and Ceph keeps 0.55 of a core or more |
| niceness 5 and `SCHED_BATCH` | 0.39; 0.55 | |
| `SCHED_IDLE`, which could starve an OSD | 0.24; 0.27 | |
| a slice of 0.3 ms for the reactor | 0.26; 0.44 | |

So it helps while OSDs recover, and hardly otherwise. In the real cell an OSD's own wait rose from 0.2 to 0.5 ms to 0.3 to 1.3, and the reactor's stayed at 0.2 to 0.5.
A close standby's and a relay's reading into memory still does not give way.

**The niceness has been taken out again** (828200ef had it). No real run showed a gain. On [500 machines](the-second-large-run.md#the-long-waits) one cell's gateways waited 1.5 to 2.6 ms for a core at each wake-up, while other cells' servers waited for them.
