# Racks, cells and broken links

**The problem.** Commit 918622f was tried on 550 small machines (figures in this paragraph are from that study). All 282 OSDs were
one Ceph. Two machines that reached only some of their peers reported healthy OSDs as failed, the monitors marked OSDs down 322
times, and supervisors restarted OSDs on 289 machines. The guard of [rejoin.md](rejoin.md) went up and never came down, because it
waited for all 8,353 placement groups to be well at one moment. Ten machines that lost power held all three copies of some packs.
The etcd groups had none of these troubles, since each is three machines that know nothing of the rest.

## Cells

| option | why not |
| --- | --- |
| one Ceph, with racks and slower timeouts | every OSD still handles every change of the map, the guard still covers everything, and a lost rack stalls for longer |
| one Ceph, with a pool for each set of machines | confines the guard, but not the monitors, the manager or the maps |
| a Ceph in each rack, and copies made by us | we would be writing replication and repair |
| cells, with a database's cell in its manifest | each reader of a pack's name would need the manifest, and a fork could span cells |
| **cells, with each etcd group in one** | chosen |

These were weighed on paper; only the last was built. A database's id already starts with its group, and every pack's name with that
id. So a wrapper around the pack store (`crates/store/src/cells.rs`) finds the cell from the name alone, no stored format changes, and a
fork, which stays in its parent's group, shares its cell. A database's log, packs and usual owner then fail together, and apart from all others.
A cluster of the previous release is cell 0. The price is that a database can't move to another cell, and that a cell fills up alone.

Thirty machines is a judgement and not a measurement. With one large machine in ten it gives each cell the three that its etcd group
needs, and about 700 placement groups.

A server that has not been restarted since a cell was added would look for its packs in the wrong place. So the catalog lists such a group
in a form that it can't use, and it turns those databases away.

## Broken links

Ceph believes whoever reports a failure, and more reporters only raise the number of bad machines that it takes. Worse, a placement group
whose OSDs are all up but can't reach each other never answers. Some end of each broken link has to go.

We let each machine judge itself (`src/links.rs`), because a judge elsewhere needs a majority, a way to reach the accused and a way to
undo its verdict. A supervisor tries its thirty neighbours, and gets from each its own list of who answers. A neighbour that nobody reaches is off, and
is no one's fault. Of the two ends of any other broken link, the one with more broken links withdraws. Both ends work that out from
the lists of third parties, so they need not talk. A link counts as working if the kernel accepts a connection, so a busy or paused
machine is not mistaken for a broken link.

Voters never withdraw: a group has none to spare, and one that stops can't start again without the other two. etcd's pre-vote, and elections
by connectivity among the monitors of a new cell, keep a broken link from causing elections for ever. That was [not enough](leaders.md).

The supervisor still restarts an OSD that has dropped out, which a clock that is set back can cause. Now it must have been down since the same epoch
for three looks, and the neighbours must have agreed on their links for 30 s.

## The guard

Ceph has `min_size` only for whole pools, so the guard covers a cell while it is up. What changed is when it comes down. An OSD that asks
for it first marks itself in the map as a *suspect*, and only the suspects' placement groups must have been compared.

With a rack lost for good, a restarted OSD shares groups with OSDs that will never answer. Those are cleared by a *witness*: an OSD in the group that has been up
ever since the group was last clean. Every write needed its acknowledgement, so once the suspect has peered with it nothing is missing.

We first meant to start such an OSD without the guard, if the witness had peered alone. But if the witness died before the two met, the
old disk and the next to return would make a majority. The guard closes that gap.

The previous release marks no suspects. It also can't read a configuration with racks, so the narrower rule is used only with one.

## The rest of what the study found

| found | now |
| --- | --- |
| the first gateway hung in silence, and all others waited | a gateway gets 60 s to start, the first one *present* in each cell makes the bucket, and every wait is logged every 10 s |
| a repeated `osd new` made 87 spare ids | the UUID is the same until the disk has come up, so repeating it changes nothing |
| every OSD's supervisor fetched a 19 MB dump | the dump is one cell's |
| `status` named hundreds of OSDs | it names the machine, and an OSD does not report a copy that is missing because another is down |
| no server started without the first etcd group | after 3 s it starts with any group |

## Measured

`cargo test -p pagefold-tests --test racks` gives each machine a network namespace. `PAGEFOLD_TEST_SCALE=3` triples the machines,
and `PAGEFOLD_TEST_PREVIOUS=1` runs the previous release instead. These figures are from a debug build, on a machine with three to five times
as many busy processes as cores.

| | |
| --- | --- |
| a rack with three of five machines, a monitor and an etcd member is lost for good | nothing lost. The longest stall of any database in three runs was 4.5, 6.0 and 4.9 s. |
| two of eight machines are half-connected from the start; later one breaks under load, and flaps | `status` names those alone. The longest stall was 0.3 s. |

The previous release fails the first of these tests with placement groups that have several copies in one rack. In the second it is still not up after five
minutes. [fleet-runs.md](fleet-runs.md#losing-a-rack-and-broken-links) has both faults on 60 separate machines, where the longest write took 14 s.

**So the aim of 5 s is not met.** We did not trace the slowest cases, but one cause is certain. A database that is taken over cold reads its packs, and Ceph answers only once its monitors
have a leader and have marked the rack's OSDs down. `racks.conf` shortens those timeouts as far as we dare on small machines.

## What is not solved

- If a suspect dies or withdraws in the seconds before its groups are compared, the guard stays up until it is back or replaced. Meanwhile the
  cell's groups that lack a copy wait. After a power loss of a whole cell, groups wait for all three of their OSDs, as promise 7 demands.
- Two machines that withdraw from one cell leave the groups that they share with one copy, and those wait some two minutes for new ones.
- Links to other cells and to applications are not watched.
- Servers do not know their racks, so a database's standby may be lost with its owner.
- The catalog, and the log in which each admin's command is recorded, are in cell 0.
- A new cluster's upgrade gate opens only once every group has answered, and its first database is created only once every cell has said
  that it has none to recover.
- Packs that were recovered from a group which the cluster lacks go to cell 0. If that group is added later they are still read from there, but never deleted.

## What went wrong on the way

- The first test of a broken link had it between two voters, and no group was ever founded: the rule for starting wants word of all three
  disks. Supervisors now pass such questions on for each other.
- We first had the monitors' supervisor spread the copies over racks at an OSD's request. It still had the old configuration, so it moved no machine
  and yet changed the rule, which left Ceph with nowhere to put anything. Now a supervisor does it only from its own configuration.
- With all tests running at once, a healthy OSD failed three starts and was formatted. Its log was not kept, and five more foundings did not repeat it.
  But 38 OSDs were running, each takes 2,048 of the kernel's 65,536 slots for asynchronous I/O, and so that is very likely why. They now take a quarter.
