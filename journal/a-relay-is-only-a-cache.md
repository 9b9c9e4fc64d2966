# A relay is only a cache

## The problem

Testers showed seven ways in which relays made a database worse than it was without them. They deposed sound owners, kept unreachable ones, restarted uploads, and stopped readers or writers. Nearly all came of one signal:
a question that had waited 120 ms meant that the owner had failed. But a question also waits behind an upload, behind the relay's own read of the pack store, and for an owner that a host has frozen for a moment.

## What was chosen

That one signal is now three, and each has only the effect that it can justify.

| what a relay sees | what it does |
| --- | --- |
| A question has waited 120 ms. | It sends new transactions elsewhere. Those that have begun go on, since they would lose their turns, ids and uploads. |
| Nothing at all has come for that long, and the relay is not itself busy with a message. | It watches the owner's lease, which is revoked only if it is not renewed. It never asks for a release. |
| The same for a second. | It closes the trunk. |

An answer that waits 2 s for its pages goes to the owner. A fold is due 4 s earlier with relays, so that one which is taken back ends no later than without them.

| not chosen | why |
| --- | --- |
| Relays name no suspect at all. | Clients wait at their relays for up to 2.5 s, so nobody would watch a paused owner's lease. To watch it harms no owner that renews. |
| Holders and uploads go straight to the owner. | A transaction learns that it is large, or needs the lock, only when it already has turns and ids on its relay's link. To leave is a reset of that link. Both bugs had smaller causes. |
| A relay that is stuck on a large commit sends its clients to the owner. | All relays are stuck at once, so a small owner would get every client for each large commit. The owner pushes the root that they waited for. |
| The client gives up a read that is 2 s old. | It can't tell a relay without packs from one that is overloaded, and would add that load to the owner's. |
| Relays tell the owner of every page that they have served. | They can't tell a writer's reads from a reader's. The owner now reads a commit's pages in three or four rounds. |

## The sweep

`load/relays_add_no_trouble` draws a slow pack store, slow links, moves, large commits, and pauses and cuts of other servers. It runs each seed with two relays and with none, and compares errors, moves and the folds' lag.

It failed on the first version of this change, in which only a writer's statement had a limit at a relay. In seed 2 a read waited 20 s at a relay and got an I/O error, and four writers were busy. Folds were also 10 and 18 s further behind than without relays.

With the limit for all answers and the earlier fold, the errors were gone, but seeds 1 and 2 were still 16 and 33 s further behind. A further run of seed 2 had one busy error. The lag grew after a move: a standby that was also a relay never hashed,
so as the new owner it read every replaced page from the packs before its first fold. And every relay read each page that a batch had changed. Now, for a database that is too large to be read into memory, the standby does both and the other relays neither.
The two were not tried apart. In one run of seeds 1 to 3 the lag was then 45, 46 and 42 s, against 46, 46 and 45 without relays, with no error and no move. All three seeds drew the pack store of 10 ms, so seeds 7 and 5 were added, with 40 and 150 ms.
They had 40 and 49 s against 57 and 54, and no error or move. That build also had the change below.

**Batches through relays are still slow on a cold, large database.** Six jobs with S3 at 40 ms made 1,261 batches in 150 s before these changes and 839 after, on a crowded machine; 63 a second were once measured without relays.
One likely cause is that a read of 100 scattered pages counts as a single miss, so that a relay's file of current pages is filled late. A build that counted each run of neighbours was tried, but both runs of its pair wrote to one log. It was left out.

## A paused owner

A new owner used to close a relay's trunk until it had taken over, and the relay then waited for a verdict on its lease. The trunk now waits for the takeover. **That showed no gain.**
These are the longest writes of `scripts/bench-relays --rate 5900 --warmup 8 --seconds 6 --faults pause-owner`, run in turn on 32 cores that ran nothing else. The aim is 1,500 ms.

| | ms |
| --- | --- |
| d023cb0e | 1,688; 1,319; 1,671 |
| with all of these changes, and others' of the same day | 1,163; 1,663; 1,786 |

Neither came near the 3.9 s of 0.2.0. But that run had three other faults before the pause, and these had none, and began with four relays.
