# Folds and merges as jobs for a relay

The digests have since [gone back to the owner](digests-in-time.md).

## The problem

With [relays](relays.md), an owner of one core has about 100 µs for each of 5,900 transactions a second. At aebd363 digests took 10 µs of such a transaction, and folds and
merges 20. Doing them in spare time keeps them out of a request's way, but a busy owner has little of it. A relay has the same memtable and the same layers.

## What was chosen

The owner chooses the work as before, names the layer and holds its reference. It sends the relay that has had the fewest jobs its manifest, and then the job. The relay
stores the packs and returns the `Layer`. For a fold it also hashes the segment from the manifest's anchor, and returns each commit's content digest and the next anchor. The owner
links those itself, copies the packs to its disk, and publishes. While it has relays it computes digests only for whoever asks.

Any failure, or 15 s and a second for each MiB, leaves the work to the owner, under a new name. So does a request that waits for it, such as a fork or a purge. Only an owner can tell
damage from a lost race, and it finds out in that second attempt.

## A relay that has been given up on

It may be paused with rows in its memory, and store them after a purge has said that they are gone. Its epoch does not stop it, since the owner is the same.

So each of a job's puts has [a note](purges-that-know.md), whatever the store. The note's write is guarded by the epoch, and by a *permit* in the commit store. If any job of this epoch has
not succeeded, a purge deletes the permit after its rewrites, waits for the notes, lists the packs and sweeps. A note that stays fails the purge. A job costs one read of etcd, and two writes for each pack.

## Options

None of the others was built, so the reasons are from reading.

| option | why not |
| --- | --- |
| The relay only computes, and the owner stores the packs | No permit would be needed. But a merge's packs are 8 MB each, and every lock and commit of that relay would wait behind them on the trunk. |
| Deleting the permit when a job is given up | That write can fail, and the owner's task can be cancelled. The purge would need its own check anyway. |
| A note for the whole job, written by the owner | Each failover during a job would make purges wait 15 minutes, also on a folder. |
| Giving a failed job to another relay | It would hide damage for one more round, and a fold that is late slows commits. |
| Leaving the owner's lingering commits without digests | A fork just after a fold reads them from the memtable, and would have started no chain. |
| Cutting the relay's memtable at the job's last version | A standby's prover is past that point, and keeps anchors only at the ends of segments that it has seen. After a takeover it would have stored the anchor of a later version. The job seals at the head, and works on a copy. |

## What stays with the owner

Checkpoints, and folds that are small enough to stay in the manifest. So does a collection that keeps pinned versions, meets damage, or is short of room.
The first fold of a database and all collections did too at first, which [cost the owner too much](relays-speed.md).
