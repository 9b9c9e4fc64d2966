# A recovery calls the old cluster

**The problem.** Commits go on while the pack store is down, and the pack store was the only way to tell an old cluster of a recovery. One that was cut off
[went on acknowledging commits](bugs/old-cluster-commits-after-recovery.md) that the new one never had.

| option | |
| --- | --- |
| A lease in the pack store. | Not built. It is safe, but every long outage stops all commits. |
| The recovery writes to the old commit store. | Not built. It needs that store's keys, and a lone server's can't be reached. |
| Call every old owner, which stops in memory. | Not built. It misses a paused owner, a standby, and a server that joined during the outage. |
| **Call any one server, which tells its cluster through the commit store.** | Chosen. |

Each server leaves its address and its cluster's secret under `servers/`, which no token can read. A server that is called notes the ids in their groups, and raises the epoch of those that it does not own, so that even a paused owner can't commit.
Owners read those notes every 3 s, and at each takeover. A refused connection shows that a server is not running, and when it starts it needs the pack store to open a database. Silence shows nothing, so it needs the operator's word.

**A call must do no lasting harm.** A copy of the pack store has the same addresses, and a rehearsal in it would have stopped production for good. So a call is only a reason to look for the fence. It counts as one
while the cluster's own store can't be read, and is forgotten once that shows none.

At first the address was stored in the background. The reproduction cut its server off within 100 ms of the start, and still showed the bug. A server now waits up to 2 s for it as it starts.

**What nothing can do.** A cluster that reaches neither the pack store nor the new cluster sees just what it sees in an outage, and the new one sees just what it sees of dead machines.
One of them must then wait for ever, or a person must decide. That is `--yes`.

**Cost.** One object for each server, and a read of it and of the secret each minute. One scan of an empty range for each lease every 3 s, and one in each takeover, beside a read that was there already.
A script that recovers in place after machines have died now needs `--yes`.

## An independent check

- **A group that was down kept the call from the others.** The old server went through the groups in order, and waited for the first. After `recover --yes`, a database in the second still took commits. Each group's ids now go in calls of their own, side by side.
- A server with TLS and tokens takes a call as it should, and now has a test.
- A server that is down during the recovery, and starts on a bare mount point, sees no fence. In two attempts, with warm caches too, it committed nothing all the same, since it had to read a pack. A database that has no pack yet did commit: see below.
- **A recovery in an old copy of a commit store called nobody,** so an original that was cut off went on committing. The copy has the original's databases and its secret, and took both for its own.
  Mending only the secret did not help. It now calls about every id that it fences, and takes a server for its own only if that has reported to it in the last minute. So a cluster's copy that was younger than that still called nobody.

## Two suspicions that were true

**A restart on a bare mount point.** The server listed an empty folder, found no fence, and acknowledged a commit to a database that had no pack and had been recovered elsewhere.
Puts and missing packs were checked against the mark, but listings were not. Whoever relies on there being no fence now uses `list_own`, which needs the mark before and after. So a missing mount is an outage in this too.
Checking every listing was not built, since a repair must be able to look at a store that is lost. The check does not wait for the [question to an original](copies-of-a-cluster.md), so a reboot still delays no commit.
It costs a takeover two small reads in a folder, and none in a bucket. Three tests had committed after such a restart. Two now commit before it and assert the refusal, and the third copies its pack store.

**A copy that is under a minute old** had the original's reports, and took its servers for its own. A server is now a peer only if its report changes while the recovery watches, for up to 8 s. That needs no clock.
Putting a question to each would be quicker, but would still need this for those that can't be called. In a cluster of several servers each round of calls takes about one heartbeat longer, and a machine of its own that has just gone silent needs `--yes` at once, and not only after a minute.
The test still failed with that mended. The copy had called the original as it started, heard nothing through the pack store, taken that for a copy too, and deleted the contacts. It now renames them, so that only starts pass over them.
