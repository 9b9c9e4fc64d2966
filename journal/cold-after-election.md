# Why a lost leader's databases waited for Ceph

## The problem

When the machine of etcd's leader was lost, one of its databases often waited 4 to 7 s, though every one had a standby. [We had guessed](failover-under-load.md) that a warm standby lacked a pack.

## The cause

That guess was wrong. A build logged each promotion of a standby, and each read from the pack store that took over 0.9 s. When a server was killed or cut off, standbys took all eight of its databases, in seven runs of seven.
When the leader's machine was lost, they took 4, 5, 7, 6 and 5. The rest went to cold servers, whose reads then waited for the dead OSD.

While etcd has no leader, every server is ailing, so a client's question names them all as suspects. The question waits a second for the dead owner's lease, and was then answered by those suspicions. Now they are dropped after such a wait.
If the standby has failed too, the client says so again, and that question does not wait.

## What was tried

| change | result |
| --- | --- |
| **Drop old suspicions.** | No takeover of 40 took more than 0.24 s. Before, four runs of five had one of 3.2 to 4.4 s. |
| **An election timeout of 210 ms** in place of 300 | The others' longest wait in the first second was 0.62 to 0.75 s, and is 0.34 to 0.49, but 0.8 twice while the host withheld time. With 150 ms it was 0.25 to 0.34. We kept more slack, since slow disks and hosts hold up a leader too. |
| A standby does not pace the packs that it has already. | Not measured alone. |
| Ask a pack's other copies after 100 ms, by librados's balanced reads (6bea11b3, removed) | Few reads were answered so, and all eight runs with a lost machine still had reads that waited. Presumably a replica refuses the objects that were last written in its placement group, which are most in a small cluster. |

These are from `scripts/bench-faults`, three jobs side by side on 32 cores. Every run is listed. None had an error or a wrong answer.

| fault | build | longest wait, s | the others' p99, ms |
| --- | --- | --- | --- |
| the leader's machine | before the first two changes | 1.51, 4.72, 4.46, 5.77, 4.98 | 557, 262, 262, 262, 1,704 |
| | the same with 150 ms, and standbys that copy nothing | 5.51, 4.46, 1.64 | 459, 115, 57 |
| | 3334975b | **2.49**, 1.57, 1.38, 1.77, 1.90 | **1,180**, 147, 164, **1,114**, **262** |
| server killed | before | 0.36, 0.38, 0.19, **0.66** | 45, 41, 37, 410 |
| | 3334975b | **0.85**, **5.24** | 524, 1,901 |
| server cut off | before | 0.85, 0.82, 0.92 | 115, 41, 47 |
| | 3334975b | **1.51** | 623 |

The host withheld 1 s of processor time during the runs before, and 1,350 s in the 415 s of those after. In the last kills and the cut, up to one of the five cores was missing before the fault.
So we put those three down to the host, but have not shown that.

**What is left is a lack of processor time.** The 2.49 s came 10 s after the fault, on the server of the busiest database, as the lost machine returned. Other slow seconds come as Ceph marks the OSD down, or in a wave of folds.
Giving Ceph a lower priority was not tried, since cold reads would pay for it.

## After a power cut

One server took 30 or more of the 40 databases. Its last report was under 5 s old when it started again, so it saw no outage, and did not wait for the others. Having had to wait for etcd now counts as well.
The scan of the logs did not wait for them either, and now does.

In one run on a crowded machine, the five then took 0, 9, 8, 9 and 13. Ceph needed 65 s there, and the full rate was not reached in the 90 s. It has not been run on a quiet one.
Supervisors beside a monitor spend up to half of their core for 30 s, presumably on Ceph's commands.
