# Overload

## The problem

A server read its sockets in turn and did whatever came. At twice its capacity it went on committing, since every
client waits for its answer, but the queue was in the sockets, where every request of every database sat through it.
Writes took a second, a busy error two, and no reader was ever refused. One database could slow all its neighbours.

## The design

Transactions under way go first, and new ones wait in an *admission queue*: a reactor lets 16 begin between two looks at its sockets,
and none while too many reads or commits are unanswered. Those who have waited 0.25 s are refused. The admission queue counts and does
not time the server, so a slow machine alone refuses nobody, and writers that wait for each other are not counted at all.

## Goodput

One server and three etcd members were pinned to two cores, with packs in a folder and a quarter of the data in the cache:

```sh
PAGEFOLD_SERVER_CACHE=64MiB taskset -c 30,31 pagefold cluster up --data D --servers 1 --packs D/packs &
F="fleet --on pagefold://127.0.0.1:7433 --databases 100 --mb 4 --processes 8 --deadline 300ms --busy-timeout 100"
export PAGEFOLD_CACHE=8MB
pagefold bench $F --threads 8 --rate 40000 --warmup 6 --seconds 5           # the capacity, C
pagefold bench $F --threads 256 --rate 0.8C --surge 2.5 --seconds 24        # 2C for the middle 8 s
```

The machine was shared, with load averages of 15 to 100, and C varied from 3,600 to 7,000 a second. So each run is compared
with the C measured just before it. Runs marked * were not surges, but 5 or 6 s at a steady 1.8 to 2.4 C.

| | goodput at 2C, of C | p99 of a busy error |
| --- | --- | --- |
| no admission queue | 89%; 105%*, 93%*, 85%* | 1.9 to 2.0 s |
| equal turns for all databases, 0.1 s (e05ec2d) | 52%* | 0.21 s |
| in order of arrival (f5ae93e) | 68%* | 0.22 s |
| and a refused connection keeps away for 0.2 s (d3a1367) | 58% (disturbed by other work), 70% | 0.19 s |
| instead 0.25 s, newest first, a line for each database (e40763b) | 55%; 58%* | 0.29 s |
| four lines, and no probes while the server is heard (d8fa517) | 87%, 69%, 71% | 0.27 s |
| **and refusals share one write** (9bff16d) | **78%, 82%** | **0.27 s** |

**The aim of 80% is met only just, and not in every run.** No admission queue at all keeps more, because refusing costs something.
We pay that for prompt errors and for latency: over a whole run, p99 was 0.33 s for writes and 0.27 s for reads, against 1.8 and 0.9 s.
In both final runs goodput was back at the offered rate in the first second after the surge. The server's peak memory was 760
and 781 MB, against 611 and 630 MB after loading, and 805 MB with no admission queue. No run had an I/O error or a wrong answer.

What I got wrong, as far as profiles and counts show:

- I expected a collapse without an admission queue, and there was none.
- Equal turns are fair and slow. They turn Zipf's law into a uniform one, which no cache suits. So only a database or a process with
  over a quarter of the queue is set apart.
- A connection that keeps away does the same, since pools hand out the busy databases' connections again at once.
- I took refusals to be free. The reactor was the bottleneck, and each refused caller also sent it a probe.

`hot` loses nothing: 7,313 and 9,453 commits a second with the admission queue (d8fa517), and 6,250 and 6,166 without, alternating on a busy
machine, all with 2.5 to 2.9% aborts. The difference is noise, and not a gain.

## Neighbours

`cargo run --release --example neighbours`, against the same two cores with 256 MB of cache; one run each. A quiet database
reads and writes one row while another is abused. Times are p50 / p99 in ms.

| abuse | reads before | reads now | writes before | writes now | the abuser's rate, before and now |
| --- | --- | --- | --- | --- | --- |
| none | 0.3 / 1.0 | 0.2 / 0.6 | 2.8 / 9.7 | 2.2 / 3.3 | |
| 16 scan 40 MB | 0.5 / 6.8 | 0.2 / 1.5 | 4.3 / 16 | 2.1 / 4.9 | 33, 8 |
| 8 commit 600 KB | 6.7 / 117 | 0.2 / 2.4 | 73 / 243 | 2.5 / 16 | 40, 20 |
| 4 commit 20 MB | 0.3 / 9.6 | 0.3 / 7.6 | 4.3 / 128 | 3.1 / 59 | 2.0, 1.7 |
| 256 read over one socket | 0.1 / 1.1 | 0.1 / 1.9 | 3.1 / 12 | 2.7 / 11 | 12,456, 14,690 |
| 256 read over 256 sockets | 3.6 / 4.4 | 0.2 / 0.5 | 11 / 17 | 3.6 / 15 | 71,138, 77,567 |
| 256 write small rows | 4.1 / 14 | 1.8 / 22 | 16 / 53 | 11 / 49 | 12,614, 9,489 |

Large reads and commits of a database with active neighbours go one at a time for every four cores, with rests. The log's
allowance counts a database's own memtable half as much again, so one database can fill two thirds of it and no more. At first that
cut what a lone database could commit without its pack store from 256 MiB to 171, which the test of that outage caught. The
neighbours' third now comes on top.

## Left open

- A flood of small writes that fills the cores, etcd's too, still makes a neighbour's writes five times slower.
- Staged commits are not paced, and show in a neighbour's p99.
- One database can still take a server's whole page cache, and four abusive ones count as general overload.
- Servers that share an etcd group do not know of each other's load on it.

Since these runs, a full backlog of reads no longer shuts out a database that has no read of its own under way. Otherwise four
databases stuck on a dead pack store would have stopped every commit on their server. The runs were not repeated.

## The oldest first

