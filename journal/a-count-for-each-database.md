# A count for each database

## The problem

[No date deletes](no-date-deletes.md), since collection goes by a cluster's tally, which only steady clocks advance. But the tally *begins* at a date. A new owner moved a database's count up to it, and a hold's end was compared
with it. That is sound only for a database whose commits that same cluster has dated. A recovery or a follower brings one from elsewhere, and each way in had a correction of its own: the tally was taken back, or the hold was lengthened,
or the commits were noted as dated too early. A tester found four cases that no correction covered, and [each deleted history for good](bugs/another-clusters-date-deletes.md).

## Options

| option | verdict |
| --- | --- |
| Mend the four corrections. | Whatever arrives later, such as a hold or a drop, needs one more. Writing the scripts showed a fifth: a fast follower erased a copy as soon as its source dropped it. |
| Store the tally beside each database's count, and add its differences. | The tally is not pure. A slow date takes it back and a right one brings it forward, which would count as time that has passed. |
| Cap the tally by a count of the database's own. | Safe, but a database would still fall back by every earlier outage of its cluster. |
| **A runtime that begins at zero, and a count for each database that grows by its differences.** | Chosen, and the only one built. |

## The rule

The cluster keeps its *runtime* as it keeps the tally, but no date ever enters. A manifest says which time the database had reached at which runtime. A checkpoint leaves that pair out, so no runtime is ever compared with another
cluster's, and backups have no new field. Whoever adopts a checkpoint makes a new pair from the checkpoint's count.

- A follower takes the count from its source with each batch, along with the note of commits that may be dated too early. Its own clocks and operators vouch for nothing. A hold there ends only once the source has been heard beyond it.
- The tally is now only a witness, as an operator is: it vouches for a step that is a whole window old, and never under a hold. So a recovered database catches up with its new cluster after one window, as before.
- A drop ends by the tally, into whose terms a copy's is put. It also ends once the date has come *and* the cluster has run for the drop's length since. So earlier outages no longer lengthen it.
- A count that has a lead over every clock gives that up with its next manifest.
- Until the upgrade to version 8 is complete, and in a database that has stored no manifest since, the tally counts as before. An adoption in that time always lengthens the hold, and [so does a follower](bugs/follower-in-upgrade-goes-by-tally.md) whose tally is ahead of its source. No tally is taken back any more.

**A wrong guess.** At first any lead of the count marked a commit as dated too early. But a server that has just started is some seconds behind the runtime, so each database created then would have been marked. Only a lead of over a minute counts now.

## The sweep

`counts.rs` in the history's `promises` makes 150 histories of 40 steps. Each cluster is founded on a date that is right, or off by 1, 40 or 4,000 days, and may step to another. The steps commit, let days pass, restart, hold, follow, promote and
recover. After each, an operator with the wrong date collects in both regions. No version may go within 30 days of true time, or under a hold.

The sweep was written after the cure, and then run on the code before it, where it lost a version at seed 31.

## What can't be cured

A hold ends at a *date*. After an outage the date is ahead of the count, just as under a fast clock, and nothing stored tells the two apart. So a hold still lasts longer by the cluster's outages, and by its checkpoint's age.
For the same reason, times that expired during an outage still open until `gc` vouches for it. Refusing them by the date would shut the whole window after a boot with a wrong one.

## Cost

Each server reads one more key every 10 s, and one of them writes it. A manifest has about 55 bytes more, and release 0.2.0 can't read it.
