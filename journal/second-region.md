# A second region

**The problem.** After the loss of a region, every pack had to be copied from a backup before anything could be written, and all since that backup was gone.
The aim was a second cluster that is under 5 s behind at a round trip of 70 ms, and whose 4,000 databases are writable within a minute. [second-region.md](../docs/second-region.md) is the manual.

## How commits get there

| option | |
| --- | --- |
| Back up every few seconds, and have the follower adopt each checkpoint. | Not built. Every database would fold that often, and each merge would cross the link again. |
| Mirror etcd and the bucket. | Not built. The two copies are never of one moment, and the follower would need the source's cells. |
| The follower's owners fetch from the source's. | Not built. It scales with the servers, but each would need a client, the source's token and its authorities. |
| **One command reads commits from each database's owner, and hands them to its copy's.** | Chosen. The follower is an ordinary cluster that folds for itself, so each byte crosses once. |

The command passes batches on without opening them. A first plan asked each *server* for all of its databases' commits at once, to save round trips. But 256 requests at a time serve 3,000 databases a second at 70 ms, and a request for one
database gets its routing and its failovers from the client. So only the list of heads is by server.

A copy starts from what the source has folded anyway. Later commits are read from the memtable as they were logged. A busy database's memtable holds only a second or two, so the layers must serve too. Building each page at each
version would replay its chain once for every commit. The commits are therefore read from the last to the first, since one chain has all of a page's recent revisions. The follower checks every commit against its checksum.

A copy is tied to its original by its name and its date of creation, and its id is a hash of the original's. So no table of pairs can be out of date, and two commands that run at once choose the same.

## Time

The follower must not answer `at=` for a time at which the source may yet date a commit. A write to each idle database's manifest every second would cost more than the commits do. Instead each group's record closes one time for all of its
databases, a few times a second, and a new owner reads that. A server then reports "this head was the newest up to that time", which is true whoever hears it and whenever. The copy's owner keeps it in memory, and saves it when it answers for it, or every two minutes.

One time for the whole follower was simpler, and was dropped on paper: one damaged database would hold it back for all, and a list of exceptions races with new copies.

## Promotion

An owner is read-only or not for its whole epoch, by its group's record. So neither the sequencer nor the path of a commit knows of regions. A fence is a write to each group, and then a new epoch for each database, whose owner confirms
that it is the last. A promotion is one write, and each copy's next owner completes it.

Telling clients at `Open` that they may not write would have needed no new refusal. But a process remembers that, and would have stayed read-only after the promotion. Refusing every turn failed on paper too, since many a reader begins as a writer.
Such a beginning is answered as a read.

Without the source, each history gets a gap, as in a recovery. Otherwise a version that the source had acknowledged would be given out again, and `at=` would give an old state for the lost seconds.

## The guard

No record can say that a cluster has not been down, so this follows the [witnesses](cold-starts.md): a server that is sure raises a count, and one that starts becomes sure by seeing it rise. It must rise twice, since one write may have been
on its way when everything was paused. A lease that `follow` renews would also stop a source that is only cut off. But then the loss of the *second* region would stop the first.
