# Recovery from the pack store, and backups

## The problem

When an etcd group lost its three disks, its databases were gone. Nearly all of their bytes were still in the pack
store, but only the manifest in etcd said which packs made up which database. A cold copy of etcd did not help, because
merges soon delete the packs that it lists. Reading the code for this showed something worse. A server that found a
name without an ownership record took it for an unfinished drop, and deleted the packs. So starting an empty group in place of a
lost one would have destroyed the only copy. A name without an ownership record now means that the database is lost, and nothing
is deleted.

[docs/recovery.md](../docs/recovery.md) says what users get. This entry says why it is built as it is. The alternatives
below were weighed by counting requests, and were not built.

## Where the manifest goes

A *checkpoint* is the manifest and the name, stored as an object of its own after each fold.

| option | why not |
| --- | --- |
| At the end of each fold's pack | It costs no request, but finding the newest means listing every pack, and a hold or a drop has no pack. |
| One object for all that a server owns | It has the fewest requests. But its period adds to the fold's, which leaves no slack under 60 s, and a database that moves is in nobody's object for a while. |
| One object for each database, overwritten | It saves a delete. But a put that timed out can land late, and bring back a manifest whose packs are gone. |

So each checkpoint has a new name, and the newest two objects are kept. After a plain fold, the checkpoint before is
still whole and serves as the spare. After a merge, a hold or a drop it would not be, so those are stored twice. A fold
therefore costs one more put and one more delete. Folds also come after 34 to 45 s instead of 40 to 80 s. Together that
is nearly five times as many requests to the pack store for a database that is written to slowly, and none on a
transaction's path.

A checkpoint cannot say how long it stayed current, and an idle database must cost nothing. So each server stores one
*watermark* object every 15 s for each group in which it owns databases.
It goes to that group's cell, since a
cell's bucket that spoke of another's databases made `recover --from` report them as damaged.

This is the one place where a clock matters. At first a watermark only stayed 5 s behind its server's clock. If a
successor's clock was further behind, and the disaster came before its next fold, the times of its lost commits were
answered with an older commit. Now each server first raises one key of the group, `marked`, to the time that its
watermarks will claim. A new owner reads that key, which adds one read to a takeover. If its own clock is behind the key,
it retracts all earlier watermarks in a checkpoint before it serves, and only then does a failover wait for the pack
store. Giving its commits later times would have been less code. But the wrong clock may be the other one, and one
machine that is a year ahead would then move every database of its group a year ahead.

## Why a recovered database gets a new id

Keeping the id looked simpler at first. But the id holds the number of its group, and a new cluster may have fewer groups.
Pack names hold the id and the epoch, so an old cluster that is alive could overwrite new packs. And every client's
cache is keyed by id and version, in extensions that are already deployed. A new id settles all three at once, and the
database then borrows its old layers exactly as a fork does. The price is that every old connection must be opened
again, even one that saw nothing that was lost.

Version numbers must not be used again, and nobody knows how many were lost. Adding a large constant fails when the same
backup is recovered twice. But each commit's time is at least a microsecond after the last one's, so no version is ever
higher than its time in microseconds. The recovery's own commit therefore takes its time as its version.
Under a date that is behind the checkpoint it [leaps](bugs/second-recovery-reuses-versions.md) instead.

## Fencing without a lock

The pack store interface has no conditional write, and we did not want to depend on one. An owner stores a checkpoint,
looks for a fence, and only then deletes. A recovery stores the fence, and only then reads the checkpoint. One of the two
must see the other. This needs listings that show every completed put, which S3, Ceph and a folder all give.
`whenever_the_fence_comes_the_old_owner_deletes_nothing_that_the_recovery_takes` races the two.

The other direction has no such trick, because nothing can prove that the old cluster is dead. So the new one never deletes
what it inherited until an operator says `--release`. A timer was the alternative, and would have deleted under a paused cluster.

We considered letting a fenced cluster go on serving reads. But a replaced group that returns looks exactly the same
from inside, and there applications would read a stale database without noticing. So only named versions can be read.

A cold takeover lists the database's checkpoints first, which is also how a commit store that has gone back is caught. A
warm standby does that a moment later instead, so that a failover still does not wait for the pack store.

## Backups

[backup-only-adds.md](backup-only-adds.md) has what was changed when this design met sources that had gone wrong.

The command does the copying, and not the servers. An attacker who holds the cluster then has no key to the backup, and
an admin's token cannot make a server write to a path. All bytes pass through one server and one process, which limits
the speed.

To outlast a shortened window, the backup puts the layers that it has underneath the source's. Keeping several whole
checkpoints would have been less code, but the operator would then have to guess which to recover. The rule looks at the
source's GC horizon and not at its window, because an attacker can shorten the window, collect, and lengthen it again between
two backups.

## What went wrong on the way

- A fork could delete a layer that its parent's manifest no longer listed while the parent's checkpoint still did.
  Giving a layer back now reads the lender's checkpoints too.
- Servers refused a group that had been founded anew, because the etcd client insists that revisions never go back. It
  now compares them for each cluster id, and a new group gets a new id.
- The first backup copied a database's packs once more for each of its forks, since they were copied side by side.
- One backup deleted the half-written watermark file of another that ran beside it.

## Figures

All are from a 32-core machine that was shared with other work, at a load average between 60 and 170. So the times are
upper bounds. Each cluster has three servers and three etcd members, with packs in a folder.
`cargo run --release --example recovery -- DATABASES MEGABYTES` repeats the first table, which has one run of each.

| | 1 database of 10 MB | 1 of 1,000 MB | 4,000 small ones |
| --- | --- | --- | --- |
| the first backup | 0.12 s | 4.5 s | 32 s |
| a backup with nothing new | 0.03 s | 2.5 s | 10 s |
| recovery in place | 0.33 s | 0.14 s | 50 s |
| recovery from the backup | 0.43 s | 4.8 s | 82 s |
| how far before the disaster it reached, at worst | 29 s | 25 s | 34 s |

The second backup of the large database came straight after its load, when its layers were still being merged. We did not
look into why it took so long. The 4,000 were measured while a recovery still stored each checkpoint a second time.

For the cost to transactions, 173a931 and the commits that added recovery ran side by side, so that both met the same noise.

| `pagefold bench` | | before | after |
| --- | --- | --- | --- |
| `hot --mb 20 --processes 32` | transactions a second | 1,183, 1,211, 1,260 | 1,180, 1,116, 1,264 |
| | median write, ms | 24.6, 23.7, 22.5 | 24.4, 25.9, 22.8 |
| | servers' µs for each | 441, 432, 461 | 446, 444, 466 |
| `fleet --databases 400 --mb 1 --rate 2000`, 80 s | transactions a second | 1,973, 1,975, 1,970 | 2,006, 1,972, 1,971 |
| | median write, ms | 17.7, 11.9, 9.4 | 17.5, 11.7, 9.4 |
| | servers' µs for each | 211, 241, 268 | 222, 249, 279 |

Throughput and latency are within the noise. In `fleet` the servers take a few percent more processor time, which is the
extra folds and the checkpoints. Still to be measured are both workloads at full size on a quiet machine, and what the
extra requests cost Ceph at 4,000 databases.
