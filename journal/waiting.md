# Waiting costs nothing, and an outage stays where it is

## The problem

On 270 machines, 23cab19 collapsed twice at a third of its load, once with no fault. The busiest database stalled, and thousands of threads came to wait
for it. Each of them probed the owner five to forty times a second, asked for the route by itself, and sent its request again whenever the admission queue
refused it. On one machine, ten slow seconds of an owner took the packets from 7,500 to 60,000 a second, and 10 to 20 s after the fault the cluster carried
186 and 577 of 1,200 transactions a second.

The same habit, that each call finds everything out for itself, had three more effects:

- A process dialled a dead machine once for each of its databases, for 0.7 s each time.
- With one etcd group stopped that had 6% of the traffic, an application of 64 threads served 19% of the rest. Each failing call kept its thread for 20 s.
- Any failure made a suspect. A process that was out of descriptors had databases taken from healthy owners, and so did servers that only waited for Ceph.

## What was chosen

**Shared work that can be put down.** A probe belongs to a link, a dial to a server, a search to a database, and the pace of repeats to a group. Each is a small
state machine that a waiting thread carries on for at most 40 ms. So a caller can leave at its busy timeout without the work being lost.

| other option | why not |
| --- | --- |
| limit probes to ten a second for each link, and questions to one at a time | Tried as a patch on 23cab19. It carried 910 to 1,208 of 1,200, but only 629 with dearer packets, since refused requests and heartbeats still grew with the threads. |
| a thread that does the finding | On paper only. A process may be unable to start one, none runs while a library's constructor does, and a `fork` would catch it in the middle of a handshake. Only the resolver has one, since it can't be interrupted. |
| the first caller does the work to its end | On paper only. That caller would wait for seconds whatever its busy timeout, and in Node it is the only thread. |

**Stuck after 3 s.** Before that the busy timeout is not consulted, so that a failover fails nothing. The figure is a compromise. A lost machine should cost 2 s, and at
17 requests a second for the stuck group, 3 s takes 50 of 64 threads. Only time in which somebody saw the outage counts, so that a process which was itself stopped concludes nothing.

**A window, and not a rate, for overload.** A refusal halves the number of transactions that may ask to begin at once, and answers raise it. A rate would have needed
the server to measure its own speed, and to know how many processes want how much. A window can't go below one, so the refusal also says how long to stay away,
and that grows with the refusals of the last second. The window is for each database, since the server shields its databases from each other.

**Early refusals are narrow.** With the usual busy timeout of 5 s, waiting it out would still take 83 threads in the case above. So beyond eight, a process refuses
at once. That is only a loss where it frees nothing, and so it is not done if the process has no other work, or if its threads come straight back. At first each thread
was refused twice before it could wait (09ff438b). For an application that always retries, that would have been two aborts for every transaction at a saturated server.

## Measured

Each figure is from one run on seven cores of a shared machine. The parts were built together, so only the cases below tell them apart.

| case | the part that it tries | 23cab19 | now |
| --- | --- | --- | --- |
| 5,760 threads wait for an owner that is slow for 10 s: packets a second at that owner meanwhile | probes, searches and the gate | 60,000 | 4,400 |
| the same: transactions a second 10 to 20 s later, of 1,200 | | 186 and 577 | 1,169 |
| the first reads of 20 databases whose machine died, and that have new owners | the shared dial | 702 ms or more each | 47 ms for one, and up to 4 for the rest |
| a group with 6% of the traffic stops: the other requests that are served | stuck groups | 19% | 100% |
| 62 servers and a limit of 64 files: databases taken from healthy owners | the bound on sockets, and blame | 10 | 0 |

In the first case the slowed owner still lost its lease after 3 s, so the packets are those of three seconds. The database's next owner carried the backlog at once.

For overload, 16 processes of 64 threads gave up at a busy error, and dropped what was a second late (`bench fleet --give-up --deadline 1s`). The server shared its core with busy loops.
Its capacity C is the better of two runs with 64 threads back to back, one before and one after.

| offered | busy timeout | a lone server's goodput, of C | beside a second server: its own goodput | the second server's load that committed, and its p99 of reads |
| --- | --- | --- | --- | --- |
| 2 C | 0.1 s | 1.09 | 0.90 | 97%, 19 ms |
| 2 C | 5 s | 1.07 | 0.78 | 98%, 86 ms |
| 4 C | 0.1 s | 0.98 | | |

About 2% of requests find nothing to commit, and the load was set by the first of the two runs. The pair of servers was of 23cab19, whose refusals name no time, because
today's planner moved the databases off the slow one within seconds.

## What went wrong

- At first no answer ended an outage of reads. Under overload the slow ones added up to 3 s, and transactions got I/O errors for a pack store that was well. Only the run above showed it.
- A holder's heartbeat makes each try afresh, and only a *repeated* request asked whether an ailing owner had been replaced. So a holder that was thinking could have lost its lock.
- A new owner waits 3 s for a holder of the lock, which by itself made the database stuck. That wait now has a refusal of its own.
- The new layers took enough stack to overflow a thread of 40 KB. Most of that stack was copies of the connection, which is now boxed.

## Left open

- A process only learns of an overload from a refusal. One with few threads can have them all at a slow server that never has to refuse.
- A heartbeat is one write, but still has a few bytes for each connection that waits for the lock.
- A process takes a database's group from its id. For one that has moved to another group, it would share outages with the wrong neighbours.
