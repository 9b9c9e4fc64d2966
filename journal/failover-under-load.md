# Where a failover's time goes on small machines

## The problem

[lost-machines.md](lost-machines.md) ended with figures that missed their aims, and put them down to crowded cores. So `scripts/bench-faults` was run on a quiet machine of 32 cores,
three sites side by side, with a log line for each watch of a lease, each end of one and each grace period. Most of the misses were real.

| fault | longest wait; the others' p99 | what the logs showed |
| --- | --- | --- |
| server killed | 2.2 s; 688 ms. 7.1 s; 4,981 ms | The lease ended after 0.3 s in the first. Both times the busiest database was already seconds behind before the fault, on the machine of etcd's leader. |
| server cut off | 2.5, 1.25 and 0.75 s | The 2.5 s came 11 s *after* the cut, as a database moved back. |
| machine killed | 1.3 s; 1,180 ms. 1.7 s; 393 ms | Takeovers took 70 to 240 ms. |
| the machine of etcd's leader | 5.5, 5.0 and 4.2 s | Each time its server had asked for a grace period of 2 s. Then one database waited for Ceph. |
| rack | 5.2 and 1.4 s | The first had the leader, and was like the row above. |

No owner ever waited for the holder of a lock, which had been our guess for the cut.

## What was changed

| cause | change |
| --- | --- |
| After a partition, a client took up its old link again. TCP had backed off to a retransmission every 6 s, and the next came 13.4 s after the cut. The earlier 3.2 s has the same marks. | A link whose probe has been left unanswered for a second is dialled anew. |
| A server that mostly waits for a core asked for the longest grace period. On one core beside a busy etcd it always does. | It asks for 0.7 s, and for more only once it has been late. |
| An owner announced its layers only once a report had told it that the standby was warm. The standby reads the manifest every 5 s, and so could lack a layer of the seconds in between. | Layers are announced from the appointment on. |
| A takeover made some 15 calls in a row, at 5 to 20 ms each under load. | Four of them go side by side with others. |
| Each process asked a server of its URL, and each such server watched the lease with 50 writes a second. All but one then lost the race to revoke it, which takes seven more round trips, since a missing key is confirmed by two replicas. | All processes ask the same two owners of the group. |

The last matters most in a large cluster. With 64 servers in the URL and six leases lost in a cell, that is by count up to 19,000 writes a second for one etcd group, and now 600.

| option | why not |
| --- | --- |
| send the client on to the standby, which alone watches | The client would leave its link at each false suspicion, and have to ask what became of its commit. |
| each server watches a neighbour all the time | Some 840 reads a second for each group, with no fault. |

## Measured again

The same machine ran three things side by side again, one of them the creation of databases. The changes were measured together, so only the logs tell them apart. Each figure is one run.

| fault | longest wait | the others' p99 | aim |
| --- | --- | --- | --- |
| none | 0.07 s | 35 ms | |
| server killed | 0.52 and 0.72 s | 31 and 82 ms | 0.5 s |
| server paused | 1.18 s | 51 ms | 1 s |
| server cut off | **3.28** and 1.25 s | 590 and 123 ms | 1 s |
| machine killed | 0.79 and 1.02 s | 123 and 78 ms | 2 s; 250 ms |
| the machine of etcd's leader | 1.25 and **2.62 s** | 229 and 590 ms | the same |
| the same, with etcd's election timeout halved | 1.31 and **5.51 s** | 147 and 1,966 ms | |
| server killed, every writer takes the lock, 800 a second | 3.67 s | 19 ms | |
| power cut | full rate after 32 s, with a dip to 81% at 73 to 75 s | | 60 s |

No move back stalled any more, and no leader's server was waited for for 2 s. After a cut or a pause, the takeovers were done by 0.67 to 0.99 s, and by 1.4 s in the worst run. **What is left is mostly the backlog.** etcd takes 0.6 of
its leader's core and 0.3 of two others, so little is to spare with one server gone. In both runs with a cut, and in the slower one with the leader, Ceph took another quarter of each core, presumably for merges. The new owners then needed up to two seconds to catch up.

A shorter election cut the others' stall from 0.6 to 0.9 s down to 0.3 to 0.4. We left it, since hosts have been seen to hold a virtual machine up for longer than that. In its second run one database waited 5 s for Ceph
after a takeover of 75 ms. **We don't know what its standby lacked.**

Two more changes followed from this run.

- **A supervisor revokes the leases of a server that it has seen exit.** A kill cost 0.3 s before any takeover could begin. The supervisor chooses how the ids of its child's leases begin, so it deletes them with one write, and needs to be told nothing.
  Takeovers then began after 0.05 to 0.17 s, and three kills cost 0.29, 0.25 and 0.19 s. But that was a development build at 800 transactions a second, on seven shared cores. It has not been measured at 3,000.
- **A close standby reads all of a small database into memory.** We first did that in each step of any follower, which made a test of a missing pack find its page in the cache.

## Twice the capacity

`scripts/bench-overload` ran once, on seven cores of a shared machine, of which the application and etcd had five. One database filled a server of one core, so no move could help. The others' shares were worked out afterwards, since the script had the wrong law for them.

| offered to that database | busy timeout | its goodput | the other server's databases |
| --- | --- | --- | --- |
| 3,100 | 5 s | 2,786 | 92% served, p99 1.0 s |
| 4,000 | 5 s | 3,391 | 90%, 1.0 s |
| 6,900 | 0.1 s | **2,109, or 0.62 of the best** | all, 344 ms |
| 6,900 | 5 s | 3,303, or 0.97 | **49%, 1.2 s** |

So neither setting meets both aims. Our guess is that writers who have been admitted and wait for other writers hold the application's threads, and nothing bounds those. The application's own cores may have been full too.

