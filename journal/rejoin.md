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

These were weighed on paper; only the last was built. A voter (`src/rejoin.rs`) starts in one of two ways.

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

etcd tells its log's position only once it runs, and by then it votes, so we read its write-ahead log ourselves.
Ceph's monitors follow the same rule, with Paxos's counters read from a copy of their store.

## OSDs

There is no one log to compare, as each placement group has its own history. Ceph compares them well itself, if
it hears from all three. So when an OSD is not covered, its supervisor first raises every pool's `min_size` to 3,
and lowers it once every group is active. It also sets `noout`, or after ten minutes Ceph would make a third copy
from the two stale ones. Keeping `min_size` at 3 always would be simpler, but one dead OSD would then block all
reads. An empty disk gets a new id, and the old one is purged only when all groups are clean. The node's name is
hashed into its OSDs' UUIDs, so that a replaced machine can find its old ids.

## The price, and what is assumed

- With one machine gone and another restarted, the group waits for the first, for its empty replacement, or for
  an operator's override. While `min_size` is 3, a placement group with any OSD down waits too.
- At most one disk of three is bad at a time, counting one whose replacement has not finished.
- Replicas are started only by their supervisor. A virtual machine restored *with its memory* is not noticed.
- Supervisors change `min_size` without a lock. One that was paused between seeing all groups active and lowering
  it could undo the raising for a later outage. We have not closed this. `osd pool set` takes no epoch to compare, so
  Ceph cannot refuse the late command, and a lock with a lease would not stop it either. Looking again afterwards
  and raising it is too late: an old disk and a stale one may have agreed by then. A lock without a lease
  would do, but then a supervisor that dies holding it blocks every later recovery. Harm needs that pause, a second
  outage of several OSDs during it, and an old disk among them.

## What went wrong on the way

- Asking for the covering write first cost every cold start 3 s. Supervisors now ask each other whether it could succeed.
- Rebuilding a group from its one survivor kept 19 of 20 keys, though the survivor's log had all 20:
  `--force-new-cluster` drops what the member had not yet heard was committed. We now mark its whole log committed first.
- The fault check found OSDs that ran for minutes without rejoining, or without reporting. We blamed the partition
  just before; but each time that OSD's clock had earlier been set back, and Ceph's timers seem to wait on the wall
  clock. The supervisor now restarts an OSD that is found so twice in a row. In one run, cutting off
  one OSD left the *other* two needing that, so it now takes two witnesses to mark one down, not one.
