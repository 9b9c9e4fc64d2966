# Relays: one database on many small machines

## The problem

At aebd363 one server does everything for a database. The busiest database of the booking workload has 5,900 transactions a second, and an owner
with one core that pays for its network carries at most 1,900. On 500 machines the p99 was 2 s.

A transaction of that mix cost the owner 232 µs and 15,500 bytes sent. Ordering, logging, locks and ids, which only an owner can do, were about a third of the time and
1% of the bytes. Readers were only a quarter of the time, so standbys that serve readers alone would not have been enough: writers' pages must go elsewhere too.
A commit's log record is 570 bytes, and applying it takes 26 µs.

## What was chosen

A *relay* follows the owner by a direct push, and does all that concerns pages. The owner orders and logs. Each relay has one connection to the owner, its *trunk*.
`protocol/src/trunk.rs` has the messages and what their order means.

A throwaway prototype, with no tokens, failover, staging, folds or digests, carried 5,900 a second on 38% of the owner's core, or 63% with its network charged. It doubled the median write.

## Options

| question | chosen | not chosen, and why |
| --- | --- | --- |
| How does a reader know that a relay is current? | It waits for the answer to a question that left after it came. Many readers share one. | Read leases: one slow relay would hold up every acknowledgement. Asking etcd: that can show a commit before the owner does, so a later read could go back. |
| Which head does a relay show? | Its own. The log is queued for every relay before the owner's head moves, and leaves only afterwards, so no relay is ever ahead. | The head that the owner names. Every use of the head in the reader would have needed a second one. The prototype showed its own head without holding the bytes back, which lets a read go back. |
| How does a relay catch up? | From the commit store, up to the head at which it attached. | A backlog from the owner, which would have to keep one, and would spend its time on the slowest relay. |
| How do its segments match the owner's? | It cuts its memtable where a manifest or a job says. | A message for each seal. A seal can fall in the middle of a write that has been pushed already, and a relay that attaches later misses it. |
| Whose stopwatch does a commit expire by? | The client goes by the relay's, and the relay converts. | The owner's, passed on. One link carries many databases, with different owners. |
| Who completes page locks and the exclusive lock? | The owner, with pages. They are rare where relays are needed. | The relay. A page lock asks the sequencer again in the middle of reading pages, which would be another round trip. |
| Where do new writers wait? | In the owner's admission queue, as all others do. | At the relay, for room that the owner hands out: a second queue, to save a few hundred bytes for each waiter. |
| What does a relay prove? | A secret in the database's group of the commit store, over TLS's binding. The owner proves it too. | A secret for each appointment: whoever can read that can read this, and can write the log. The secret of `contact.rs`, which is in the pack store, where another cluster may read it. |

## What it carries

These are single runs at a358b466, on 32 cores that ran nothing else, without LTO, TLS or Ceph. Eight servers had one core each, and paid 35 µs for each send or receive and 7 ns a byte.
Seven were relays. There were three etcd members, links of 1 ms, 200 MB with AUTOINCREMENT, and 300 processes of two threads. No old build ran beside them: aebd363 had carried 1,375 to 1,687 a second within the limits.

| offered, and for how long | between batches, in all | reads: median, p99 | writes | owner | relays |
| --- | --- | --- | --- | --: | --: |
| 3,000 for 8 s | 500 µs | 6.9, 21 ms | 22, 39 ms | 56% | 30 to 43% |
| 5,900 for 8 s, with the first fold after the import | 250 µs | 5.8, 31 | 27, 55 | 99% | 48 to 57% |
| the same, under `perf` | 500 µs | 7.4, 40 | 31, 71 | 99% | 47 to 56% |
| the same, after the run at 3,000 | 500 µs | 8.4, 1,331 | 34, 1,653 | 99% | 56 to 65% |
| the same | 900 µs | 8.9, 220 | 33, 451 | 93% | 52 to 55% |
| 5,900 for 8 s, after 30 s under `auto` | 500 µs | 10, 76 | 43, 128 | 95% | 74 to 95% |
| **5,900 for 300 s** | 500 µs | 9.1, **80** | 42, **137** | **74%** | 77 to 83% |
| 9,000 and 12,000 for 8 s | any | seconds | seconds | 85 to 100% | 82 to 100% |

**So 5,900 a second is carried, but not within p99s of 25 and 100 ms, and not on 60% of the owner's core.** 3,000 is within them. The most that was served was 10,600 a second. Aborts stayed at 0.1% or less,
no answer was wrong, and the database passed its check after the long run. During that run the machine's cores waited 157 s in all for their host, and 1% of the time was stolen.

### Where the owner's 74% goes

| part | of the core | how it is known |
| --- | --: | --- |
| the charge for 3,180 sends and 2,390 receives a second | 24% | counted |
| all other work of the reactor and the log's thread: judging, decoding, system calls, and 280 writes a second to etcd | 44% | their times, less the charge |
| other threads | 6% | |

In the profile no one function is large. Judging is 12% of the core, appending 2.5% beside its sends, turning a commit into pages 4%, and decoding 2%.
A commit of the run at 3,000 waited 1.2 ms for a batch and 3.0 for etcd. At a relay, a reader waited 0.9 ms for its vouch, and a writer's step 3.2 ms for its decision.

### What was tried

