# A copy of a cluster finds its original

**The problem.** A server on a copy of a cluster's etcd has every id and [run](identity.md) from before the copy, so it looked like the original after a restart. Two scripts showed the cost.
With the original's `--packs`, `drop --forever` on the copy deleted the original's packs. At an address that the original had given up, it took commits from the original's clients.

**The rule.** Only a running original can tell the two apart, so a server that starts asks it. It notes a random *question* in its commit store, and shows that to the servers which use its pack store's mark.
A peer finds it in its own commit store, and an original does not.

| option | |
| --- | --- |
| Compare etcd's cluster id or URLs, as a lone server compares its folder. | Not built. A copied folder keeps the id, and `etcd:2379` is the same URL in every namespace. |
| A client refuses every server that no live one vouches for. | Not built. It strands each process whose URL names only servers that are down. |
| Ask through the pack store alone, as a lone server does. | Not built. Every start would wait 2 to 7 s, and a copy with its own pack store would learn nothing. |
| Only call the [contacts](calling-the-old-cluster.md). | Not built. A rehearsal is often cut off from production's servers, but not from its bucket. |
| **Call the contacts, and ask through the pack store unless that settles it.** | Chosen. A lone server asks with the same code. |

- **A peer answers, or there is no contact, or each server is surely gone:** the server goes on at once. A refused connection proves that only in the same boot and network namespace, since a cloned machine has the same addresses.
- **An original answers:** the server deletes the runs that were copied, so the original's clients take it for a stranger. It then asks through the pack store, which may be a copy too.
  If so, it deletes the original's contacts from it, and later starts have nobody to ask.
- **Silence:** it asks through the pack store for 7 s. If an original deletes the question, this server changes nothing there, and its `status` fails.

Only the run that left a contact answers for it. Otherwise a copy at a crashed server's address could tell the original that it was the copy. Each question has its own object, since two servers of a copy may ask at once.

**Cost.** A start takes a listing and a read of the pool's contacts, one write to the commit store, and a call to each contact until a peer answers. Each server lists an empty folder every 2 s.
After a crash of a whole pool on other machines, or a reboot, a server writes no packs for its first 7 to 10 s. Commits go on meanwhile.

## An original that does not answer

It was wrong to set etcd's URLs aside. The same URLs prove nothing, but new ones show that the store has either moved or been copied, and a server can then do what is harmless after a move (`whereabouts.rs`).
Each of these lost packs or took a stranger's commit in a test, now in `recovery/rehearsals.rs`:

- **The original is paused.** Its kernel still takes connections, which no dead machine does. A server whose store has moved stores nothing while such a contact is silent, and goes on once that has ended.
  Without the move it would also wait for a hung peer, and fold nothing just when a failover needs it to.
- **The original is stopped, and the copy has one of its old addresses.** A server whose store has moved, and that sees no peer report, forgets the copied runs. After a true move, clients follow their URLs with their connections still open.
- **A lone original restarts beside its copy.** Its own folder said that it was the last to use the pack store, so it did not ask, and both deleted packs. A server that takes a store over now says so in that store too. Whichever starts second keeps out.

Supervised servers now use marks, and so ask and answer, on any bucket that they were given. Their own Ceph still has none, since it may be founded anew. A copy of their machines has a copy of that, so only a server that is given its key by hand meets the original's.
Marks there would cost every server of a large cluster a listing every 2 s. So those servers note `supervised-packs` in their group instead, and any other server that finds the note makes no first mark until an operator has put `marks/GROUP/accepted` in the store.

## An original that is stopped

To move a store, one stops the server, copies the folder, and starts it there with the same `--packs`. To rehearse wrongly, one does the very same. The two differ only in whether the original is started again later.
We took that for proof that nothing could be done, but it proves only that the server can't know. The operator does, and is at hand, since nothing else gives a store a new place.

So a group also notes where its packs were. **If the commit store is in a new place and the pack store is not, and no peer answers, the server keeps out until `pagefold recover`.** That command already is the word that
a cluster replaces whichever used the pack store before. An option of `serve` would stay in the configuration, and be copied along with it.

A lone server's folder has two names: its path with the host's name, and its path with its inode and birth. It has moved only if both are new. So neither a reboot, nor a new container on the same volume, nor a folder that is put back in its place needs the word.

## What nothing can do

If it has the [last stamp](bugs/copy-in-originals-place-deletes-packs.md), a copy in the very place of its original, as on a cloned machine or in another namespace with the same URLs, sees what the original sees after a restart. To keep it out, every restart would need an operator.
A store on which only version 4 has run has no record of its place. And `recover` on a rehearsal's copy takes the pack store, as it would from an empty cluster.

