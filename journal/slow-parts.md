# A part that is slow without being dead

At half load on one-core machines, nine of eighteen faults cost aebd363 over a second. Crashes were cheap. What was dear was a part that still
answered. Each section is one such part.

## A slow disk under etcd's leader

With 100 ms added to each flush of the leader, a lone commit took 284 ms for as long as the fault lasted, against 4 ms. That is too little for an
election, and a leader stepped down only for a broken link or for stolen time.

The leader's supervisor now reads etcd's own histogram of flushes once a second. If they take over 25 ms, it measures all three members over the
next second, and hands over if both followers were ten times as quick. Thirty seconds into the same fault a commit took 10 ms, on a busy host.

- **Why both followers.** After the hand-over the slow member is a follower, so every write needs the other two.
- **Why a ratio and a floor.** Three members on one busy disk are all slow, and an election would only add a pause. A flush of 2 ms against 0.1 ms is not worth one.
- **Why etcd's figures, and no probe of our own.** A probe's flush would add to the load of a sick disk, and would measure another file.
- **Against circles.** A member that has handed over does not do so again for 30 s.
- [faults-left-open.md](faults-left-open.md) feared an election under a slow disk. A hand-over needs no timeout, so it costs less than one slow commit.

The test fails on aebd363, where the lead had not moved after 120 s.

## A machine that returns empty

A machine that lost power and was back with empty disks within 15 s stopped its whole group for 2.5 to 5 s. Its supervisor removed the old member at once,
and etcd applies nothing after a removal until its write to that member's dead connection has failed.

| option | why not, or why |
| --- | --- |
| Ask the leader whether its streams have ended. | etcd's metric of active peers falls at the first failure of any kind, which says nothing of a write that is still blocked. Not tried. |
| Reset the old connections from the new machine. | That needs raw sockets and their sequence numbers. Not tried. |
| Sleep 20 s before the removal. | The proof that the group works without this disk would then be 20 s old when the disk is erased. |
| Fail the start until the supervisor is 13 s old. **Chosen.** | Each try proves all that anew. TCP repeats a write after 0.2, 0.6, 1.4, 3.0, 6.2, 12.6 and 25.4 s, so one meets a reset within 13 s, or has timed out. |

It costs such a group up to 13 s more with two copies. A member that fails under a running supervisor does not wait, nor does a cluster on loopback.

## Neighbours that take the core

Other programs' time was taken for a tunnel's work on the database's packets, up to 25 ns a byte. A server with 0.2 of a core then reported 0.7, and the planner
found no machine with half as much again. A byte's cost is now also capped by what it was in the seconds that had idle time, when no program can have been taking all it could get.
It is never higher than before, so a real tunnel is billed as it was. If the load and the neighbours arrive in the same second, nothing has been learned, and the old estimate holds.

## An owner that no client hears

Any request that arrived counted as use of the lease. With the owner's answers dropped, each idle connection could still deliver one, so 300 quiet clients kept the
database down for 18 s, against 1 s with none.

