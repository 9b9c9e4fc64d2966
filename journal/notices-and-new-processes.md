# What got worse with few busy errors, and the messages that nobody counted

[commit-pipeline.md](commit-pipeline.md) ended with three figures that were worse than aebd363's, and with `fleet`'s server side at 1.07 of it for an aim of 0.75.
Unless it says otherwise, a figure here is of builds without link-time optimization, side by side on a shared machine with a load of 40 to 160. Only counts and ratios mean anything there.

## A process that announces its writes

Since 9e8c4417 a lookup after a plain `BEGIN` began as a writer's in its first 32 runs, in any process that had written. That spares a rare writer its first loss.
But a process that says `BEGIN IMMEDIATE` for every write uses a plain `BEGIN` only to read, and paid about a hundred round trips for nothing. The rule now starts with a process's first write that was not announced so.
A process that mixes both styles may lose one more attempt, once.

| `bench peak`, 100 new processes, 10 s | aebd363 | 75bab9c5 | after |
| --- | --- | --- | --- |
| round trips at 500 a second | 2.82 | 3.52 | 2.62 |
| served a second, of 4,000 offered to three servers that share one core | 1,155; 1,169; 879 | 1,105; 1,181; 922 | 1,319; 1,380; 998 |

The last column has all of this entry's changes. With this one alone, new processes of `fleet` made 2.5 and 2.6 round trips for 3.8 and 4.2.
Generated mixes 1 to 10 aborted as often as before with 12 writers. Seed 6 had 1.7% for 0.6% once, and then 0.3 to 1.1% for 0.7 to 1.4% in five more pairs.

## A writer that is alone again

Other writers were remembered for ten minutes, so a lone writer went on by rows long after a crowd had gone. The memory now ends when one process has made 128 commits in a row with no sign of another.
If a share *p* of a site's writes overlap, *p*(1 - *p*)^128 of them meet a writer that takes itself to be alone. That is 0.3% at worst, and 0.06% at the 3% of the quiet site (computed).
Forgetting those who have disconnected was the other option, but a site that starts a process for each request would then never be remembered.

## A third of all messages had no answer

Profiles count round trips. `strace` on four processes of `fleet` counted 1,080 requests, and 517 notices beside them. Each had a packet of its own, and woke a server.

| notice | count | why so many |
| --- | --- | --- |
| what statements have cost | 199 | A process may send four a second, after a first hundred. |
| that it has stopped reading a database | 158 | It comes to most of its databases less often than every 2 s. |
| how statements were validated | 131 | A connection reports every 5 s, which there is after every write. |
| that it has seen nothing of a database | 25 | One for each first opening. |

They are now written with `MSG_MORE`, so the kernel sends them in the next request's packet, or after 0.2 s. That needs no buffer and no thread, keeps their order, and works under TLS.
A process with hundreds of links may have no next request for long. So its report on validation goes just ahead of the commit, and a round's notices for one link go in one write.
A process with fewer than 16 databases has few reports, and sends them at once as before.

Saying nothing when a process stops reading was turned down. The owner forgets it after 35 s anyway, but every purge in a fleet would wait that long.

A question for a database's owner is now answered on the reactor that read it, if the answer is remembered. It used to wake a thread of the shared runtime. The client's buffer for TLS is no longer cleared for each read.
Neither was measured alone, and TLS not at all.

| `fleet`, before and after this section | |
| --- | --- |
| TCP segments for a transaction, with 16 processes, 400 databases and one embedded server | 6.44, 5.13 |
| there, the server's and the client's µs | 899 and 777; 879 and 771 |
| with 36 processes, 48 databases and a cluster: the servers' µs in three pairs | 748, 689; 633, 624; 865, 842 |
| the clients' µs | 1,117, 1,006; 1,101, 1,003; 1,012, 933 |

## What the profile has left

The servers' profile is flat, and most samples fall on a first touch of memory. These are shares of the page servers' time, with frame pointers, in a small `fleet` whose caches were still filling.

