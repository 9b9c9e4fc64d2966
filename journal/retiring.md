# Retiring a machine

**The problem.** Taking a machine out meant stopping it first, editing every configuration, running Ceph's commands and restarting the
rest in order. The cluster had two copies of some packs for as long as that took, and a forgotten step left a fourth monitor voting.

| option | verdict |
| --- | --- |
| the command edits the configurations | They belong to whatever deploys them, and the service can't write there. |
| keep the plan in etcd | A supervisor must know its voters in order to start etcd. |
| restart each supervisor with a new plan | Every OSD and voter of the cell would restart, just when one voter is missing. |
| **supervisors keep a list of retirements, and apply it to the configuration as they run** | Chosen. The others were not built. |

A machine that was away asks its neighbours for that list before it starts any node. So one that was retired while dead comes back running nothing.

**Votes are replaced, and not added first.** The rule for rejoining ([rejoin.md](rejoin.md)) is argued for three voters. So the old voter
stops, and its successor joins as any empty disk does. In the test, the etcd member had its vote 1 s later and the monitor had settled after 12 s. A
second failure in that time stops the group until the machine is back. A retired supervisor gives no word of its disks, which no longer
say anything about the group. Each machine of the cell consents to one retirement at a time, since two could stop two of three voters.

**Copies move first,** by a CRUSH weight of 0. `ceph osd out` would not do, as a supervisor marks its OSD in at each start.

**Servers are restarted** if their cell's etcd group has changed, or if they know fewer than two live ways to some store. Teaching the
clients of etcd and S3 to change their lists would spare them that, at the price of a second mechanism beside hand-over.

**Measured** once, on five machines in namespaces with six writers: a live voter was retired, another was switched off and retired, and then
the third rack was switched off. No acknowledged row was missing, and no database went over 0.95 s without a commit.

The first run crashed three supervisors. A question to the dead machine was under way as it was retired, and the search for a relay
assumed that every machine is in its cell.
