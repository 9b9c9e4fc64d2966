# The floors of the main job, and designs that were turned down

This is what a study of 23cab19 found, before the work in [client-path.md](client-path.md) and [server-cost.md](server-cost.md). It had ten cores of a shared
virtual machine, 1 ms on every link and three etcd members. That machine's speed drifted by up to 1.6 times, so only counts and side-by-side runs are firm.

## The floors

Stock SQLite runs one of `hot`'s transactions in 26 µs. A process that does only that and three exchanges over a socket, among 200 like it, takes 140.
A server answers a request in 7 µs if it never sleeps, and in 15 if it does.

| for each transaction | `hot` | floor | `fleet` | floor |
| --- | ---: | ---: | ---: | ---: |
| client, µs | 1,413 | 140 | 530 | 125 |
| owner on one core, µs | 418 | 130, estimated | 184 | 45, estimated |
| etcd, µs | 255 | 25 | 99 | 7 |
| round trips | 4.5 | 2 to 3 | 2.0 | 1.5 |
| KB received; the floor is PostgreSQL's | 32 | 1.5 | 13.5 | 0.9 |

| one durable write of 1 KB | ms | µs of all three replicas' processors |
| --- | ---: | ---: |
| a bare majority | 1.2 | 320 |
| raft-rs on raft-engine | 1.3 | 445 |
| etcd | 3.0, or 2.0 beside its leader | 3,100 |

With no delay on the links, etcd spends 2.3 ms on a write, 100 µs more on each database in it, and 24 µs on each KB. Batching spreads only the first.

With processors to spare, the busiest slots and the log's latency would bound `hot`. A simulation, which erred upward by 20 to 50% where it could be checked, gave
16,900 commits a second with half of the client's work, 22,800 beside etcd's leader, and 27,700 with a log inside the servers.

## Turned down

| design | why |
| --- | --- |
| Sending cells in place of leaves | It cut 32 KB to 12, and processor time by under 5%. The prototype also gave wrong answers, presumably since it kept no record of which keys a partial leaf covers. |
| Compressing pages on the wire | lz4 takes 13 to 17 µs to save 1.5 KB, so it pays only on a full network. |
| io_uring, or a thread for each core | A round trip took 7.0 µs for epoll's 6.8. |
| One cache for a machine's processes | The cache is 5% of a client's time, and machines have one or two processes. |
| Compiling the dry run | Programs are kept already. At most 5% was left. |
| Dropping the second comparison of pages | It is 6% of the client, and it is the check of what commits. |
| A read lease in place of `BEGIN`'s round trip | It saved 5 to 6% of the client, and would rest a promise on clients' clocks. |
| Releasing locks before a commit is durable | At best 12% in the simulation, and a transaction could see what is then lost. |
| Always having several writes to etcd under way | At best 25% in the simulation, for 2.3 ms of processor time each. |
| Reads from standbys | Reads are 30% of an owner's time, and each would still have to ask it for the newest version. |

## A log inside the servers

A prototype acknowledged once two of three small replicas had synced, and copied the log to etcd afterwards. It had no recovery, and gave wrong answers when a database moved.
In one run each, a lone writer went from 115 to 147 commits a second, and 200 writers from 3,531 to 3,668.

A Raft library brings elections and replication. Transport, snapshots and the rules for old, empty and damaged disks would be ours, and one guard in etcd now orders the log
with the epoch, the manifest and the trim. It was not built, because [the log has not been shown to be the limit](server-cost.md#is-the-log-the-limit).

## How far from the floors it is now

These are of 6edebf71 with a profile, from [the runs of 0.2.0](benchmark-runs.md#020-as-a-whole).

| for each transaction | now | floor | times the floor |
| --- | ---: | ---: | ---: |
| `hot`: a transaction's time, from 200 writers' rate, ms | 16.5 | [6.9](commit-pipeline.md#the-roofline) | 2.4 |
| `hot`: serial time, µs | 52 | 35, as under `light` | 1.5 |
| `hot`: client, µs | 780 to 850 | 140 | 6 |
| `hot`: round trips | 4.5 | 2 to 3 | 1.5 to 2.3 |
| `fleet`: client, µs | 582 | 125 | 5 |
| `fleet`: page servers, µs | 321 | 45 | 7 |
| `fleet`: etcd, µs | 148 | 7 | 21 |
| `fleet`: round trips of new processes | 2.3 | 1.5 | 1.6 |
