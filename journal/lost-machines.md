# A lost machine, for every database in use

## The problem

[failover.md](failover.md) made the failover of one busy database quick, on a large machine. With 40 databases on five machines of one core, the worst
database still stalled for 1.4 s when its owner was killed, for 1.9 s when it was cut off, and for 5 to 12 s when its machine was lost. Most had no standby, and
a cold takeover lists its checkpoints, which waits until Ceph has noticed the dead OSD. After a power cut one server took 37 of the 40.

## What was changed

| change | what it gains by itself |
| --- | --- |
| Every database in use has a standby, in another rack. | A lost machine cost 0.98 s. |
| Such a standby is *light*. It looks for a new layer each second, reads the log every five, and shows that it is alive in its server's report. | By count, under 2 reads of etcd a second and no write, where a close one made some 40 and one. |
| A cold takeover gives the listing 150 ms, if its server has just seen the last owner report that it serves the database. | Only tested. Its pages may still wait for Ceph. |
| A standby takes over as soon as its server knows that the lease is over. That is remembered for 2 s, and a question that comes during a takeover reads nothing. | A kill went from 0.88 to 0.52 s, and a pause from 1.25 to 0.79 s. A takeover alone takes 15 ms, but had taken 160 to 330 ms among the clients' questions. |
| A renewal waits up to 62 ms for the log's next write, and goes in that. | In a test, a server that commits 25 times a second makes no write for its lease, and one that only reads makes 8 a second. Both made 16. |
| How long a server must be without requests to count as cut off depends on its usual gaps and its lag. One that mostly waits for a core asks for the longest grace period. | Not measured apart from the client's changes. |
| An owner is asked to release a database only if that has a standby, or the asker can reach the pack store. | No release after a power cut, where there had been 220 and 386. |

The takeover's write is guarded by the absence of the old lease, so nothing rests on the memory of its end. A term counts from when the write that
carried the renewal was sent.

| option | why not |
| --- | --- |
| always put the listing off | It is what finds a commit store that has gone back. Only a witness that saw the last owner at work can do without it, and no date can stand in for that. |
| a close standby for every database | By count, 5,000 reads a second for each etcd group. |
| long terms where there is no standby | Every server in use now has some. |
| renew twice in a term of 300 ms | It adds 55 ms to every failover. |

## Measured

`scripts/bench-faults` gives the longest wait on the victim's databases, and the others' p99. The machine had much other work, and each figure is one run.

| fault | before the standby acted by itself | after | a third run |
| --- | --- | --- | --- |
| none | 0.07 s; 51 ms | | |
| server killed | 0.88 s; 74 ms | 0.52 s; 37 ms | 2.5 s; 2,600 ms |
| server paused | 1.25 s; 74 ms | 0.79 s; 47 ms | |
| server cut off | 2.5 s; 74 ms | **3.2 s**; 70 ms | 1.8 s and 8.9 s |
| machine killed | 0.98 s; 59 ms | | |
| the machine of etcd's leader killed | | | 4.7 s; 557 ms |
| power cut: full rate after | | 55 s, of which Ceph took 47 | |

In the third run the servers got only a quarter to a half of their cores, with none idle, and calls took seconds even before two of the faults. We put that down to compilers
on the same cores, and the script now says what other programs took. A first run with two cores for the applications had waits of 3.9 s with no fault, and shows nothing.

**The server that is cut off was not understood,** until [failover-under-load.md](failover-under-load.md). All of its databases were taken over within a quarter of a second of each other, and six of the eight waited 0.8 to 1.1 s. The busiest had 232 calls of up to
3.1 s. It may have been waiting for the holder of a lock, or its new owner may have been short of time.

On six machines in three racks, while other programs took a third to a half of their cores, a kill cost 0.66 s and a cut 1.18 s. **The loss of a rack cost 7.3 s,** and stopped the
whole application for about two. Twelve of its fourteen databases were taken over within 0.2 s each, and two quiet ones took 1.8 and 4.3 s. The fault came 11 s after the load began, so their
standbys had probably not finished their first copies. A run with a longer `--warmup` would show that.

## What went wrong

- After the power cut, two servers had 40 takeovers and the other three had three. The first to start did wait for the last owners. But once those were back, clients
  still named them as suspects. For 15 s after an outage, a server now believes a fresh report over a client. That has a test, and has not been measured.
- With 4,000 databases that each had a request or two a second, the 32 busiest were different ones at each look. Three members of etcd used 3.9 cores in the seconds after
  the load, against 1.0 without light standbys. A database now keeps its standby until another is clearly busier, and a server appoints four a second at most. That has not been measured again.

## Costs that grow with the cluster

| traffic | now |
| --- | --- |
| a server's record of its run, in every group | It reads one other group every 8 s, where it read all every 64 s. |
| a creation's reading of all ownership records | It was made every 10 s, and for each creation while a replica was slow. It now lasts 10 ms for each name, and every new name has an echo. |
| the listing of `recoveries/` every 5 s | Left, but for servers that own nothing. It grows with the square of a cell's size, and not with the cluster. One object that changes would do, but a name in the pack store keeps its bytes. |
| suspensions, marks, a copy's question, the scan of logs | Left. Each goes to the server's own cell, or to those that it has used. |
| a server's first creation, which lists every cell | Left. It ends as soon as a witness is heard, within about 2 s. |

With 48 creators, four servers and one group, creation had fallen from 190 a second to 4 near 33,000 databases. It now made 55 to 93 a second all the way to 70,000, with no failure, on a machine
with a load average of 120 to 240. The run's time ended there. etcd's processor time for each creation still rose from 17 ms to 33, and the servers' from 12 to 26. That includes what the idle databases cost.
