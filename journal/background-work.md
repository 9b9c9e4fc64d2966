# Background work in spare time

## The problem

On a one-core owner at half load, aebd363 stalled the main job for 1.4 s every four or five minutes. A merge ran on the shared threads at the
reactor's priority, and took 0.3 to 0.5 of the core for 3 to 9 s. That left the reactor 0.2 where it needed 0.3. After a takeover the same
threads hashed up to 20,000 commits again, for 15 to 26 s, just while the backlog was largest.

It is the likely cause of the *overload cliff* too: one run in three at 1,375 a second had a p99 of 9 s. That run *served* 1,791 a second, near
the server's limit, so nothing had collapsed. It was draining a backlog of some 5,000 transactions from its warm-up, with 25% of the core to spare.
[Serving the newest first](overload.md#the-oldest-first) gave that backlog to a few threads. This is read from the run's figures. It was not reproduced with a profile.

## Options

| option | why not, or why |
| --- | --- |
| Run all of it on threads of the lowest priority | A merge takes the history's lock, the caches' locks and the runtime's. Starved while it holds one, it stops every request. It gets 1.5% of a busy core, so it would not finish, and an unprivileged thread can't raise its priority again. |
| Only compression on such threads | In a prototype this took the reads' p99 from 2.5 and 4.2 s to 12 and 73 ms. But it leaves decoding where it was, and still can't hurry. |
| A share that follows the measured idle time | That is a second late for a surge. Not built. |
| **Slices of 1 ms at the usual priority, each let go by a thread of the lowest.** Chosen. | That thread holds nothing, and runs only when a core is free. If it does not run within 8 ms, the slice goes ahead anyway. The rest shrinks to nothing as the log fills, or while a request waits for the work. |

The wrapper times each poll, so folds and merges did not change. At first a poll waited for one turn however long it had run, which would give steps of 10 ms over half of a busy core.
It now waits for a turn for each millisecond. The figures below are from before that.

The sensor wakes no task itself, since that takes the runtime's locks.
It spins for 0.1 ms because Linux soon runs even a thread of weight 15 if that uses no time. `SCHED_IDLE` would need a third of that, and an unsafe call.

A merge now fills the idle time for longer than it used to fill the core. So slices that an idle core has let go count as idle time for placement, or a healthy owner would look full.

**A close standby computes digests as it follows,** and its takeover keeps them if the memtable has all of them. Logging the anchor would not do, since fold stores a digest beside each commit.
The first form indexed a round's commits by version, and panicked after a promotion, where versions leap.

## Figures

One run of each, side by side, of 50 s at 1,200 a second soon after an import. Each owner had one core of a host with a load of 120, which others shared.

| | before | slices alone (2ab1de78) |
| --- | --- | --- |
| longest wait | 10.1 s | 1.2 s in the first 5 s, and then 0.46 s |
| reads' p99 while the merge ran | 2.2 to 7.9 s | 0.10 to 0.29 s |
| the owner's µs for a transaction, outside the merge | 277 to 335 | 311 to 387 |

*Before* was meant to be aebd363, but that build turned out to be of cf0b0b7d, which has the same background work.
The last row may be the sensor, or smaller batches for want of a backlog. The standby's digests were not measured alone.
[slow-parts.md](slow-parts.md#all-faults-again) has a run of all faults, in which the aim of 0.25 s was missed.

A quota of processor time is not seen: the sensor finds idle cores that the server may not use.

## A second look

A job paid for a long step with up to thirty turns in a row, and each could take 50 ms where many jobs waited. Meanwhile it kept any block that it had begun to load, and requests share such loads.
It now waits for 50 ms in all, so steps of over 6 ms get more than a ninth of a busy core. This was found by reading, and its gain was not measured.

At 1,500 a second on a host with no idle core, the oldest commit without a checkpoint was at most 44 to 47 s old, against 41 to 45 s before. The owner was killed three times under eight writers, and each time
the promoted standby's history led to the digest that the old owner had shown. Digests across a promotion's leap now have a test.
