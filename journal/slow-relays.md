# Keeping slow relays out of a busy database's way

**The problem.** A writer keeps its locks and its id while its requests pass a relay, so the slowest relay sets the database's rate. A step doubled where a relay was robbed or full.
The planner replaced such a relay after 10 s of bad reports, and not at all while it wanted fewer. Clients left one only when it was silent.

Two things were built: the owner lets a slow relay *rest*, and each process *shares* its transactions out by speed. **The gains below are from models,** and no pair has run on real machines.

## What the owner measures

| option | verdict |
| --- | --- |
| **An echo down each trunk, twenty times a second.** | Taken. It meets a relay's stalls at random times, and works for one that has no clients. Twelve relays cost 240 round trips a second, beside some 4,000 batches. |
| The gaps between a relay's batches. | It needs no message, but says nothing of a relay that rests, or of a steady queue. |
| Writers' steps. | They include the applications' own stalls. |
| An echo that waits for the next message. | It was written first. It costs no packet, but makes a busy relay seem a whole gap slower than an idle one. |
| Servers' reports. | They are 3 to 10 s late, and have no delay. |

A resting relay is `Warming` in the roster, so neither that record nor clients had to change.

## Rests

`placement/pace/tests.rs` has twelve relays whose speeds differ by two. Each host takes half for some 20 s in two minutes. These are the slowest serving relay's mean ms, for eight seeds of ten minutes.

| the typical relay is | no rests | rests, while the others stay under 85% | under 60%, as now |
| --- | --- | --- | --- |
| 25% full | 17 to 20 | 10 to 14 | 10 to 14 |
| 40% | 32 to 46 | 17 to 31 | about the same |
| 60% | 56 to 65 | 59 to 66 | 49 to 65 |
| 75% | 65 to 67 | 64 to 67 | 64 to 67 |

- **The median of seven measurements was too nervous.** Among equal relays that lost 7%, three of twelve rested at any time. With six of eight it is a tenth of one.
- **Rests are no cure for a full team.** With any number of very slow ones resting, the list changed up to 850 times in ten minutes.

**A cell of real machines showed the same.** Its servers were 65 to 80% busy, and the list changed some 30 times a minute. Trips took 1 to 2 ms with no load, and 4 to 20 at 5,900 a second.
At 8,850 the slowest took 55 to 96 and the quickest 5. A relay that rested fell to 5 ms at once, and others rose in its place. So **the delay came mostly from load, and not from theft,** which was our wrong guess. That is why the limit is 60%.

**On the whole fleet rests made the team grow.** One or another of the busiest database's relays nearly always rested. That called for a substitute, counted towards the number that was needed, and kept any from leaving.
It reached 17 relays, 36 to 58% busy. All of their trips then took 7 to 19 ms alike, which points to the owner: it sent 22 MB a second. With ten or twelve, earlier in that run, most had taken 4 to 11.
Now only one relay's own rest of 10 s calls for a substitute. Relays are aimed at half full in place of 40%, and some leave after 30 s under 40%.
In [the simulation](fast-processors.md#each-rule-by-itself), which has no rests, that gives the busiest 7.9 in place of 9.4, and its fullest is 0.64 in place of 0.58.

## Shares

A process used its second relay only when the first had two more of its requests. With 300 processes and ten relays that leaves loads to chance: one cell's relays served 350 to 680 transactions a second, whatever their speed.

| option | verdict |
| --- | --- |
| **Each process weighs its two relays by the inverse square of the time that readers take to begin.** | Taken. It needs no message, and 15 readers a second are enough. |
| Take the quicker one. | All of a relay's processes would leave and return together. Not built. |
| Weights from the owner. | They need a new list for clients, and a write to etcd for each change. |
| Move writers too. | The owner knows a waiting writer by its link. So a writer goes where its connection's last reader went, and a process that only writes has just the rests. |

`client/net/shares.rs` has 300 processes and ten relays whose speeds differ by half. One of them then loses half of its speed. This is the fullest relay, for eight seeds.

| the mean relay is | first relay only | shared | 2 to 4 s after that loss: first only | shared |
| --- | --- | --- | --- | --- |
| 0.40 full | 0.48 to 0.68 | 0.43 to 0.54 | 0.59 to 1.03 | 0.53 to 0.69 |
| 0.55 | 0.66 to 0.94 | 0.59 to 0.69 | 0.81 to 1.42 | 0.71 to 0.78 |
| 0.70 | 0.85 to 1.19 | 0.73 to 0.83 | 1.03 to 1.80 | 0.83 to 0.88 |

The fault check's `watch` ran for 70 s on six servers with four relays for each database, while one server at a time was stopped for 60% of the time. Relays rested, and all promises were kept in 67,000 transactions.
