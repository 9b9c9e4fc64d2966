# What the server side costs, and why the fleet stalls

The aims were 0.7 of 23cab19's server-side time for a commit of `hot` and 0.6 for a transaction of `fleet`, a steady p99 in `fleet`, and `hot` level with PostgreSQL.
[roofline.md](roofline.md) has the floors. Unless it says otherwise, a figure is one run on a virtual machine of 32 cores that ran nothing else.

## The result

This is 83604750 beside 23cab19, both built with link-time optimization and without a profile. `hot` ran in turns, on new data each time. Only the p99 met its aim.

| | 23cab19 | after | aim |
| --- | --- | --- | --- |
| `hot`, a second; READ COMMITTED made 11,538, 12,636 and 12,173 | 7,171; 7,584; 7,752 | 8,670; 8,663; 8,737 | missed: 0.71 of it |
| its server side, µs | 949; 822; 797 | 786; 771; 756 | missed: 0.94 |
| `fleet`'s server side, µs | 459 to 518 | 429 to 526 | missed: 0.99 |
| `fleet`'s runs within 25 and 100 ms | 2 of 4 | 10 of 10: reads 3 to 4 ms, writes 32 to 96 | met |
| the mix on one core that caches a fifth, a second | not measured | 3,234 and 4,189, overloaded | missed: 5,000 |

The ten runs are five for each kind of key, with new clients on one cluster, so only two began with cold servers. The host stole almost nothing during them.
They and the one-core runs had the steady leader that is described below. `hot`'s stages were not timed again, so its limit may have moved.

## The stalls

`fleet` has 400 databases, 300 processes and 19,200 transactions a second. The first guesses were folds, moves of databases and Ceph. No database moved, Ceph took under two cores, and
pages were found in 0.1 to 0.4 ms. The load needs 25 to 28 of the cores, so whatever takes a few more leaves a backlog of seconds. Four things did.

**The clients' memory is all touched for the first time.** Each process opens each database, and the rarest only once in half a minute. So those 120,000 first opens last
through the whole run, in every release. The processes grew by 0.6 GB a second, to 17 GB, and clearing pages took 9 to 12% of the machine. [client-path.md](client-path.md) has what was done.

**The host withholds processors.** In the two worst runs, which carried 7,091 and 4,412 a second, 8 to 18 cores were stolen. We can't tell how much of that was the host
supplying the new memory, and how much its other guests.

**Servers dismissed standbys that did not exist.** A server keeps standbys for its 32 busiest databases, and at each review it dismissed that of every other one in use.
That was a write and four reads, since a key that is absent is confirmed with each member. etcd had 600 such writes and 2,400 reads a second, beside 114 writes of the log.
No profile of the server showed it. Counting etcd's calls did.

**mimalloc gave memory back on whichever thread was allocating.** Each such call waits for every core that runs another thread of the server, and a stolen core answers late.
In the worst run that was 12% of the servers' time. A supervised server now gives back only whole huge pages, after 5 s. That setting was not timed alone.

## What limits `hot`

With 200 writers and 1 ms on every link, at 8,500 commits a second, a commit's 23 ms went as follows.

| | ms |
| --- | ---: |
| 3.8 round trips, and the client's own work | about 7 |
| **queueing for the sequencer,** 3.7 times | 5.0 |
| being judged, waits for locks included | 0.6 |
| finding pages | 0.7 |
| waiting for the log's last write | 2.3 |
| its own write | 5.3 |
| entering the history with 40 others, and being answered | 2.2 |

The sequencer judges one request at a time, and was 82% busy: 97 µs for a commit. So the limit is that serial section, and not the locks.
On a server with one core the same work takes about 35 µs. The rest is presumably its memory moving between cores, as six threads take turns at it.

It also spun for the history's lock, which the log writer holds for a fifth of the time, only to read how full the log is. And it was told of each durable commit singly,
each time going through all unsaved pages. It now reads a published copy, and is told once for each write. Spinning for that lock was 4.4% of the server's time, on all threads.

An independent check suspected that a writer could now begin behind a version that a reader had been given. It can't: every snapshot is taken from the history, and not from the sequencer.
`a_writer_begins_at_the_version_that_a_reader_has_already_been_given` keeps it so.

