# Replicas that come back

**The problem.** Promise 7 says that a replica with an old or empty disk does no harm. Neither etcd nor Ceph
keeps it alone, because both believe a disk about what it has acknowledged. In *the hard case*, X is down while
A and B acknowledge writes. A becomes unreachable, B returns with an old disk, and X returns. B and X are a
majority, and neither has the writes. The prior studies found this, and had a remedy only for an empty disk.

`crates/cluster/tests/rejoin` reproduces it with our rule lifted: **20 of 20** acknowledged keys vanish from etcd,
and **40 of 40** packs from Ceph. With the rule, both give no answer until A is back, and then lose nothing.

## Options for a voter

An old disk cannot be told from a slow one by looking at it, so the rule has to cover every start.

| option | why not |
| --- | --- |
| a marker of freshness outside the replica's folder | a restored machine brings back its old marker too |
| owners remember the last version, and stop if the store goes back | notices the loss, but does not prevent it; kept as a second line |
| a new identity at every restart | a full copy each time. Worse, the group meanwhile has two voters and has thrown away a good disk, so one real loss then needs an operator |
| start all three together once all are present | B and X can still elect each other first |
| **start only when no majority could lack a committed write** | chosen |

These were weighed on paper; only the last was built. A voter (`src/rejoin.rs`) starts in one of three ways.

**Covered.** While it is stopped, the other two commit a write that changes nothing. Both then hold everything
before it, and have seen every term in which it could have voted, so whatever it has forgotten cannot matter. A
linearizable read would not do: it shows that a follower answers, not that it has the log. The voter may then
take part in an election while still behind, but any majority with it in has a member that is not, and only such
a one can win. It serves no read until it has caught up. If its disk is empty, or it fails to start, it gives up
its identity, joins as a learner, and votes only when promoted.

**Needed.** Otherwise it waits for word of all three disks from their supervisors. The most advanced log holds
every committed write, as at most one disk is bad. Its owner starts, with one other; the least advanced waits to
be covered. Two of three need both votes, so the leader is at least as advanced as the best disk. A unit test
walks through every combination of logs and running members, for safety and for progress.

A disk can also forget a *vote*. A candidate that is paused with that vote in its socket would wake as a second
leader of the same term. Candidates record a term before they ask for votes, so a needed member is first given the
highest term on the three disks, with its vote in that term spent. And a leader sends an entry before it stores it, so
a member that is paused, or still takes itself for the leader, gives no word of its disk.

**Unchanged.** A voter that is stopped cleanly while it has a majority with only one other tells that one's supervisor how far its disk reaches (`src/parting.rs`). If it returns with just that disk, it has forgotten
nothing, provided that it has not run since. So the note is used up by a start, is void once its keeper's log has grown, and is dropped by whoever compares all three disks.

### May it vote while it is behind?

Yes, and it has to: Raft fills a log only from a leader, and after a restart of everything the first leader needs
a second vote. What promise 7 forbids is a *stale* vote, one that the replica would have refused had its disk
forgotten nothing, and that loses a commit. None can be cast. Let B be the one bad disk, and L the log of the most
advanced member when B starts. L has every commit so far, since each is on two disks and one of them is good.

1. **Only a member with every commit can win.** Covered, both others have them all. B can win only with the vote
   of one of them, which Raft gives only to a log as advanced as its own. Needed, two members run and one has L. The
   other needs that one's vote. The third starts only once it is covered, or if it has L too.
2. **No term has two leaders.** Covered, the others have moved to the term of the covering write, and it has its
   leader; an earlier election can no longer commit anything. Needed, B's vote is spent in every term that it can have seen.
3. **No forgotten acknowledgement completes a commit.** Covered, all that B ever acknowledged is before the
   covering write, and so on both other disks or overwritten. Needed, no leader is left to count it.
4. **It answers nothing meanwhile.** Every read is linearizable: the member asks the leader for the commit index, and
   waits until it has applied that much.

From then on B is a follower that is slow, which Raft allows for. We weighed making every returning member a learner,
so that the promise would hold to the letter. That is the third row above: it trades a vote that can do no harm for
a time in which one more failure stops the group.

etcd tells its log's position only once it runs, and by then it votes, so we read its write-ahead log ourselves.
Ceph's monitors follow the same rule, with Paxos's counters read from a copy of their store.

## OSDs

There is no one log to compare, as each placement group has its own history. Ceph compares them well itself, if
it hears from all three. So when an OSD is not covered, its supervisor first raises every pool's `min_size` to 3,
and lowers it once every group is active. It also sets `noout`, or after ten minutes Ceph would make a third copy
from the two stale ones. Keeping `min_size` at 3 always would be simpler, but one dead OSD would then block all
reads. An empty disk gets a new id, and the old one is purged only when all groups are clean. The node's name is
hashed into its OSDs' UUIDs, so that a replaced machine can find its old ids.

### Taking the guard down

At first any supervisor lowered `min_size` when it saw all groups active. One that was paused between the look and
the command could undo the raising for a later outage. `osd pool set` compares no epoch, so the fence had to be
found elsewhere.

| option | why not |
| --- | --- |
| look again afterwards, and raise it | an old disk and a stale one may have agreed by then |
| a lock with a lease | does not stop a command that is already on its way |
| a lock without one | a supervisor that dies holding it blocks every later recovery |
| Ceph's `nosizechange` flag | the command that clears it can be late too |
| a name for the pool that changes with each outage | the gateways find it by name |
| four copies and `min_size` 3, for good | needs four machines, and a third more space |
| **a key for each lowering, which the next raising revokes** | chosen |

The lowering supervisor makes a key, *then* looks, and sends its commands under that key (`src/ceph/guard.rs`). The
raising one marks its OSD down, raises, takes the rights from every such key, and waits until no monitor has a
session that was begun with one. Only then does it read `min_size` and start the OSD. So a key made before the
revoking is dead, with all that it did in plain view. And a key made after it comes with a look at groups that have
answered with three copies since that OSD went down, which is the very thing that the guard waits for. No clock is
involved, and nobody waits for a dead supervisor: the monitors drop a silent session after 30 s.

## The price, and what is assumed

- With one machine gone and another restarted after a crash, the group waits for the first, for its empty replacement, or for
  an operator's override. While `min_size` is 3, a placement group with any OSD down waits too.
- At most one disk of three is bad at a time, counting one whose replacement has not finished.
  [damaged-disks.md](damaged-disks.md) extends both rules to a disk that cannot run at all.
- Replicas are started only by their supervisor. A virtual machine restored *with its memory* is not noticed.
- A monitor that was away as a permit was made, and has been out of the quorum for ten seconds, has no session under it ([why](guard-suspicions.md#permits-with-a-monitor-absent-fixed-in-part)).
- No OSD is marked out while a placement group lacks its history ([why](bugs/old-osd-wins-once-others-are-out.md)).

## What went wrong on the way

- Asking for the covering write first cost every cold start 3 s. Supervisors now ask each other whether it could succeed.
- Rebuilding a group from its one survivor kept 19 of 20 keys, though the survivor's log had all 20:
  `--force-new-cluster` drops what the member had not yet heard was committed. We now mark its whole log committed first.
- The fault check found OSDs that ran for minutes without rejoining, or without reporting. We blamed the partition
  just before; but each time that OSD's clock had earlier been set back, and Ceph's timers seem to wait on the wall
  clock. The supervisor now restarts an OSD that is found so twice in a row. In one run, cutting off
  one OSD left the *other* two needing that, so it now takes two witnesses to mark one down, not one.
