# A leader that can't reach one of its voters

**The problem.** The test of half-connected machines ([cells.md](cells.md)) once waited five minutes at its start. The link between m0 and m1 was
broken, and m1's Ceph monitor never joined the quorum. Of three voters with one broken link, only the third can lead them all. We had trusted Ceph's
election by connectivity to find that out, and had thought that etcd needed nothing but its pre-vote. Both were wrong.

## Why the monitor stayed out

We ran three monitors of Ceph 16.2.15 alone, with that link broken and `debug_mon = 10`. When they started together, m2 won, as it usually does in the
test. In all ten trials in which one end of the link started at least a second after the other, one end was still outside after 40 s. The newcomer's first
copy of the store, which we had suspected, took 10 ms. The logs, with Ceph's `ElectionLogic.cc` and `Elector.cc`, show three causes, each behind the one before:

1. The newcomer calls for an election every second, and only the follower hears it. A follower ignores such a call unless the scores for connectivity
   would change its vote. But it looks at the scores as they were at the last election, so they never do.
2. A monitor reports on its links only once it has been in a quorum. Without the newcomer's report all three score 1, and the lowest rank wins again.
3. A monitor keeps its reports across a restart, and pings a peer only once it has heard from it. So if the link broke while it was down, it vouches
   for the unreachable leader for ever. That one then ties with the third, and wins if its rank is lower.

## etcd has the same trouble, and it costs more

Our first test of the cure restarted a machine behind a broken link, and showed its etcd member stuck too. A leader with a majority is never replaced, which is
the purpose of the pre-vote, so the member got no entries. After two minutes its supervisor took it for damaged, removed it from the group and cleared its
sound disk. It then could not join again, and the group had two voters. A monitor's store would have been cleared after ten minutes. The test of
half-connected machines would have failed in this way whenever m0 won etcd's first election.

## The options

| option | outcome |
| --- | --- |
| `mon_elector_ignore_propose_margin = -1`, so that the follower ignores less | no change in two trials: the call is also dropped when the old scores favour the leader |
| the newcomer's supervisor has the follower call an election | we expected this to do, knowing only the first cause. Of eight monitors that were left out, five joined at the first election, one at the second, and two at neither |
| `ceph mon add disallowed_leader` | not tried. It is stored, so a supervisor that dies at the wrong moment leaves a monitor that can never lead |
| the leader's supervisor restarts it | not tried. A voter that has stopped can't start again without the other two |
| `status` calls such a voter well | not tried. It would hide every other reason for being left out |
| **the leader steps down** | chosen. All eleven monitors that were left out joined, each after two steps |

A leader steps down (`crates/cluster/src/leadership.rs`) if for 5 s its machine has not reached another voter's, and the third voter's reaches both. For a monitor, the one that is
missed must also run and have a disk. Nothing is stored, each supervisor acts only on its own node, and to the others it looks like an election or a short partition, which the
[rule for starting](rejoin.md) allows for. While all links work, it costs nothing. If it does no good, it is tried ever less often, down to once in ten minutes. That count starts again once the third leads.

- **A monitor** leaves the quorum, waits until the other two have formed one, and returns. The newcomer may then lead, and steps down in turn. Both have
  reported their links by then, so the third wins. The monitors were without a quorum for 3.3 s at the first step, and 2 s at the second.
  That was all that the trials needed. In the real test the old leader won again five times in a row, which is how we found the third cause.
  So a monitor also drops its stored reports when its supervisor first finds such a link.
- **An etcd member** hands over to the third with etcd's `MoveLeader`, and votes for it. At first we paused it until another led. That cost an election's
  timeout, left the group without a majority if the one that was left out could not vote, and left the member paused for as long as its supervisor stalled.

`voters_that_start_late_and_cannot_reach_their_leaders_catch_up` stages both, with the third at a lower and at a higher rank than the newcomer.
It fails with 9bf803e, and it failed both of two runs when only the dropping of reports was taken out.
Its late voters have been in their groups before. One that never has was staged by hand, by starting m1's monitor 8 s late in the test of
half-connected machines. It joined after two steps. Without that delay, that test meets the case only by chance.

## Every step that needs one particular peer

The test of half-connected machines then waited five minutes again. We had listed as unsolved that an etcd member with an empty disk needs both others to take it in, and had
thought of replaced disks alone. But two founders are a majority. If they elect a leader before the third has been admitted, that one has an empty disk in a group that works.
It left the group, joined as a learner, failed to reach m0 for a last check, and began again, every five seconds.

So we went through every step that speaks to another machine. The rule now is that **a step either takes any peer that answers, or has its question passed on** by a supervisor that reaches both ends.

| step | whom it needs | behind one broken link |
| --- | --- | --- |
| the write that covers a voter | any peer, which forwards it to the leader | was sound |
| word of the other two disks, and copying a damaged log | both | was passed on, but by four neighbours drawn at random. In that test all four are useless one time in 35, and `status` then said that a machine may be down. Those known to reach both ends now come first |
| noticing that a peer is damaged | both | ended at the first peer that it could not reach. Now passed on |
| removing, adding and promoting an etcd member | any peer | was sound |
| checking that no peer still lists the old identity | both | **waited for ever.** Now passed on |
| filling a voter | the leader | it steps down. But its wait doubled with each election that it won, and a starved machine has many. Now only a step that does no good lengthens it |
| a query of Ceph for an OSD | any monitor's supervisor, which must reach the active manager | turned to the next after a failure. That takes 8 s, just as long as `status` waits, so it never came. Now a query that is not waited for counts as well |
| revoking the [guard's](rejoin.md) permits | a supervisor that reaches all three monitors | was sound: the query goes round until it is the third's |
| making the bucket | the first gateway that is present | was sound |

The check of the old identity could have been skipped for a peer that is out of reach, since etcd can't ask that one either. But the link may mend in between, and the newcomer would then start with
an empty disk under the identity of a voter. Passing the question on keeps the rule for starting as it was.

Three tests in `tests/tests/racks` stage these orders, and leave nothing to the race between founders. One holds a founder's disks back until the other two work. One replaces the disks of each machine in turn, with the leader on
either side of the broken link, and cuts the power once while a member is joining. One makes the same member the leader eight times. With f2818cd the first two fail with the very line that had been logged. The choice of
neighbours and of a monitor's supervisor have unit tests; those two faults were found by reading, and have not been seen in a run. Noticing a damaged peer through a neighbour has no test of its own.

## What is not solved

- The two ends of a broken link do not compare their etcd stores until it mends, so a flipped bit there is caught only by the checksums of what is read.
- `pagefold recover` founds a lost group anew only from a machine that reaches all three. That command is not passed on, since it must not arrive twice.
- A monitor's leader can't tell whether the one that it misses is paused or stuck. If so, each try leaves the monitors without a quorum for some 8 s.
- Monitors that were founded without racks elect by rank, so stepping down would not help them, and they don't.