Serving the newest first suited callers with a timeout of 100 ms. The main job's wait for 5 s, so shedding saved nothing, and a queue of 0.2 s became waits of 4 s.
The oldest were refused, and came back at the end of the line.

The queue now goes in order, and a refused caller keeps its place for 2 s. That alone would refuse every request of a long queue once, at two fifths of the cost of serving it.
So a process is told once in 2 s, and its first request may otherwise stay. It withdraws that when its busy timeout is over, as writers always did. Its other
requests are refused as before, which narrows its gate. An extension of 0.1.0 withdraws no reader, and is still refused each time.

A request could have said how long it will wait. But a busy handler tells that only by being called. Not built.

**What I got wrong: a request that is kept waiting is not free.** Its process probes five times a second. Beside 5,000 new clients the older ones waited 15 to 21 s,
and the newcomers 26 to 32 s, where aebd363 had taken 5 s on a quicker host. A process that has been refused now stays quiet for twice the absence that it was given, which grows with the crowd.
It finds a paused owner later by as much, 2 s at most. Each entry of a line is also boxed now, since one that entered the middle moved the rest.

Neither cure was measured. Three crowds side by side on a shared host only drowned it, aebd363's too.

That run also had a line of their own for new processes, with an eighth of the admissions. It keeps a crowd waiting, and so probing, for longer, and was taken out again.
It is in the commit "Give a crowd of new processes a line of its own", and is worth another try on an idle machine.

**Threads.** Eight could wait for a stuck or overloaded database, which is all that a small pool has. It is now half of the pool at most. A server that is slow, but keeps nobody waiting for 0.25 s, can still hold them all,
and so can a lock: an error before the busy timeout is over would be wrong there.

**A tenant's large commits** take turns across its databases while another tenant writes. Beside eight databases that each commit 500 KB without a pause, a neighbour's median commit went from 5.4 ms to 48 ms before, and to 10.5 ms now.
It costs that tenant much: one commit of over 64 KB at a time on each server, with twice its length as a rest. A flood of small commits is still not shared out.

**That cured only large commits.** In three pairs the neighbour's median rose 6 to 9 times before, and 1.1 to 1.6 times now. With commits of 50 KB it rose 1.5 to 4.3 times under either.
With 24 such databases it rises 4 to 7 times, so the script is among the known bugs again, in that form.

### Against the code from before

Each pair ran side by side on a host with a load of 110 to 250, so only the ratios mean anything. The old code is cf0b0b7d. Both ran `bench peak` on one embedded server.

| | before | after |
| --- | --- | --- |
| 24 processes at 1,500 a second for 55 s: the server's processor time | 36.3 and 39.5 s | 36.4 and 39.3 s |
| the longest wait there | 0.24 and 0.37 s | 0.35 and 0.32 s |
| a third such pair, in which the host starved both: served a second, and the longest wait | 1,288, 10 s | 1,142, 15 s |
| 100 processes of 6 threads offer 4,000 a second for 15 s, and both servers share one core: served | 1,174, 944, 946, 1,382 | 926, 780, 764, 1,243 |
| round trips for each transaction there | 2.1 to 2.3 | 2.7 to 3.1 |
| the same load from the old extension: served, and round trips | 2,164, 2.1 | 2,035, 2.1 |
| 100 processes at 500 a second, with no overload: round trips | 2.2 | 3.1 |

So steady load costs what it did, and the short overloads were 10 to 21% worse. The last row shows that the added round trips are not admission's. Each new process spends about a hundred more, since
[its first 32 runs of a lookup](../crates/client/src/write_predictor.rs) begin as a writer's do. With only that rule off, 3.2 became 2.1.
It fades in a process that lives on. None of this explains the crowd, whose clients only read, and which was not run again.

## Three times what it carries

`bench peak` ran against three machines of one core, with 100 processes and `--deadline 1s`. "Best" is the most that one thread in each process was served. Three times that was then offered by six threads in each.
Each figure is one run. The four clusters of that run lost much time to their host, and not evenly, so compare only within a row.

| served a second | best | three times, with a busy timeout of 5 s | with 100 ms, and no retry |
| --- | --- | --- | --- |
| aebd363 | 2,087 | 2,648 (1.27) | 1,982 (0.95) |
| 75bab9c5, `PAGEFOLD_RELAYS=auto` | 5,580 | 5,964 (1.07) | 6,492 (1.16) |
| 75bab9c5, no relays | 2,247 | 1,692 (0.75) | 1,991 (0.89) |
| ae61f32f, `auto`, in [a later run](slow-parts.md#the-same-faults-on-an-idle-machine) | 7,351 | 7,290 (0.99) | 8,056 (1.10) |

A ratio above 1 means that six threads fill batches better than one, or that the host had become quicker.

## A crowd's first transactions

Beside 5,000 new clients, the older ones' writes took up to 3.7 s and their reads 1.1 s. Relays answered the reads, but each write stood in the owner's queue behind thousands of newcomers, each of which is sent up to 192 KB of pages.
So the line for new processes is back, without its table of when each had come. A request already says that its process has seen nothing of the database. That also leaves a new owner's clients out of it.

Pacing `accept` was weighed, and not built. A failover's clients and its relays would wait in the same backlog.

## A tenant's bytes in the log

While another tenant writes, a tenant's commits of over 8 KB share 128 KB on each server, each until it is answered or for 25 ms. A large one takes all of that, as before.
Beside 24 databases that commit 50 KB without a pause, a neighbour's median went from 5.0 to 26.4 ms before, and from 4.9 to 6.6 ms now. The second is of a debug build, and both are single runs on a busy host.

Counting every commit's bytes was rejected: two tenants that each run the main job would have held each other to some 50 commits under way. What the flooding tenant loses was not measured.
