# Placing relays, and leading clients to them

[relays.md](relays.md) is about what a relay and its owner say to each other. This is about all that surrounds them: who is one, how many there are, and how a client uses them.

## Who is a relay

The owner keeps a *roster* in the commit store, and sends a letter to each server on it that is not attached.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| How long does an appointment last? | Until a roster no longer names it, under any owner. So relays attach to a new owner with no letter. | As long as the owner, like a standby's. A letter takes up to 500 ms, which is more than a failover should. |
| How does a client hear of relays? | Whoever serves it sends the list unasked, at each change and every 5 s. A database without relays costs one look into an empty table. | In the answer to `Route`. That message can't change, any server gives it and would have to read the roster, and a client that has its owner never asks again. So a process's first transaction goes to the owner. |
| How does a relay hear of a change? | Each of the owner's answers has the roster's edition, and the relay reads the roster when that changes. | Reading it every second, as at first. Calls are what a small etcd leader runs out of. |
| Who decides how many? | The owner, by a pure function of the reports that it reads anyway. | The cell's planner. It would add a report and a letter to each step, and has no more to go by. Two owners may choose one idle server at once, and one of them leaves it after 10 s. |
| What is a relay's load? | Its measured work for that database, in its report. | Its server's whole load. A relay beside other work would then never leave. |

## How many

These were the first rules. [settling.md](settling.md) has what real machines changed in them.

Two once the owner's machine is half full, more whenever they are half full, and fewer after five minutes below a quarter. One more at a time was the first plan. But each step takes some 8 s to show
in the reports, and the busiest database needs six to sixteen. So the count goes straight to what would leave them 40% full, and doubles if a relay is saturated, since its demand can't be seen then.

The rule looks at the machine's supply, and not at its capacity. That is less if one thread is the limit, as with one client process on a large machine, and relays would not help there.

`placement/simulation.rs` has 1,000 machines of one core, with 80,000 transactions a second over 4,000 databases. A transaction costs an owner 475 µs, or 108 µs and a relay 380 µs. Two seeds gave:

| | transactions on machines that could not keep up, at first | until second | relays after a minute |
| --- | --: | --: | --: |
| the whole load begins at once | 14% | 8, 8 | 26, 34 |
| one rack of six is lost | none | | 26, 32 |
| all the busiest databases change | 17% | 7, 8 | 58, 65 |
| the load falls to a thirtieth | none | | 0 after six minutes |

The model is kind: clients spread at once, and a relay is warm in 3 s. No relay was beside an etcd leader.

## The client

| question | chosen | not chosen, and why |
| --- | --- | --- |
| What keeps to one relay? | A transaction. The heartbeat and the pins share its connection's *course*. | The process, which would have needed no change in those. But each repeated read that wins would then cost all of its writers their locks and ids, since the owner knows a writer by its link. |
| Which of the two? | The connection's last, unless the other has two requests fewer under way. | Always the first. With few processes the relays' loads differ too much, and one that falls silent would collect all threads. |
| Who dials? | A short thread, which also has the owner compare histories. A transaction only uses a relay that is ready. | The transaction, as for an owner. It would wait 300 ms for a dead relay while another is at hand. |
| When is a read repeated? | After a silence of the usual time plus four deviations, between 10 and 60 ms. One read in ten at most. | After a fixed 10 ms. A slow owner makes all relays slow at once, and they would get twice the load. |
| Whose answers count? | Those of one owner, by its server's run and its epoch, over any link that it has answered a comparison on. | Those of one link, as before. A second link could never be added under load, since that took a moment in which nothing new had been seen. |
| What if both relays have lost the owner? | The client waits a second for them. A lock's holder does not. | Going to the owner at once. All processes would then dial a new owner of one core, while it takes over. |

Three things were nearly wrong:

- An owner's `Abandoned` means that it will never order a commit, so the client stops waiting for that to expire. A relay's means only that its trunk has ended.
- A writer that leaves a silent relay sends `End` there, lest a request that is read later hold a turn for nobody. The first version did so for every line without a reservation, and the heartbeat's line has none: it could have given back
  the very lock that it was reclaiming.
- A server that was the owner can be a relay the next moment, on the same link. So a relay serves only those who have sent `CompareVia`, which also keeps version 6 away.

What is left: if a relay fails between the grant of a lock and the client's hearing of it, that lock stays for its 3 s, as after a reset link. The fault check showed one such stall of 3.7 s.