| change | gain |
| --- | --- |
| The gap between batches | In the short runs, at 250, 500 and 900 µs the reactor took 54%, 43 to 46% and 32% of the core, and the median read 5.8, 7.4 and 8.9 ms. It stays at 500: the owner and the reads both miss, and either move costs one of them. |
| The log leaves only with a message that somebody waits for | Not measured by itself. With 280 writes and seven relays it can spare at most 2,000 sends a second, or 7% of the core. |
| A relay answers an `Acquire` that wants no lock and no id | Not measured by itself. |
| The owner reads a small database whole when a relay attaches, and is otherwise told which pages writers use | Before it, 7% of the owner's time went to loading pages in commits' turns, on a busy machine. The profile above has no such loads among its 75 largest entries. |
| No relay hashes commits as they come | Each did, as a close standby does. Relays went from some 54% to 80% once the first fold was behind them, which is when that starts. So it is the likely cause, but a profile on a busy machine did not confirm it, and **the runs above were not repeated after this change.** |

One wrong guess: that the prototype's 63% would hold. It did no folds, and had six relays.

### What stands in the way

- **Relays are too full for the reads' p99.** Half of a relay's time is the charge, for one send and one receive for each request of a client. Only more relays, or fewer requests, cut that.
- **The owner pays for every relay.** It has 2,000 batches a second to share among them, so each added relay lengthens every wait. Two relays that forward the log and the vouches for the rest would end that. It is not built.
- **The first fold after an import is the owner's own,** and fills its core for some seconds. See [jobs](relay-jobs.md#what-stays-with-the-owner).
- **Large frames share the trunk,** so staging through a relay holds up its other clients. They have no connection of their own.
- **A follower's region has no relays.** Its commits come by another way than the log writer, and are not pushed.

## A lock that stayed behind

An outside check with two relays found a holder that lost its lock during an election in etcd. Its relay had refused a request, so it went on at the owner. An owner moved a
reservation only to a *newer* link, which keeps a late claim over a broken link from taking it back. But with relays a process has several links at once, and that to the owner is as a rule the
oldest. So the claims were answered "not held", the renewals named a writer that had nothing, and the lock lapsed after 3 s. With etcd paused for 0.4 to 2 s, 4 to 7 of 10 holders lost it. The test of a
holder whose relay fails had passed, since its rival waited only 300 ms, and a `COMMIT` takes a lost lock again.

| option | verdict |
| --- | --- |
| Move it to any link. | A relay that was paused passes on old claims as it wakes. One could take the predicate lock of the connection's next statement, whose rows are out. |
| Open a new link to the owner. | Links are shared by all of a process's databases, so their holders would have to move too. |
| Number a connection's changes of course, and send that with each claim (`ReclaimOn`). | Chosen. The owner remembers the highest for 10 s. A connection that has used no relay sends what it did before. |

### What else was tried, with two relays

| trial | outcome |
| --- | --- |
| Two outside recorders under all of their faults, 100 s each | Only the lock above. |
| Small and 8 MB commits against a model, with eight takeovers by relays (kill, pause, move, and a relay killed too), each followed by `verify`, old versions and a fork | all right |
| A purge with a relay paused, and with one back on an old disk | It names the silent server, and its cache is clean once it runs. |
| A purge with both relays paused in a fold's put | It refuses, as it must. But it goes on refusing for 15 minutes after they wake. |
| Revocation under the lock and under an open snapshot, tokens of 6 s that rotate, a token's size limit, `locks --end`, a fork for another tenant, drop and undrop | as without relays |

## A chain of relays, and a false alarm

A second outside check ran the simulation through relays on thousands of new seeds. It found two faults that its usual 200 seeds miss.

| fault | cause | cure |
| --- | --- | --- |
| **A writer began on a stale snapshot.** One seed showed it. | A server that has lost its lease keeps its trunks until its next tick, up to a second later. By then it had become the next owner's relay, and passed on what its own former relay sent. That one, which had been paused, added its old head to the new owner's decision. | A session on a trunk is bound to the owner that its relay is attached to. A wider check before each message would have left a race. |
| All writers waited 1.4 s in calm. | A relay read the log again under a manifest, and a later fold had trimmed it. It took that for damage, and dropped its trunk while a lock's end was on the way. That happened 202 times in 2,000 seeds, five of them for a deleted pack. The first guess, a dismissed relay, was wrong. | What is missing counts as damage only if the store still has that manifest. |

Seed 52567 also left a request waiting, once and before these cures. It did not do so again in 14 runs. It was [later traced](relays-in-pairs.md#seed-52567) to the second fault.

| what else was tried | outcome |
| --- | --- |
| `pagefold-audit run --also relays`, seeds 2 and 5, for 200 and 300 s | Every promise was kept. A first round of seed 2 failed for its feed, which the end of the calling shell had sent `SIGHUP`. |
| The serial replay, which has no relays, with 20 new seeds for each way | No difference. The run of the three with random scheduling was cut off after 200 s, on a full machine. |
| 36 writers of exact ids beside `RETURNING`, slow and 4.5 MB writers. Processes froze for 50 to 400 ms, and servers for 50 to 200 ms. | No gap, repeat or stale read, and each row that was out held. 2.6 to 3.5% of short attempts were busy. A writer that paused for 1 s, on new connections, won 24 of 53. |
| A window of 6 s with purges, forks, a hold and open snapshots, while relays paused or came back on old disks and owners changed | All reads and `verify --all` were right. Relays began 58 folds, but wrote only 3 steps of collections. |

A third check read both cures, and looked for other ways to mix two owners' states: a later epoch on the same server, a drop, a recovery, a promotion and a relay that takes over. It found none, by reading alone.
A relay that passes a manifest over keeps its head and its log, and refuses a job whose layers it lacks. The simulation through relays passed 6384 new seeds from 910000 on. Seed 52567 passed 13 more times, with the same totals in each.

## An old client at a detached relay

A program of 0.1.0 keeps its link to an owner that has become a relay. If that relay had not yet attached, its refusal was translated for the old protocol as `Unavailable`, which is an I/O error.
One run of the suite showed it, after a move. The refusal now becomes `NotOwner`, so the program looks for the owner and goes on.