| option | why it was not built |
| --- | --- |
| A store that has moved deletes no earlier pack. | After every move, and every reboot of a lone server, `drop --forever` and collection would free nothing until an operator said so. Both sides would still give out the same epochs, and so the same names of packs. |
| It does so for a day. | The original may be stopped for two. |
| It recovers every database under a new id. | A move would end every connection, and need `recover --release`. |
| An original that wakes from a freeze keeps out. | The packs are gone by then, and the one that stops would be production. |

A copy whose etcd has the original's URLs, and that can't call the original, sees what the original sees after a restart. Its clients could refuse all but their URL's addresses, which is the second option in the first table.

### Why, and what the second one does

Leave the `cp` and the renames out of `servers/copy_made_after_stop_deletes_packs`, and it restarts etcd and starts a new server. That server reads the same bytes from both stores, gets the same answers to its calls, and has the same settings.
So any rule that stops the copy also stops a cluster that comes back from a power cut on new servers. The same holds for the client in `server/copy_under_same_urls_takes_address`.

We weighed taking a `--data` that the cluster has never seen for a move, if etcd has had an election since the last server ran. It was not built: a cloned machine passes it, and a pool that is replaced after the loss of its rack does not.

Whichever comes second can tell, since the pack store is then ahead of its commit store. It refuses each database that the other has folded or deleted, and names `pagefold recover`:
`an_original_serves_nothing_that_a_copy_in_its_very_place_has_folded_or_deleted`. A commit that the first one never folded leaves no sign.

5645dc8 noted no place of its packs, so a copy of both of its stores looks like a copy of one. That stays a refusal, whose text now says to run `recover` in that case too.

## Deletion can wait

The copy can't be told, but the loss is not needed. A copy that only commits and collects leaves every version of the window, and `recover` brings those back. Only two commands delete inside the window:
`drop --forever`, and a shorter `retention`.

| option | verdict |
| --- | --- |
| Every deletion of a pack waits some days. | Erasure would take that much longer for everyone, and a full disk could not be freed. |
| It waits after each start of a whole cluster. | A purge must succeed after an ordinary restart. |
| **Those two are refused while no server's disk is known to the cluster.** | Chosen (`newcomers.rs`). A plain `drop` works, so the packs wait for a window. |

A disk becomes known if it is the first, if its server runs beside a known one, or by `--forget-stopped-servers`, which already was the operator's word that the earlier servers will not return.
We had set the unknown `--data` aside because a pool that replaces a lost rack has it too. That mattered when the server was to stop. Now such a pool serves at once, and needs one word before it erases.

**The assumption: one commit store is never started twice.** A copy on cloned disks, or on the original's own servers, reads the very bytes of a restart, and a fencing token would be copied with them. So it may delete. One on new disks [no longer does](bugs/copy-on-new-disks-collects-history.md), however long it runs.
The same goes for `server/copy_under_same_urls_takes_address`: its client has seen nothing that the copy lacks, so nothing that either knows differs from a restart. A copy of PostgreSQL takes such a commit too.

## An independent check

This was by reading.

- **A copy that started while a group was down kept the original's runs there,** and took commits from the original's clients. The check suspected it of the home, and tests showed it of any group, since the move was
  dealt with once, at the start. Each group is now looked at before a server first reads or notes a run there (`forget_if_moved`). A server also reports only after that, or the next one would take it for a peer that had.
  A move of one group still deletes the runs in the others. Servers note theirs again in their homes within 8 s, and until then a new link to one of them may be refused.
- The test of a copy of a running cluster now copies the pack store too, since a server opens nothing on an empty one. It asserts all that it did.
- `an_open_transaction_is_not_saved_in_a_copy_that_has_collected_its_version` once got an I/O error for busy. Its tunnel had not yet passed on the original's death, so the commit went out on the old link. A copy can't say what became of that, and
  `SQLITE_IOERR_FSYNC` was the true answer. A delay of 300 ms in the tunnel gave that error at the first try. The test now waits for the link to end, and asserts the same.

## An independent check of moves

None of these kept a lone server from its packs, within one boot: a relative `--data` or `--packs`, a symbolic link, a renamed folder, a new host name, and a copy put back in its place.
A copy at a new path was kept out, also after `recover --dry-run`. `recover` let it in, and that outlasted a restart. With two cells and four servers, one `recover` did it when the first group, the second or both had new URLs.

**A folder whose `--packs` named a place inside it was kept out on a new machine,** though its packs had come along. Such a server now needs no word. It still answers a copy that is given its packs.

We guessed that a recovery would not reach another cell's group if only that had moved. A test of that passed without any change.

## Tried independently

Two servers that started together on new disks at the old addresses took each other for the earlier ones, in 7 starts of 8 (`servers/new_disks_vouch_for_each_other`). A port that listened was the proof, and each read the list
before the other had taken its address off it. Now a server does that before it answers any call, the probe waits for an answer, and the list is read again afterwards.
