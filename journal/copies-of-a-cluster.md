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

**What is left.**

- An original that is stopped or paused, or of version 4, gives no answer. The copy then sees just what a cold copy that is put back sees, which must work.
- A copy that can't call its original does not forget the copied runs. Neither does one whose pack store has no contacts.
- Supervised servers on a bucket use no marks, and so do not ask.