## The fault check

Three rounds with two relays for each database, on four servers and a machine that other work overloaded: 100 s of faults of relays, 200 s with the usual features and faults of servers, etcd and clients,
and 120 s with two cells and a promotion. Packs were in folders. The first two had 51 faults in all, and 34,000 commits and 100,000 readers went through relays. No promise about data was broken.
The first round found one false I/O error, after a blob's write was refused as busy, which has nothing to do with relays. The longest stall for a relay's own fault was 1.4 s, and for an owner that was cut off from
its relays alone 2.3 s: they give up on it after a second, and their clients wait another.

A build whose relays begin readers without asking the owner was caught in a round of 30 s, by two checkers.

## Stalls

These are not from an idle machine. `scripts/bench-relays` ran three relays at 600 transactions a second, from 30 processes and with the network free, while other work kept the load near 120 on 32 cores.
A run with no fault had a longest read of 565 ms in the second pass, so single figures say little.

| longest read and write, in ms | first pass | second pass |
| --- | --- | --- |
| a relay is killed | 330, 336 | 94, 165 |
| a relay is paused for 3 s | 430, 514 | 58, 184 |
| the owner is killed | 1,286, 1,466 | 942, 1,024 |
| the owner is paused for 3 s | 1,401, 1,450 | 1,499, 1,556 |

The targets are 100 ms for a read when a relay fails, and 1.5 s for a write when the owner does, at 5,900 a second. Neither is shown yet. Of an owner's failover, opening the database took 190 ms.
The rest is probably its lease, which a late server lengthens, but that was not measured.

### At 5,900 a second

These are single runs on 32 cores that ran nothing else: seven relays and an owner of one core each, with their network charged, links of 1 ms and 300 processes. Time counts from when a transaction was due,
so it includes the wait for one of its process's threads.

| longest read and write, in ms | two threads | eight threads | taken over after |
| --- | --- | --- | --- |
| a relay is paused, before the two changes below | 193, 216; 160, 221 | | |
| a relay is paused | **70**, 152 | 42, 154 | |
| a relay is killed | **52**, 88 | 35, 77 | |
| the owner is killed | 811, **971** | | 0.35 s |
| the owner is paused | 1,778, **1,860** | 2,916, **4,080** | 0.83 and 1.36 s |

Reads are repeated after 10 ms, and yet some took 190. The likely cause was that both threads of a process had writers at the paused relay. Now a new transaction avoids a relay that has left another waiting, and a short writer leaves one
that has not answered a probe for 30 ms. The two were not measured apart.

**A paused owner misses its 1.5 s.** Opening the database took only 40 to 60 ms, so nearly all of the time to the takeover is its lease's grace period. That is four times its worst recent lag, and it had done its first fold half a minute before.
The rest comes afterwards: 0.6 s for the kill, 1.0 s for the shorter pause, and 2.7 s for the longer. The 0.6 s are not explained. In the longer pause the second for which clients wait ran out, so each would look for the owner, and dial five more relays.
They now wait for 2.5 s while the owner is silent to them too. **That change showed no gain.** These are single runs with it, at 98fb0a7e, in the same setting and without LTO. The run with two threads had no other fault before it.

| longest read and write, in ms | two threads | eight threads |
| --- | --- | --- |
| no fault | 47, 84 | 36, 80 |
| a relay is paused | | 44, 138 |
| a relay is killed | | 28, 85 |
| the owner is paused | 1,876, **2,114** | 2,867, **4,260** |

No run had an error. The times of the takeovers were not recorded.

The same runs had 12,000 and 14,000 a second offered, once with the owner killed while only 8,700 were served. Each was checked after it had ended, and every count was exact.
With `auto` and 5,900 a second from the first moment, four relays served 1 s after the owner was saturated, and seven after 9 s. The backlog had not drained when that run of 12 s ended.

### More rounds of the fault check

| round, with two relays for each database | outcome |
| --- | --- |
| 150 s with the usual features | all promises kept |
| 180 s with two cells and a promotion | the same |
| `watch` for 140 s with TLS and tokens, on four servers of 0.1.0 that were upgraded one by one under load, and then killed, paused and stopped | the same, with 16,000 commits through relays |
| 120 s of faults of relays and servers alone, after the changes to the client above | the same, with 40,000 commits through relays. An owner that was cut off from its relays still cost 2.3 s at most. |