The server now follows one request at a time, some seven a second, and asks the kernel whether the answer was acknowledged. After three connections in a row
whose answers were not (and, [since a later find](#tried-independently), a second), its lease counts as unused until any answer is. That moves nothing by itself: a client must still complain, and it moves only that client's database.
The same fault then cost 0.9 s. In the test, the writer waited while 299 of 300 quiet clients spoke on aebd363, and 16 with the change.

- **A client's word that it has heard** would need a new field in every request, and would do nothing for older extensions. Not tried.
- **Looking at every request** costs two system calls each. Sampling costs one atomic load.
- **Ignoring requests altogether while mute** was the first idea. The lease would then lapse as idle, so only the mark on its counter changes.
- A proxy that acknowledges bytes and then loses them is not noticed.
- The first form of the test passed on aebd363 too: its clients had spoken with no gaps before the fault, so a silence of 100 ms was already unusual.

## Tried independently

**A crowd behind a bad link moved a working database in circles.** One healthy writer shared a database with 48 readers whose link to all three servers either
lost half of the answers, or lost all for 1.5 s in every 2.2 s. The next sample goes to whoever speaks first, so three in a row often missed the writer. The owner then
counted as mute, a reader complained, and the same happened at the next owner. The writer saw no error.

| moves in 30 s | aebd363 | three samples in a row | now |
| --- | --- | --- | --- |
| half lost, beside 20 commits a second | 0 | 3 | 0 |
| flapping, beside 20 | 0 | 2 | 0 |
| half lost, beside 5 | 0 | 5 | 0 |
| flapping, beside 5 | 0 | 9 | 0 |

Each figure is one run. Two rules now hold. Once an answer is lost, every connection that sends a request is sampled, until one is heard. And the owner is mute only after a second in which none was.
The first alone would let a crowd that speaks at once beat a healthy client's next request. The second alone would leave seven samples to chance. Neither was measured alone.

It costs a mute owner's clients about 0.7 s: the writer of `mute_owner_keeps_database` waited while 26, 27 and 32 quiet clients spoke, against 17.
A healthy client still counts for nothing if it speaks less than once a second, or if the server sends it nothing within about 130 ms of any request.

The rest held.

- Four readers that were frozen ten times during large scans moved nothing. A sampling task is dropped only with its runtime, and what it has left is forgotten in 5 s.
- With 60 ms added to each flush of all three members, of the leader and one follower, or of one follower, the lead stayed. With the leader alone it moved once, in each of two trials, and no commit failed.
- The tests of `tests/tests/racks`, and 17 of `rejoin` that erase or replace a member, pass. Only the former meet the wait of 13 s, since the latter run on loopback.
- Read, and not tried: the rules for a slow disk and for stolen time don't know of each other. If one member has each fault, the lead may pass between them once a minute.

## On an idle machine

Three runs of each in turns, on 32 cores. A machine that returned empty stalled commits for 3.2, 3.2 and 3.2 s on aebd363, and for at most 0.1 s afterwards, in three returns of each run. Beside four endless loops,
the database moved after 9, 15 and 7 s on aebd363, and after 5, 4 and 3 s. So there the old code did move it, only later. On a host whose other cores were full, neither version's result meant anything.

## All faults again

This is after [spare time](background-work.md) and [the oldest first](overload.md#the-oldest-first), and before the cure for probes. The same 200 processes offered the same 2,300 a second.
**It is no fair repeat.** To fit the time, four clusters ran side by side on 32 virtual cores, and aebd363 did not run beside them. An owner then carried 2,800 to 3,600 a second, where it had carried 4,500.
So the faults met 65 to 85% of its capacity and not half, and a backlog drained several times as slowly. Whether some of that is the code's was not found out. In the second run it was behind with no fault at all.

| the longest wait, in seconds | three runs | the longest write, once begun | aebd363 at half load: wait, write |
| --- | --- | --- | --- |
| no fault, 200 s | 1.3, 6.5, 1.1 | | 1.4 |
| owner killed | 0.6, 5.1, 0.5 | 0.2 to 0.3 | 0.4, 0.3 |
| owner paused | 1.5, 6.9, 2.4 | 0.9 to 1.2 | 3.2 and 15.8, 2.3 and 5.3 |
| one hog | 1.2, not reached, 4.2 | 0.2 | 0.1, 0.1 |
| four hogs | 4.7, 3.5, 6.8 | 0.5 to 0.6 | 5.8 to 19.3, 4.0 to 5.5 |
| owner hears no client | 4.6, 1.9, 2.2 | 1.0 to 3.4 | 1.7, 1.6 |
| no client hears the owner | 5.1, 7.8, 7.7 | 1.8 to 4.0 | 2.7 and 4.5, 2.1 |
| its machine hears nothing | 2.9, 12.1, 1.6 | 1.2 to 1.4 | 0.9, 0.7 |
| etcd's leader killed | 0.5, 0.7, 2.1 | 0.5 | 0.4, 0.4 |
| etcd's leader paused | 0.8, 3.3, 7.7 | 0.4 to 0.6 | 0.6, 0.5 |
| its flushes take 100 ms | 1.7, 9.6, 1.6 | 1.4 to 1.6 | 8.3 and 7.6, 4.5 and 3.1 |
| its flushes take 1 s | 0.8, 2.9, 0.8 | 0.5 to 0.6 | 0.5, 0.4 |
| OSD paused | 0.3, 0.3, 0.7 | 0.1 to 0.2 | 0.1, 0.1 |
| gateway paused | 0.1, not reached, 0.5 | 0.1 to 0.2 | 0.04, 0.04 |
| 1% of packets lost | 0.5, 0.5, 1.1 | 0.4 | 0.6, 0.5 |
| three times the load | 8.8, 6.7, 8.0 | 0.2 | 7.0 and 6.6, 2.9 and 1.4 |
| 5,000 new clients | 21, 20, 15 | 1.5 to 1.8 | 4.7 and 5.1, 3.9 |
| rolling restart | 10, 36, 12 | 0.6 to 1.0 | 2.7, 1.8 |
| machine lost, and back empty | 4.5, not reached, 3.3 | 1.0 | 9.2, 3.1 |

Of 18 faults, 6, 3 and 4 were within their bounds. The ten clusters that ended in time had every answer right. In the third run a paused leader was followed by a move of the database, whose cause was not seen.

What it does show is the order: under three times the load no write took over 0.2 s once begun. The long waits are backlog, which only capacity drains.
So what stands in the way is the owner's one core, which [relays](relays.md) are to relieve, and then the second that it takes to find a paused or mute owner.

**A slow disk is found sooner.** The mean of a second's flushes hid the fault until the quick ones were out of it, and a second window followed. A busy leader is now timed with a read ten times a second,
and a slow one starts a window of 0.25 s. The table's row has both changes. It was not measured alone.

## Beside the release

The run above had no control, so 75bab9c5 with `PAGEFOLD_RELAYS=auto` and aebd363 now met the same faults at the same moment, at 2,300 a second. Both had link-time optimization. Four clusters ran side by side on
32 otherwise idle virtual cores, eight each. Flat out, aebd363 carried 3,755 a second there and 75bab9c5 5,683, so the machine was slower than the one of the first study. Each figure is one run.

| seconds | aebd363: longest wait | 75bab9c5: longest wait | its longest request, once begun |
| --- | --- | --- | --- |
| no fault, 10 s | 12.8, a backlog from its start | 0.29 | 0.18 |
| owner killed | 0.81 | 0.41 | 0.39 |
| owner paused | **21.2** | **1.40** | 1.16 |
| one hog | **4.4** | 0.11 | 0.08 |
| four hogs | **24.6** | 0.38 | 0.32 |
| owner hears no client | **3.4** | **2.67** | 1.05 |
| no client hears the owner | **7.1** | **2.94** | 2.21 |
| its machine hears nothing | **9.2** | **1.49** | 1.34 |
| etcd's leader killed | 0.98 | 0.52 | 0.49 |
| etcd's leader paused | **9.0** | 0.58 | 0.48 |
| its flushes take 100 ms | **7.4** | **1.48** | 1.13 |
| its flushes take 1 s | **1.02** | 0.45 | 0.42 |
| OSD paused | 0.37 | 0.24 | 0.14 |
| gateway paused | 0.38 | 0.26 | 0.17 |
| 1% of packets lost | **6.3** | 0.62 | 0.48 |
| three times the load | **10.5** | 0.49 | 0.18 |
| 5,000 new clients | **14.7** | **4.29** | 2.46 |
| rolling restart | **26.7** | **5.31** | 1.05 |
| machine lost, and back empty | **19.7** | **5.20** | 0.88 |

So 10 of 18 were within their bounds, against 4, and none was worse. The fear that the new code was the slower was wrong: it was the machine. Every cluster that ended in time had all answers right, which was all but one of aebd363's.

What followed from the misses, none of it measured alone:

| what was seen | change |
| --- | --- |
| Failovers seemed to land beside etcd's leader, and did in each one whose logs were read. The standby was whichever relay had come first. | Among relays, the standby is not the one on a small machine with a leader, and changes if the lead moves there. |
| Eight seconds into a mute owner's fault everything stalled again. The likely cause is a move back to that server, which looked idle. | A server that has released a database reports no room until an answer of its is heard, for 5 s at least and ten minutes at most. |
| On a busy host a mute owner kept its database for all of the fault. Its own firewall dropped its answers, and the kernel does not count such a packet as sent. So the samples found nothing unacknowledged. | Bytes that wait though the client has room count as unheard. `owner_behind_own_firewall_keeps_database` waited for 299 of 300 quiet clients before. |
| In that fault etcd's leader took 60% of a core. Each of 200 clients wrote its own request for the release, and deleted the others'. | A server makes one request for all of its clients. |
| Throughput fell by half while `pagefold status` was run in a loop. Each run starts several of Ceph's Python programs on every machine. That also makes an owner look crowded out, and so ask for a longer grace period. | On one or two cores they run at a niceness of 7, as does the manager. Not on larger machines, where a busy host would starve them for no gain. |
| A slow disk was compared after 0.25 s, which has too few of its flushes, and then only after 1 s. | It is compared every 0.125 s, over connections that are kept. |

A shorter grace period would take 0.3 s off a paused owner's time. It was left, since it is what keeps a starved owner from being replaced in circles.

## A leader that commits nothing

If a leader's links lose only large packets, its heartbeats arrive and its entries don't. A commit failed after 71 s.

Its supervisor now looks twice a second. If the leader has had writes waiting for three looks, has committed none, and yet answers a linearizable read promptly, it is started again. The same commit then took 2.4 s.

- **The read is what tells this from a slow disk,** where an election would do harm. It passes through the same loops as an entry, at the leader and at a follower.
- **A hand-over can't work,** since it first needs the successor to catch up. To pause the process would work, but a restart already has its rules.
- **Only while both others are well,** or the member could not come back.
- **Once a minute at most.** A write of megabytes over a very slow link looks the same, and must get through in the end.

## After those changes

One run at db974ae9, without link-time optimization, on a host with a load of 50 to 150. It offered the same 2,300 a second, and all answers were right. It shows the order of events, and is no measure against the bounds.

| fault | longest wait, s | what the logs show |
| --- | --- | --- |
| owner paused | 1.10 | The takeover came after 0.6 s. |
| no client hears the owner | 1.79 | It was released after 1.0 s. On that host it had taken 9.4 s before. |
| owner hears no client | 2.22 | It was released after 0.9 s. |
| the leader's flushes take 100 ms | 1.69 | It stepped down after 0.7 s. |
| 5,000 new clients | 1.81 | They were served in 13.8 s. Before, at only 1,500 a second, that took 14.0 s and the others waited 5.5 s. |
| rolling restart | 3.31 | It took 217 s, against 105 s on the idle machine. The lower priority of Ceph's commands may be part of that. |

No failover landed beside etcd's leader, and no database went back to the server that had failed it.

**What is left is the time to decide.** The grace period is four times the worst lag of any thread that serves requests, and a busy owner's own folds raise that. But renewals have a thread of their own.
The commit "Try a grace period that follows only the renewing thread's lag" has that behind a switch. It was not merged, since nothing has yet shown that it causes no needless failovers.

A second reading of these changes found no loss or wrong answer. A commit that waits for its tenant's bytes can't land after it has been resolved as unsaved, since that bars its id.
The five scripts pass. Slow links beside the watch for a stuck leader, and Ceph at a lower priority, were not tried.

## The same faults, on an idle machine

This is ae61f32f and the switch above, which was on only for the last column. It had link-time optimization, and ran at 2,300 a second, with four clusters side by side on 32 otherwise idle virtual cores. Each figure is one run, and 75bab9c5 did not run beside it.
No request got an error, and every answer was right in the replay.

| longest wait, s | [75bab9c5](#beside-the-release) | ae61f32f | its longest request, once begun | with the shorter grace period |
| --- | --- | --- | --- | --- |
| owner killed | 0.41 | 0.54, **but its p99 was high for 4.1 s, where 3 are allowed** | 0.47 | |
| owner paused | **1.40** | **1.26** | 0.92 | **1.14** |
| one hog | 0.11 | 0.30 | 0.24 | 0.14 |
| four hogs | 0.38 | 0.47 | 0.24 | |
| owner hears no client | **2.67** | **1.14** | 0.87 | **1.59** |
| no client hears the owner | **2.94** | **1.69** | 0.89 | **1.99** |
| its machine hears nothing | **1.49** | **2.06** | 1.18 | **2.84** |
| etcd's leader killed | 0.52 | 0.42 | 0.42 | |
| etcd's leader paused | 0.58 | 0.52 | 0.44 | 0.45 |
| its flushes take 100 ms | **1.48** | **1.70** | 1.49 | |
| its flushes take 1 s | 0.45 | 0.57 | 0.57 | |
| OSD paused | 0.24 | 0.35 | 0.24 | |
| gateway paused | 0.26 | 0.14 | 0.13 | |
| 1% of packets lost | 0.62 | 0.65 | 0.56 | |
| three times the load | 0.49 | 1.58 | 0.26 | 2.35 |
| 5,000 new clients | **4.29** | **6.67** | 3.90 | **4.84** |
| rolling restart | **5.31** | **4.25** | 0.97 | |
| machine lost, and back empty | **5.20** | **2.31** | 1.18 | |

**So 9 of 18 were within their bounds, where the aim is 15, and two took over 3.5 s, where it is none.** Of the eight earlier misses five are shorter and three longer, and none is cured. The rolling restart took 136 s.

**The shorter grace period gained nothing,** and stays out. Its takeovers came after 0.5 to 0.7 s, as without it. It caused no needless failover.

**Ten minutes without a fault miss their 0.25 s.** The longest waits of each minute were 0.33, 0.19, 0.11, 0.14, 0.16, 0.18, 0.23, 0.17, 0.30 and 0.27 s. No flush of the rig's own took over 0.06 s.
A client's memory grew steadily from 3.2 to 6.9 MB in that time.
