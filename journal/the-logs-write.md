# Shortening the log's write

**The problem.** The busiest row is held until its commit is durable. On a cell of real machines (16 for storage, two cores, TLS, 5,900 transactions a second for the busiest database and 4,100 for 220 others)
a commit spent 22 to 40 ms in the log, with the wait for the write before. The links allow about 9: two round trips, a flush, and half a write's wait. **On that cell it is now 15 to 18.** A slower leader still makes it 34 or more.

## Where the time went

These are of d023cb0e, over 19 s in which the load was carried.

| | runs, of a core | waits for a core | wakes a second |
| --- | --: | --: | --: |
| etcd's leader | 60% | 187% | 13,100 |
| its tunnel, for 4,900 packets each way | 49% | 41% | 13,800 |
| its funnel | 17% | 39% | 2,600 |
| the owner's log thread | 9% | 21% | 980 |

The busiest database made 115 writes a second. 44% took under 8 ms, 42% up to 16, and 14% more. Slow ones gather more commits, so a commit waited 17 ms for its write, and 5 for the one before. So the floor was in reach, and the rest was queues for cores.
The leader's machine was 73 to 78% busy in every run, since the funnel makes as many rounds as the leader can take.

On one machine, with `scripts/bench-cell --kinds` and Go's profiler:

- A commit puts about 700 bytes in etcd, and a write has one guard and two keys. Neither matters.
- A round is 2.6 packets to each follower and as many back. **Nearly every one draws a bare acknowledgement,** since etcd's peers have one connection for each direction.
- The profile is flat. Serving gRPC through Go's own HTTP/2 takes about a fifth, flushes 8%, reads 11%, and applying 8%.
- The backend's commits hold writes up for 6% of the time, 5 ms each, and compaction for 3%. By that count they add under half a millisecond to the mean.
- 13 servers with 220 databases make some 550 reads a second, most of them for standbys, and 100 calls on leases.

## How it was measured

Single runs of a cell differ by more than any of these changes. So the changes were turned on and off in a running cell. On real machines that went by the clock, every two seconds, in all combinations (a162d39c has the code).
There were 116 such windows in six runs, and the gains below are a fit to their logarithms, with standard errors. On one quiet machine `scripts/bench-cell` had the same load, and three windows of 2.5 s for each variant.

| change | real machines: the busiest's time in the log; others' writes; the leader's machine | one machine | verdict |
| --- | --- | --- | --- |
| Pressing writes | 15.3 ms for 20.6; 13.8 for 12.8; 67% for 70% | 18.0 ms for 25.4, with 95 rounds a second for 208 | Kept. |
| A second write under way | 23 and 35 ms with it and 24 without, in single runs | 17.4 ms for 18.0, and the leader has a fifth more work | Deleted by fcf1c5ee. It let etcd swap writes. |
| The log's thread at `nice -10` | It waits 0.11 to 0.14 ms for a core, and had waited 0.20 to 0.32. These were separate runs. | Beside two busy loops, 0.3 ms for 1.7 | Kept, on up to four cores. |
| Go's monitor thread sleeps longer | −6 ± 5%; −7 ± 4%; −2 ± 2% | etcd takes 9 to 27% less time, in three runs | Kept, on up to four cores. It needs a privilege. |
| Rounds that don't overlap | −3 ± 7%; −1 ± 5%; 66% for 72% if no write is pressing | 109 rounds for 208, and the others' writes are no slower | [Tried in another form,](#one-round-at-a-time) and taken back. |
| Small reads go in the writes' rounds | −8 ± 5%; −2 ± 4%; −4 ± 2% | 18.4 ms for 18.0 | Dropped. It may gain a little, but reads would fail with writes, as in a full group. |
| Routine reads go to a follower | −3 ± 5%; −3 ± 4%; −2 ± 2%, and that follower +18% | 18.6 ms for 18.0 | Dropped. |

The pressing write is now also answered first, which was not timed.

**The monitor.** One of etcd's threads had 44% of its wake-ups and 18% of its time. That is Go's `sysmon`, which goes back to sleeps of 20 µs after every flush. Go has no setting for it, but Linux lets a thread's timers be late.

## One round at a time

[Rounds had overlapped](funnels.md) so that a server which came back just after one had left would not miss it. The rest after a round does that too, for half the rounds.

On one machine that went badly with pressing writes, at 20.4 ms for 18.0. So 8d4656b2 had another form, in which the line rests for 8 ms after a pressing write's answer.
It had no pair. On a new cell with 19 servers and an overloaded database, the busiest's commits then took 59 ms with a slow leader, and 34 with another. Those leaders were still 79 and 73% busy.
**So we were wrong that rounds alone fill a leader:** on a slow processor the servers' requests and bytes do. With no gain to show, the rounds overlap again, as they did on 500 machines.

That slow leader had lost only 10% to its host, and so stayed. Now one that has under 15% of its time left also makes way, for a follower that is 2.5 times less taken up.
One machine is about twice as busy when it leads as when it follows, so the lead does not go round among equals. That rule has only its unit test, with the figures of those two runs.

## A robbed group

A thief with real-time priority took half of each core of some voters, in bursts of 12 ms with a tail up to 250. This was on the quiet machine, at the same load.

| robbed | commits a second: the busiest's; the others' | their time in the log, ms |
| --- | --- | --- |
| none | 1,573; 784 | 18; 26 |
| both followers | 1,473; 959 | 30; 37 |
| the leader and a follower | 1,437; 882 | 115; 100 |

So the group carries its load in larger batches, and what matters is who leads. The rule that moves the lead wanted a successor that was 55% idle, and a busy cell's followers are 56 to 70% idle on sound machines, and less on slow ones.
Nor did it move the lead while a member was away, as after the loss of a rack. Now a successor needs only 25 points more idle time than the leader, one will do, and a fifth stolen is enough.
On 500 machines it moved six leads in ten minutes, at 20 to 33% stolen, and no group fell behind. It had no pair.

## What failed

- **The same slack for all of etcd's threads,** which would need no privilege: 19.0 ms for 18.0. Go also sleeps when it takes work from another thread.
- **`GOMAXPROCS` of 2 or 1, and backend batches of a second:** 18.0, 18.7 and 17.3 ms in their best variants, for 17.7. Those were separate runs, and within their noise.
- **Short time slices for the log's thread,** which need no privilege either: it waited 1.6 to 1.8 ms for 1.7.
- **Having all reads wait 25 ms for others:** a third fewer calls, and 19.2 ms for 18.0.
- We first took the quick log's two halves for equally useless, from four single runs. The pairs showed otherwise.

## What stands in the way

A write takes 8.4 ms at the median, which is near the floor, and one at a time adds half of that. The other 3 ms are stalls of either machine. Not tried: a Unix socket from the funnel to etcd, which would spare it TLS and Go's HTTP/2,
and fewer reads by standbys.
