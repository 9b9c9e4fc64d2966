# A second region

**The problem.** After the loss of a region, every pack had to be copied from a backup before anything could be written, and all since that backup was gone.
The aim was a second cluster that is under 5 s behind at a round trip of 70 ms, and whose 4,000 databases are writable within a minute. [recovery.md](../docs/recovery.md#a-second-region) is the manual.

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

### A source that is only cut off

The lease was later built and tried. A server stayed sure only on the word of `follow`, which it asked for with every list of heads.

| | without the lease | with it |
| --- | --- | --- |
| the source is cut off, and the follower is promoted by force | both take commits | only the new region does |
| `follow` runs | the source takes commits | the same |
| the follower and `follow` are killed | the source takes commits | it was busy when tried 12 s later |

It was taken out again. No protocol can have both rows right. A source that is cut off receives the very same messages as one whose second region has burnt down, so it must stop in both cases or in neither.
To stop would make every outage of the second region, or of one `follow`, an outage of the first, and a region is added to have fewer. A longer lease only moves that, and a forced promotion would have to wait it out.
A lease that `follow` gives back as it ends spares planned stops alone. An arbiter in a third place would settle it, but a pair of regions has none. So `--source-is-down` still rests on the operator's word, and
`regions/unfollowed_source_acknowledges_after_promotion` shows what follows if that is wrong.

That argument weighed availability, and it overlooked that the kernel gives a lease back for a process that is killed. [Such a lease](bugs/cut-off-source-acknowledges-after-promotion.md) is now in.

## Measured

These are single runs of `scripts/bench-region`, with an optimized build. Both clusters (three servers and three etcd members each, with their folders in memory), the writers and the relay shared seven cores of a busy machine.
After each promotion the follower passed the benchmark's check against what the writers had been told.

| workload | round trip | commits a second | lag: median, worst | promotion |
| --- | --- | --- | --- | --- |
| `hot`, 32 writers, 90 MB | 70 ms | 2,424 | 0.44 s, 0.72 s | 1.2 s |
| `fleet`, 4,000 databases, 2.8 GB | 70 ms | 330 | 1.3 s, 2.1 s | 25 s |
| `fleet`, 100 databases, source killed | 250 ms | 657 | 1.0 s, 1.6 s | 11.2 s, nearly all of it the search for the source |

The second run's four clients carried only 1,400 of the 5,000 transactions a second that were offered. Its first copy took 45 s. With two lone servers and 4,000 small databases, `--source-is-down` took 15 s, and a write to each database 3.6 s more.
`follow` used 0.5 s of processor time for the 73,000 commits of the first run, and a fifth of a core in the second. Nothing was measured on many machines, nor a first copy of more than 3 GB. That goes through one server with 24 MB in flight, so
it can't pass 340 MB/s at 70 ms.

What following costs the source was within the noise. In three pairs of 8 s, with 100 databases and 1,500 transactions a second, its servers used 7.3, 5.7 and 5.7 s alone, and 5.7, 8.8 and 6.0 s with a follower.
Its etcd used 9.8, 9.9 and 9.7 s alone, and 9.5, 11.6 and 9.9 s with one. A cluster without a follower reads one more key at each takeover and each creation, beside the others.

## What went wrong

Each of these was found with both clusters under load, while their servers and `follow` were killed or paused, or by reading again.

- `--source-is-down` was to try the source for 10 s, by a timeout. But the client gave up on a paused cluster after 3.5 s. That woke, was in no doubt, and took writes. The command now keeps its own time.
- A server that had never heard of the follower counted itself sure, however long ago it had looked. It could have ended the guard for all. Its look now counts for 10 s, and `follow` calls every server.
- Undoing a drop showed all the time since the drop as lag.
- A fork was copied whole. It is now made from its parent's copy, if it is still mostly its parent's.
- Draining and promoting each stopped an owner, and left the client to find the next, at two more round trips. The server now does that within the request. Its gain alone was not measured: the 36 s before it were those of a debug build.

## An independent check

It read the guard, the fence, the closed times, the drops and the checks of tokens against the promises. It found no way to lose a commit in a `promote` that reaches the source, and none for a tenant to use these messages. Each of these now has a test:

- A drop deleted the old copy for good if its head was lower and earlier than the original's. A source that had come back on an old disk could pass that, and the follower had the only copy of what it had lost. The original must now have that very commit.
  A copy that stays also had the same date of drop as the new one, so `undrop` chose between them by chance.
- A `follow` that restarted after `--source-is-down` failed, and so never fenced a source that was only cut off.
- A `follow` that restarted after `--forget-follower`, as a service does, made itself the follower again. A drill would then have fenced the source. It now needs `--rejoin`. At first that held only once the first copy was complete, which can take days.
- A group that was added to a source, and was no server's home, closed no time. Its idle databases' lag rose without end, and `at=` was refused there.
- The last read of a promotion vouched for the owner's date without closing it. If the promotion was called off and a clock was some seconds behind, a later commit got a time for which the follower had answered.
  It now closes the group's time, at one more read for each database.

One guess failed. A source that answers the first question of `--source-is-down`, and is paused just then, might wake within 10 s in no doubt. In two trials it woke fenced, presumably since that request was waiting in its socket.