## What each change gave

Those with only a share of the profile were not timed alone, and gained that much at most.

| change | by itself |
| --- | --- |
| The log starts its next write before it settles the last. | `hot`: 6,795 a second without; 8,023, 8,368 and 8,756 with |
| The server's heap has huge pages. | `hot`: 530 µs and 9,532 a second, for 610 to 642 µs and 8,023 to 8,756; 2 to 4% in small runs on a busy machine |
| A light standby builds no pages. | 5% of `fleet`'s profile; 371 µs for 408, side by side on a busy machine |
| A standby keeps no page that has been replaced. | 3% of `hot`'s profile, while the cache is filling |
| A folder's blocks are read on the thread that wants them, if the kernel has them. | 5% of `fleet`'s profile with packs in a folder |
| The log writer is not woken for commits that it can't take yet. | 2% of `fleet`'s profile |
| Answers are encoded in one buffer for each thread, and their futures are not copied. | about 3% |
| After a write for *n* databases, the next starts 2*n* ms after it, up to 10, unless somebody waits. | not measured; a fixed 15 ms took 7 to 9% off etcd |

Huge pages cost a small server 12 to 64 MB. For the whole program they would cost each short command 3 ms, so only `serve` asks for them. A study had found +1% and -10% for them,
on a smaller machine. The longer pace adds up to 5 ms to a commit on a log that many databases share. A database that fails over to a light standby reads its first pages from that server's disk.

## Tried, and not kept

| | |
| --- | --- |
| Lists of freed blocks for each thread, in front of mimalloc (a9f0d9d5) | Its fast path was the top of the profile, at 5%, for its cache misses. The lists gave 2 and 8% in a small `fleet`, and nothing in `hot`: 610 and 642 µs, for 620. |
| Sending light standbys' reads to etcd together (5d262ad3) | We took those for the flood of reads above. They are about 150 a second, or 1% of the server side. |
| A steady leader: one thread stays at the sequencer while requests queue, and others answer (a8b4eb85) | `hot` made 8,564, 8,958 and 7,558, for 8,670, 8,663 and 8,737. With AUTOINCREMENT it made 7,656 for 6,362, once. |
| Four threads for sockets in `hot`, for six | 581 µs for 610, at the same rate. |
| One such thread in a small `fleet`, for eight | 221 µs for 310, and then 261 for 233. On a machine short of processors it fell seconds behind both times. |

## Is the log the limit?

That has not been shown. It takes a third of a commit's time in `hot`, and a fifth of the server side's processor time. But the sequencer was 82% busy, so a quicker log would mostly lengthen its queue.
raft-rs was therefore not tried as an engine.

## An earlier try: threads and paces

Commit fa74dc11 has switches for these, and is not applied. Each has two runs on new data, with packs in a folder. `fleet` offered 16,000 a second, and `hot` had 1 ms on every link.
The machine got faster throughout, so compare the second runs.

| | `fleet`: server + etcd, µs | `hot`, commits a second |
| --- | --- | --- |
| as it is, with 8 reactors | 551 + 187; 549 + 216 | 7,508; 8,106 |
| 3 reactors | 532 + 172; 528 + 225 | 5,630; 7,581 |
| 2 reactors | 537 + 205; 526 + 209, both seconds behind | |
| 2 shared threads in place of 32 | 566 + 207; 540 + 234 | 7,484; 8,159 |
| a write every 15 ms, and digests every 500 | 549 + 170; 544 + 201 | |
| one write to the log at a time | | 7,932; 8,092 |
| a further write after 2.5 ms | | 7,333; 7,782 |
| `GOMAXPROCS=2`, and no memory given back | 587 + 169; 563 + 181 | 7,898; 8,195 |

We had expected a fifth from fewer, busier reactors, and they give 4%. So moving connections between reactors by load was not built.
Only etcd's share moved, by 7 to 16%, and nothing was adopted: two threads would halve what a busy group can use.

The first series ran every setting on the same data, and was worthless for that. It showed something else. Each run began with a cold server over a longer history,
and `hot` fell from 5,858 to 1,787 a second in 14 runs, as the server's time rose from 1,117 to 3,097 µs. That was before [fresh images](layers-by-range.md), and has not been repeated.