| | % |
| --- | --- |
| the reactors' `sendto`, `epoll_wait` and `recvfrom` | 12 |
| pages that the cache lacked | 7 |
| other work of reads and statements: finding pages, granting locks, encoding answers | 15 |
| a commit's precheck and judging | 8 |
| decoding requests, finding their owner and admitting them | 8 |
| the reactors' other time, with samples whose callers were lost | 16 |
| the log's thread | 14 |
| the shared runtime: standbys, digests, folds and timers | 19 |

| tried or weighed | |
| --- | --- |
| Lists of freed blocks in front of mimalloc, again (a9f0d9d5) | The servers took 722, 609 and 809 µs for 689, 624 and 842. Not kept. |
| Publishing a quiet database's open entry less often; a hash table for a session's owners | About 1% each, by the profile. Not built. |
| Checking a socket's descriptor once for a request and its answer | `fstat` is 2,800 of a client's 7,200 system calls, but 1.6% of its time. It guards the application's own files, and was left. |

## The log's write in `hot`

**etcd gets a core first,** at a niceness of -10, on machines of eight cores or more where the system allows it. The unit for systemd does. PostgreSQL gets no such priority in the benchmark, so its gain is given apart below.

**The Unix socket was not brought back.** On a real machine it would save next to nothing over loopback, and the fault check could not cut it. Its only use was to escape the benchmark's delay between an owner and
an etcd leader on one machine. `scripts/bench-standard --beside-leader` now leaves that delay out, and says so. The members stay 1 ms apart, as PostgreSQL's primary is from its standbys.
That is where the planner puts a busy database if the leader's machine has cores to spare. On small machines the figure without it applies.

## Where it stands

This is main of that hour with all of the above, and with the day's other work, such as relays by default. It ran on 32 virtual cores that had nothing else to do. Both it and aebd363 were built by their own `scripts/build-optimized`.
Every check passed. **Both aims were missed.**

`fleet` had `--mb 10 --threads 4 --rate 19200` and packs in a folder, and counted 8 s after 8. The builds took turns, each on one cluster with new clients for each run. So only the first run had cold servers.

| | aebd363 | now |
| --- | --- | --- |
| the page servers' µs | 370; 307; 282 | 365; 378; 365 |
| with etcd's | 512; 456; 425 | **522; 548; 517** |
| the clients' µs | 738; 572; 543 | 612; 590; 600 |
| round trips | 2.46; 2.43; 2.42 | 2.45; 2.43; 2.43 |
| p99 of reads and of writes, ms | 307, 393; 6, 43; 4, 46 | 9, 38; 6, 49; 8, 76 |

The backlog at the start did not come back, and the round trips are aebd363's again. But the server side is 1.14 of aebd363's by the medians, for an aim of 0.75.
aebd363 gets cheaper as its servers warm up, and this build does not. **The cause was not found.** On the shared machine an earlier build of the day took 0.85, 0.89 and 1.02 of aebd363's page servers' time, in a fleet too small for relays.
So try it with no relays first. The next suspect is that every database's writes go by rows since 9e8c4417.

| `hot`, 4 s after 3 | Pagefold | `READ COMMITTED` | ratio | the host's delay of the cores |
| --- | --- | --- | --- | --- |
| with `--beside-leader` | 13,075; 13,040; 13,439 | 12,635; 12,434; 12,844 | 1.03 | 100 s in the 210 s of both |
| 1 ms on every link | 10,681; 10,969; 10,577 | 9,955; 9,193; 10,938 | 1.07 | |

The aim was 1.1. PostgreSQL made a fifth less in the second series, so the host had slowed, and the two rows can't be compared. What `--beside-leader` gains by itself is thus not known. We had expected a tenth.

A last series had 103 s of such delay in 51 s. With etcd at -10 it made 7,849 and 7,785 a second, and at 0 it made 7,844 and 8,915. **So the priority's gain was not confirmed,** and it rests on the 4 to 6% of [two earlier trials](commit-pipeline.md#tried-and-not-kept).
A lone writer made 99 a second before those runs and 101 just after them, with a `prepare` stage of 29 and 37 µs. So that loss is cured.
