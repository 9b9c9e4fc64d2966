# A backup that its source can't destroy

## The problem

The first [backup](recovery.md) survived lost groups, lost clusters and being killed. It did not survive a source that was
wrong. Fifteen scripts showed it at 9bf803e. In the worst, a server's disk was put back from an old snapshot, and the next
backup replaced its checkpoint with the older one, deleted the only copy of 490 commits, and exited with 0. A drill's server that
backed up once took the real cluster's place for good. A recovery that stopped at a damaged pack buried the whole copy.

All had one cause. The backup kept one checkpoint for each database and believed the last word, and a recovery believed the
highest sequence number. Both take for granted that a database has one history, which is just what fails in a disaster.

## The rule

**A backup only adds. A checkpoint leaves it when another is stored that has all its commits, or when its own window has
passed,** counted from when the backup saw the source give it up. For example, with the restored disk:

| the backup has | the source offers | then it has |
| --- | --- | --- |
| versions 1 to 501 | 1 to 11 | both. `recover` takes the longer, since it has all of the other. |
| those two | 1 to 11, and another 12 | 1 to 501, and the new one, which covers 1 to 11. `recover` makes the operator choose. |

"Has all its commits" is asked of the data: does the new history have the old one's newest commit, with the same time, id and
checksum? Mostly the two share the layer with that commit, and nothing is read. Otherwise it takes two small reads.

| weighed, and not built | why not |
| --- | --- |
| Refuse a source that is behind, or is another cluster | The cluster that has just been recovered is exactly that, and it needs a backup most of all. |
| Compare ids, epochs or sequence numbers | A disk that is put back gives them all out again. |
| Keep every checkpoint for the window | It is the simplest rule. But every layer that a merge replaces stays too, each run adds one for each database (8,640 in 30 days at five minutes), and `recover` must still sort them into histories. |
| Compare digests | Databases from version 2, and damaged ones, have commits without any. |
| Fail the run while there are two histories | Any recovery that loses a commit which the backup had would then stop the backup's age for 30 days, and teach people to ignore it. |

Three things followed that we had not expected.

- **Pack names are given out again too.** The restored disk writes its own `2-1/0.pack`, over the backup's. So a layer is now known by
  a fingerprint of its contents, which is part of its name in a backup. That also spares copying a database again after it was
  recovered from the same backup, and it is how a repair finds the right pack.
- **An idle database can be a second history.** If a drill adds a row while the real database adds none, the drill has every real commit.
  But the real one was seen later than the drill began, and says that nothing happened. So that counts as a choice.
- **A recovery's own commit is no write.** Otherwise a recovery that was cut short would be a rival to the whole copy at once.

The commits cannot decide for a source that has collected everything up to and past the backup's head. At first it was taken to have gone
on, so a restored disk's history was laid on top of the one that it had lost, and `recover` asked nothing. Digests don't help, since the
links between are collected too, and nor do epochs. So the manifest now remembers the last 16 heads that it lent. A disk that is put back
forgets them along with the commits. That costs one more write of the manifest for each database that has changed, in each run.

## Reading a backup again

Each run reads the layers after a cursor, in the order of a hash of their names, as many as the time since has paid for at one round
a week. The cursor is in the run's record, so runs from cron get round too. A fixed number of layers for each run was the
alternative, but layers range from 200 bytes to 16 GB.

## Damage

A recovery used to keep what came before the first damaged pack. Now damaged layers stay in the manifest, marked, and the
database comes back at the newest version that can be read whole. To find that, it reads the head. If a page fails, it goes back to the
commit that wrote that page, and tries again. Writing a new base after the damage would have left a clean manifest, but loses every
version in the damaged layer, and one layer can span two days. The price of the marks is that merges pass such layers by, and
that collection reads them page by page.

Reads used to fail on damage to anything that they fetched just in case, such as the roots of sixteen layers at once. Now only what a page's
chain needs counts. And a pack that was cut short counted as an outage, so each read of it was retried for 20 s. The seeded test found
that by hanging.

A repair puts back single packs, and so needs no exception to a hold. The server checks the bytes against the hashes in its own
checkpoints, and replaces only a pack that fails them.

At first that needed the very pack, which the backup lacks after any merge. But a layer's bytes follow from its revisions and commits alone, so the
command now does the merge or the collection again, from the backup's layers, and sends the result if its root has the right hash. The
alternative was a new layer in the manifest, checked by digests. That would outlive a change of compressor, but lets a token replace held
history, and old commits have no digests.

