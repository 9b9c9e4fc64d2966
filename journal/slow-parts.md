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