## Creating databases

`scripts/bench-creation`, on twelve of those cores with its files in memory, made 360, 317, 295, 298 and 290 a second in the first five ten thousands. The run's time ended there. etcd's time for each rose from 16 to 20 ms, and the servers' from 10 to 12.
Before placement passed over dormant databases, the servers' had risen from 11 to 18 ms by 30,000, though on another machine and at a third of the rate.

What still grows is not the creation, but the cost of what exists. etcd compacts every 5 s and then visits every key: a lone member took 0.10 of a core with 200,000 keys and 0.31 with 700,000, which is about 100,000 databases.
The scan of the logs lists each database's keys twice in 7.5 s.

## All three on the quiet machine

These are from an optimized build of 172d5218. Three jobs ran side by side on the 32 cores, and the second went on to the overload.

```sh
taskset -c 0-9 scripts/bench-faults none kill-server kill-server cut-server pause-server kill-leader kill-server cut-server pause-server
taskset -c 10-20 scripts/bench-faults --machines 6 --racks 3 none kill-rack kill-rack; taskset -c 10-20 scripts/bench-overload
TMPDIR=/dev/shm taskset -c 21-31 scripts/bench-creation
```

**Faults.** Every run is listed, in its order. None had an error, a commit of unknown outcome or a wrong answer.

| fault | longest wait | the others' p99 | aim |
| --- | --- | --- | --- |
| none, with five and with six machines | 0.07 and 0.09 s | 47 and 35 ms | |
| server killed | 0.33, **1.25** and **0.51 s** | 32, 655 and 53 ms | 0.5 s |
| server paused | 0.85 and 0.82 s | 43 and 49 ms | 1 s |
| server cut off | 0.85 and **1.02 s** | 90 and 86 ms | 1 s |
| the machine of etcd's leader | **6.82 s** | **524 ms** | 2 s; 250 ms |
| rack | 0.92 and 4.72 s | 63 and 66 ms | 5 s |

No logs were kept, so the slow runs are unexplained. In the slowest kill, the rate dipped by a tenth in the third and fourth seconds after the fault, and not in the first.
The waits of 6.82 and 4.72 s cost little of the total rate, so they may again be one database that waited for Ceph.

**Overload,** in one run. Goodput keeps the 0.8 of its best that we aim at. But the other server's databases are harmed with either timeout, so that aim is missed.

| offered to that database | busy timeout | its goodput | the other server's databases |
| --- | --- | --- | --- |
| 3,000 | 5 s | 2,954 | 95% served, p99 10 ms |
| 3,900 | 5 s | 3,765 | 98%, 47 ms |
| 5,070 | 5 s | 4,860 | 99%, 41 ms |
| 6,591 | 5 s | 6,484 | 104% of the expected number, 197 ms |
| 8,568 | 5 s | 7,633 | 87%, 1.0 s |
| 15,266 | 0.1 s | 7,697, or 1.01 of the best | **62%, 1.0 s** |
| 15,266 | 5 s | 6,228, or 0.82 | **38%, 1.0 s** |

**Creation,** in one run, made 359, 303, 290, 272, 258, 257, 247, 268, 262 and 275 a second in the ten steps to 100,000. So the rate falls by 28% up to 50,000, and is then level.
etcd's time for each rose from 15 to 21 ms, and the servers' from 9 to 11. The other two jobs ended during the seventh and ninth steps, which may have helped the last ones.

## An independent check

**Leases.** We read the renewals that ride on the log's writes, and found no way for two servers to answer reads at once. The term counts from before the carrying write is sent, a renewal that was
given up can't be carried later, and every takeover is guarded by the absence of the old lease. Four runs of 100 s then had three servers killed and paused, etcd stopped for up to 0.4 s at a time,
databases moved, and the token replaced about once a second. One had a server of 23cab19. Writers counted up one row under the lock, by `RETURNING`, and side by side. Readers had no busy timeout, and
compared each value with the highest that any process had been told was saved. In 490,000 reads none was stale, each of 78,000 commits had the next number, and nothing failed but for conflicts. Two more runs after all of these changes gave the same.

**Names.** A database never changes its name, and a remembered answer is confirmed by the owner. We found no fault by reading, and made no experiment.

| found | now |
| --- | --- |
| **A wrong answer.** A standby followed a commit store that had been put back from an old copy. It then took over without listing the checkpoints, and served the old version. Every database in use had become open to that. | It remembers how far it has seen the database get, and lists them if the store is behind that. |
| One stuck database made its group stuck, for a process that used no other there for 3 s. A reader of another database then got `SQLITE_BUSY` after 40 ms. So it did for up to 10 s after an outage had ended. | A database must itself have shown a sign of the outage in the last half second. |

A lease that had lapsed for want of requests was revoked unless a watcher reached its holder within 0.4 s. Where idle links take a second to wake, the first client of a quiet server would have cost it all of its databases.
Such a lease now asks for 1.5 s.

That left a hole, which a test then showed to be real. A standby whose invitation was itself in the old copy had seen nothing later, and served the old version until the listing that follows its takeover.
So did one that had been cut off from before the copy was made until after it was put back. A standby now lists the checkpoints as it begins, and again after any 15 s without a look at the commit store. Until
that has succeeded it is not warm, and takes over as a cold server does. To escape it, a copy must be made and put back within those 15 s; the listing after the takeover still finds that.

One narrow case remains: a short failover still counts as stuck in a process whose only other database in that group is.

A later check read the changes for idle leases, dormant databases and neighbours, and the supervisor's revocation, and found no way to two owners. The first three shorten no term.
The last deletes only the leases of a process that has been seen to exit, and the next process has another prefix, so a deletion that arrives late harms nobody.
