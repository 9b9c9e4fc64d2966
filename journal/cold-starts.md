# No name is created, and no pack store taken, on a guess

## Names

**The problem.** An old copy of the catalog lacks the names that were made since. Each server read the pack store's names once under each lease, but [went on without them](bugs/creation-fails-in-pack-outage.md) in an outage.
An application then got an empty database in place of its own.

| option | |
| --- | --- |
| Each server waits for the pack store after each of its starts. | Not built. One cell that is down would stop creation on every server that restarts. |
| A record says that the names have been read. | An old copy has the record too. |
| Read the cells that are up. | A fork is in its parent's cell, whatever its name. |
| **A running server vouches for the group.** | Chosen: `seeding.rs`. |

A *witness* has read the names, or heard another witness, and has looked at a count in the first group every 2 s since. Witnesses raise that count. A server that sees it rise needs no pack store.
One that finds it lower, or has not read it for 15 s, is no witness. So only a cold start waits, and nothing can tell that from a copy being put back.
The first group gets about one write every 2 s, and reads from its own pool and from servers that have created a name in the last ten minutes.

At first a witness did not remember its own raise, and so raised only every second time. A test of a start in an outage found that.

A bare mount point has no names, so it does not count as read. Two tests of missing mounts created a database on one after a restart. They now create it before, and one checks the refusal.
A test that a creation goes on without the names is replaced by one that it goes on by a witness, and one that it waits without.

**A count alone missed two copies,** if they were swapped in within 15 s under running servers: one under 2 s old, and one that had run on to a higher count. The record now has a random number for each of the last 64 looks,
and a witness must find the last that it saw. A server also raises it after each name that it gives. One that finds a copy clears the record, so the other witnesses resign too. That costs a creation a read and a write.
Names at first raised the same count as looks, and a test showed that a fresh copy soon passes that. They now have their own.

**A witness that had read nothing which the copy lacks still missed it,** if the server that gave the name had died. No record can help there. But to put a copy back, every member must be stopped.

| option | |
| --- | --- |
| Ask the pack store at each creation. | Not built. It needs a new object for each name, and tells nothing in an outage. |
| Take a new Raft term for a cold start. | Not built. A rack that is lost brings both an election and a slow cell, and creation would stop. |
| **Keep a connection to each member.** | Chosen: `store/etcd/vigil.rs`. A look counts only if one of them still answers. A new one counts only if it was made while an old one stood, so a rolling restart is no break. |

Each look costs a call for each member's status, and waits for the first answer. A proxy that keeps its clients' connections open while etcd restarts, such as `etcd grpc-proxy`, would hide the break, and leave only the count.

## Pack stores

Only the operator can tell a lost store from a missing mount, yet every `recover --from` replaced a missing mark. Requiring an option always would break the documented repair, and
taking the real store back afterwards would still let commits be folded into the bare folder. So the repair goes on unasked only if the source has every folded commit, and otherwise needs `--new-pack-store`.

- The new store says which mark it has replaced, so a cold copy finds it. The old store says nothing of the new, so the two don't pass for each other.
- A lone server that has no database, name or logged action takes whichever store it starts with.
- A group with no packs waits for any other that is down before it marks a store. It used to pass over those, and could mark a bare mount point.

## Drops and late steps

A recovery now leaves a tombstone for a drop whose time is up. The objection was an `undrop` that only the lost commit store knew of. But `undrop` succeeds only once the pack store knows, the checkpoint is read again after the fence, and the packs stay until they are released.

A paused server could write a recovered database's name after another had, and after a drop, which undid the drop. That write is now guarded by a record that the first to finish leaves.
The other steps are guarded already, or do what a second run does.

Two recoveries of one backup under a date that is behind are still kept apart [by a random leap](bugs/second-recovery-reuses-versions.md). They share no store that either may write, and have the same checkpoint and perhaps
the same date, so chance is all that can differ between them. Refusing such a date would stop a recovery of every backup that a fast clock has dated.

## An independent check

- A lone server waited 5 s for a witness before it gave its pack store's error, so a client with a short timeout never heard that. It has no witness to wait for, and now answers at once.
- The two tests of missing mounts assert all that they did, and the two tests of creation in an outage assert more than the one that they replace.
  The test of a repair gave `--new-pack-store` in both of its cases. A store that has only gone back needs none, and is tested without it again.
- That a group waits for one that is down before it marks a store now has a test, which 23cab19 fails.
- From reading alone: the count does not say which history it belongs to. If a group is swapped within 15 s, under running servers, for a copy with a higher count, witnesses did not notice. That is fixed above.
- The test that idle databases cost no traffic failed, since it took the witnesses' count for a database's key. It now leaves that one key out, as it does the servers' reports.
  The scan for suspensions did make idle databases cost traffic, and now stops while a lease is idle.

## A second independent check

- The script `swapped_catalog_gives_name_twice` showed the last case above, before that was fixed. The copy need not be under 2 s old: a witness that is paused reads nothing, and stays one for 15 s.
- By reading, `look` refuses nothing in restarts or power cuts that it should not. Many servers that all create names can push over 64 looks into 2 s. An idle witness then resigns without clearing the record, and is one again as soon as it sees the count rise.
- The two tests of missing mounts now commit before the restart, since a server on a bare mount point opens no database. They still show that nothing is folded there and that every row is back. The one still commits without the mount where there is no restart,
  and still checks that no name is created. That such a server takes no commit has a test of its own.

## An independent check of the connections

- **Not every member must be stopped to put a copy back.** One that is left running still answers for its status, and so hid the break. A member now counts only while it names a leader, and a look waits through an election.
  A read through Raft would show the same, but would add a round of the whole group to each look.
- **A pause of 8 s counted as a restart,** though the manual allows an outage of 15 s. Every call timed out, and the old connections were thrown away. They are now kept until a new one stands.
- By reading, a server whose idle connections a firewall has silently dropped waits about 12 s at its next creation. That takes a server of another group, which has created nothing for ten minutes.