## Two recoveries

The pack store has no conditional write, so there are two devices, each a put followed by a listing.

- A *claim*, for each database, in the folder of its first id. A recovery goes on only if every other claim's id is fenced. It fences
  those that it saw when it began, and loses to any that came later. This needs no clock, and is what prevents a fork. Alone, it would let two
  recoveries share out the databases, or both lose one.
- A *lock* on the whole store, with a term of 20 s, in which the lower name wins a tie. It only makes one of the two get everything.

## Holds

`gc` vouches for the server's clock with the operator's, which counts once a jump is a window old. With a window of one second, that ended a
hold of a year. Now nobody can vouch under a hold. We first meant to go by the server's trusted clock alone. But on a single machine that
lags by all the time for which it was ever down, so a hold until tomorrow could have lasted for months.

A new cluster begins its count at whatever its clock says, so on a wrong clock a hold ended as it was recovered. Now a single machine that
adopts a held database sets its count back to that database's, as if it had been down since. The price is that all its waits lag by as much.

## The backup's own clock

A wait used to end when the command's clock and the cluster's count both said so. On a new single machine those are one clock. With its date two
years ahead, one run deleted a dropped database, a held history and all old versions. With it behind, a drop's window began in the past, and the
next run ended it. `tests/tests/recovery/clocks.rs` has all four. So the backup keeps a count, which only a steady clock moves forward.
A wait begins no earlier than the count, and so has really lasted its length when the count reaches its end.

| weighed, and not built | why not |
| --- | --- |
| The store's clock | For a folder, that is the same machine's. |
| The count of a cluster that the backup has seen before | It is the source's word, and a restored disk or a copy has the same identity. |
| A limit on how far one run may move the time | `--every 1s` gets round any limit. |
| A reading for each machine, so that those which take turns lose no time | The count would then jump to catch up, and shorten a wait that a slow clock began meanwhile. |

The price is that uncounted time adds up, and everything is kept longer by it until an operator vouches for the date.

## Shutting out the old command

Version 3's `backup` reads no version number that we could raise, and goes on past a checkpoint that it cannot read. But before it writes
anything except its lock, it refuses a place that has a fence. So each backup has one, under the id 0. Its `recover` is refused by the servers.

## Figures

4,000 small databases on one server, with the stores in memory, on a machine at a load average near 100. One run of each, side by side.
9bf803e was a release build and this one was not, so the difference is an upper bound.

| seconds | first backup | a backup with nothing new | recovery in place | recovery from the backup |
| --- | --- | --- | --- | --- |
| 9bf803e | 4.4 | 3.8 | 8.9 | 9.2 |
| with all of this | 6.8 | 5.2 | 10.1 | 11.4 |

## How it is tested

`tests/tests/recovery/mixed.rs` has up to three clusters back up to one place, through 120 random steps: writes, forks, drops, holds,
shortened windows, killed backups, lost commit stores, restored disks, new clusters from the backup, and damage to either store. It then
recovers by doing only what the commands say, and opens every commit that a finished backup held, by its time. What came back with no
question asked must have all of them at its head. Four seeds run with the tests, and `SEEDS=100..200` runs others. It lets no window
pass, so letting go is tested on its own, in `histories.rs`.

A second test adds steps to those: a clock that is two years off during a backup and a drop, and a file that shrinks while its window is short. It
recovers into two groups, restores each database to each of its commits, and drops them one by one. On 0f4ad6b all of 16 seeds fail on
the clocks. Without those steps, 6 of 12 fail on a restore, and one because `recover` did not offer a sound checkpoint that the backup had kept beside a damaged one.

Its first 200 seeds found two faults in how a history comes back beside another, and none in what the backup kept. One history was taken for
another with the same version number, and a copy took the name of a database that was only dropped.

## Tried once, by hand

- **A backup in S3,** on Ceph's gateway, of 40 MB with a fork and a drop: a run that was killed, two at once, `--verify`, the expiry of the drop, and a recovery from it all worked.
  A missing bucket and the cluster's own were refused.
- **Collection on a full disk.** With a folder of packs that had no byte left, `gc` and `status` failed and said why, while reads, commits and `verify` went on. Collection
  writes a new base before it deletes anything, so it frees nothing until there is room for that. It then did.
