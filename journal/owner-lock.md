# Making the busiest database faster

[quayline-profile.md](quayline-profile.md) found that a commit of `hot` took 26 ms and 2,190 µs of processor time, and that a third of the
socket threads' time went to spinning for the owner's lock. This is what we did about it, and what did not help.

Unless it says otherwise, a figure is one run of 5 s on a quiet 32-core virtual machine, with 200 writers, 200 MB and 1 ms on every link.
Most builds had timers in them. One build varies by 5% between runs and more between machines, so **a gain of less than 5% could not be seen.**
[benchmark-runs.md](benchmark-runs.md#beside-postgresql-with-a-round-trip) has the result.

## The rate follows processor time

We first took the commit's 14 ms for the limit, since the machine was only two thirds busy. That was wrong. Every change that
shortened one wait lengthened another, and the product of the rate and the processor time for a commit hardly moved:

| build | commits/s | µs for a commit | cores in use, of 24 |
| --- | --- | --- | --- |
| before | 6,717; 7,176 | 2,345; 2,326 | 15.8; 16.7 |
| with the first three changes below | 8,165; 8,520 | 1,988; 1,936 | 16.2; 16.5 |
| the same, warmed for longer, on another machine | 9,605 | 1,728 | 16.6 |
| PostgreSQL, `SERIALIZABLE` | 10,306 | 1,502 | 15.5 |

From about 16 cores on, threads that wake wait for a processor although others are idle: etcd's stand in the run queues for longer than
they run. We think that the kernel stops searching for an idle core at this load, and have not proved it. So on one machine, which also runs the
200 clients, a change pays by the processor time that it saves. On separate machines the waits may matter more.

## Kept

**The feed of changed pages and the pins have locks of their own.** Nearly every answer took the owner's lock once more for each. The feed now lies in two flat
lists under a lock that readers share, and is no part of the validator.

**One thread judges for all.** A thread that finds another at the sequencer leaves its request in a queue and goes back to its sockets. This is *flat
combining*. A thread that does nothing else would have to be woken for each request of a quiet database, and a server has thousands. With the first change, this took the
servers from 846 to about 640 µs a commit. A leader stops after eight requests or 10 ms, and each request's time counts for its own tenant: without
those bounds, one tenant's long requests held up the log of other databases for twice as long as before. A limit of 64 was no faster (8,088).

**A full leaf comes with its neighbours,** which SQLite reads in order to split it. That saves 0.24 of 4.67 round trips, while the writer holds its locks, and costs 2 KB.
It did not change the rate (8,322 and 8,351 without; 8,088 to 8,541 with). We kept it for networks that are slower than this one.

**The head and live pages are read without the history's lock.** The log's thread holds that for a fifth of the time, to append, and a commit took it some forty times to read.
Spinning for it was about a seventh of the socket threads' time. The head is now published after each append. A reader that meets a page
of a commit that is being appended sees by its version that it is too new, and takes the lock.

## Tried, and not kept

| | commits/s | without | why not |
| --- | --- | --- | --- |
| Another write to the log once 16 commits wait (0116f80) | 7,396; 8,541 | 8,165 | A commit's wait fell by 1 to 2 ms, and etcd took 200 to 230 µs instead of 156. 3% of writes overtook another and were sent again, and the p99 was 84 to 221 ms instead of 49. |
| The same, once 6 wait | 7,015 | 8,165 | The same, and more so. |
| Two such writes at most, 1.5 ms apart (918d5ec) | 8,216; 8,415 | 8,520 | That mended the p99, and gained nothing. With three it was 8,293. |
| Sending acknowledgements from several threads (918d5ec) | 8,216; 8,415 | 8,298 | No gain. |
| Any thread sends the leader's answers (f10f1f8) | | | A request waited 530 to 580 µs for its answer to be begun, and 480 to 565 without. |
| Ten threads for sockets, and not six | 8,457; 7,934 | 8,541; 8,444 | No gain. |
| Time slices of 0.1 ms for servers and etcd, by `sched_setattr` | 7,896; 8,444 | 8,216; 8,415 | etcd waited a quarter less for a processor, and ran for longer. |
| Eight threads in etcd, and not four | 7,852 | 8,444 | No gain. |
| Thin LTO with one code generation unit | 8,066; 7,554 | 7,396; 8,541 | It saved at most 3% of processor time, and the build took 303 s instead of 164. |
| 500 blocks of each size in glibc's cache for a thread, and not 7 | 7,757 | 8,444 | `malloc` is 14% of the client, but apparently for its cache misses and not for its method. |
| A client's page cache of 4 MB | 8,221 | 8,444 | So the cache's growth is not the cost. |

## What is left

The client takes over 1,000 µs, and no part of it more than a seventh: the allocator 14%, the dry runs 13%, sockets 12%, the two comparisons of pages 9%, keeping the
cache current 5%. A lone writer, with warm processor caches and no dry run, takes 360 µs. PostgreSQL's client takes 390 and runs no SQL.
On the servers, the standby and the digests take about 50 µs each, and the sequencer about 70, one request at a time.

**`BEGIN IMMEDIATE` still takes a round trip of its own.** It could go with the first statement in about half of `hot`'s transactions, which we compute at 4% of the processor time.
But SQLite reads page 1 at `BEGIN`, and answers `PRAGMA user_version` from it without a call to the file. So promise 3 would rest on a hint. We did not build it.

**The next limit is the busiest resource's slots.** One request in fifty waits for them, for about 20 ms. In a run whose writes to the log overtook each other,
under the scheduler before the lock table, that became over 100 ms.
