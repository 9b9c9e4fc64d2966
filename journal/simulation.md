# Simulating the servers

## The problem

The dangerous moments of ownership are a few milliseconds wide: a pause between two writes, or a write that lands
after its sender has been replaced. Real processes give a few faults a minute, rarely hit those moments, and never
hit them twice in the same way.

## Options

- **A model of the protocol.** Quick, but it checks the model. The bugs found below were in the code's corners.
- **turmoil.** It has a simulated network, and crashes and restarts hosts, but we need to freeze a host while the true
  time goes on, which is the whole question about leases. Not tried.
- **One paused tokio runtime for each server, stepped by hand.** Chosen; it is turmoil's idea without its network.
  Not stepping a runtime is a pause, and dropping it is a crash.

`crates/server/src/simulation/` runs the real node, leases, owner, sequencer, log writer and history on three servers
and two groups. A seed gives 30 s of kills, pauses, partitions, drains, hand-overs and wrong clocks, over stores that
delay, drop and leave calls unanswered, with a window of 4 s so that collection runs throughout. A test checks that a
seed replays exactly. That took one change to the product: history does its heavy work inline on a runtime of one
thread. Each simulated page is a table with one row, and half of the commits go as rows, so that one checker judges both.

## Results

At commit 61f6b90, seeds 0 to 9,999 pass, in 144 s on 8 threads: 194,732 faults, 59,352 takeovers, 1,734,501 commits,
107,181 lost answers resolved, 4,169,990 reads and 215,498 snapshots by time. 81 outcomes stayed unknown, each because
its snapshot had left the 4 s window. The ordinary tests run 200 seeds.

The first 10,000 had one failure, seed 9790: a fenced owner that never stopped (see [ownership.md](ownership.md)).

To see what it can catch, I broke one line at a time and ran 1,000 seeds.

| broken | seeds that fail | mostly as |
| --- | --- | --- |
| a barred id is not remembered | 407 | saved, though said not to be |
| the lease is not checked | 102 | a stale snapshot |
| a successor waits 1 s, not 2.2 s | 8 | a stale snapshot |
| a commit is taken under a later epoch | 8 | saved, though said not to be |
| the lease is counted from after its renewal | 3 | a stale snapshot |
| a write in doubt for 5 s is called refused | **0** | |
| the ownership record is not read again after a takeover | **0** | |

The first miss now has a test of its own, `a_write_that_stays_in_doubt_is_never_called_lost`, which that broken line
fails. The second needs a server to pause between two writes, and then a client to commit through it without a new
snapshot. That rule rests on argument alone.

## What it does not cover

The real client, which blocks on sockets: small stand-ins speak the protocol. Their pages are not b-trees, so merging
and renumbering are left to the serial replay. They protect no trees, and have no `AUTOINCREMENT`, so no lapse of a predicate lock is recorded.

## Writers that take turns

Until the sequencer was given [one way in](one-way-in.md), no simulated client had locked, taken an id or staged, and all sent forms of commit that real clients no longer do.
Now every commit is a `CommitBy`, each link keeps its messages in order, and each server has a stopwatch that runs in virtual time. A second workload (`simulation/turns.rs`) adds the exclusive lock, predicate locks,
their conversion and reclaiming, range and page locks, exact and loose ids, staged commits, `GiveUp`, and commits that expire within 60 ms.

The plain workload stays a test of its own. A reservation gives the next owner a grace period of 3 s, which would keep clients away from the first moments of a takeover.

| promise | check |
| --- | --- |
| exclusion | No commit that touches what is reserved is acknowledged until its holder lets go, or `SURELY_HELD` after it last asked. |
| no silent loss | Within that time the reservation is not gone, and the holder's commit meets no conflict. |
| ids | Each saved row is in its table in the end, and no other is. Exact ids have no gap and rise with the versions. One owner issues no loose id twice. |
| all or nothing | The client commits though a batch was lost. Every read of every page is held against the saved commits, as before. |
| expiry | A snapshot that is asked for after a commit's expiry has that commit, if any ever does. |
| one version | When a snapshot moves, all that was read is checked again at the new version. |
| progress | After the faults, each client makes twelve more transactions, and no request may wait 1.4 s. Timeouts and repeats would otherwise hide a writer that was never woken. |

Its first two failures were wrong guesses about clients:

- **"A holder's commit never loses."** In 4 of 200 seeds a reclaimed predicate lock's commit got `SnapshotTooOld` from a new owner. The real client then converts its lock and commits pages. The simulated one now does too, and any other reason still fails the seed.
- In 2 of 1,000 seeds a client staged for ever on a snapshot that had been collected. It now gives up, and the check that the snapshot was old enough applies.

The third was the owner's. In 2 of 2,000 seeds a holder was told `Reserved(true)` just after a grace period, and lost its predicate lock 10 ms later, since a `Reclaim` did not count as a word from the holder.
The real client hides that, because its heartbeat sends `Renew` too. The owner now renews a reservation whenever it confirms one, and 2,000 seeds pass: 37,241 faults, 238,496 commits, 36,740 exclusive locks,
32,214 predicate locks, 51,289 ids and 30,045 staged commits.

I broke one line of the owner at a time, and ran 200 seeds. The plain workload noticed none of those that it was run with, which is all but the invitations.

| broken | seeds that fail | mostly as |
| --- | --- | --- |
| the sequencer is not told that a batch is durable | 193 | a request left waiting |
| a batch's number is not checked | 166 | a wrong read |
| `End` is ignored | 153 | a request left waiting |
| `Renew` is ignored | 88 | a reservation ended early |
| `GiveUp` ends a holder's transaction | 87 | a reservation ended early |
| a snapshot moves without a check of its ranges | 63 | a wrong read |
| leases don't run out while writers wait | 62 | a request left waiting |
| a commit's maximum rowid is not checked | 61 | a gap in exact ids |
| snapshots are given while an expired commit is unsettled | 51 | it took effect after it had expired |
| a commit is ordered after its expiry | 14 | the same |
| a closed connection is ignored | 9 | no recovery |
| any name reclaims the exclusive lock | 5 | a holder's commit lost |
| a commit's claim to the exclusive lock is ignored | 2 | a commit came before the holder's |
| an upload's attempt is not checked | 1 | a wrong read |
| an owner that leaves holders behind removes the generation | 1 | a reservation ended early |
| writers are let in during a grace period | the run never ends | not looked into |
| the lock is not looked at again before `Locked` is sent | **0** | |
| `Reclaim` does not check the lease | **0** | |
| invitations are not published | **0** | |

The two rows on uploads were 0 at first. A batch that is lost ends its link, and with that the upload, so the owner never saw a gap. Clients now also skip batches, and start again after staging.
The last three need a reservation to lapse inside one answer, a deposed owner that still hears its holder, and a check that an honest holder gets its predicate lock back. The simulation has none of those often enough.
