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
| the supervisor revokes a dead child's lease | It helps only a kill, by 0.2 s at most. |

## An independent check

**Leases.** We read the renewals that ride on the log's writes, and found no way for two servers to answer reads at once. The term counts from before the carrying write is sent, a renewal that was
given up can't be carried later, and every takeover is guarded by the absence of the old lease. Four runs of 100 s then had three servers killed and paused, etcd stopped for up to 0.4 s at a time,
databases moved, and the token replaced about once a second. One had a server of 23cab19. Writers counted up one row under the lock, by `RETURNING`, and side by side. Readers had no busy timeout, and
compared each value with the highest that any process had been told was saved. In 490,000 reads none was stale, each of 78,000 commits had the next number, and nothing failed but for conflicts.

**Names.** A database never changes its name, and a remembered answer is confirmed by the owner. We found no fault by reading, and made no experiment.

| found | now |
| --- | --- |
| **A wrong answer.** A standby followed a commit store that had been put back from an old copy. It then took over without listing the checkpoints, and served the old version. Every database in use had become open to that. | It remembers how far it has seen the database get, and lists them if the store is behind that. |
| One stuck database made its group stuck, for a process that used no other there for 3 s. A reader of another database then got `SQLITE_BUSY` after 40 ms. So it did for up to 10 s after an outage had ended. | A database must itself have shown a sign of the outage in the last half second. |

Two narrow cases remain. A standby whose invitation is itself in the old copy has seen nothing later, so only the listing that follows its takeover finds out. And a short failover still counts as stuck in a process
whose only other database in that group is.
