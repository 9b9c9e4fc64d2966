# Knowing whom a client talks to

**The rule.** A copy has every id that its original has stored, so no stored id proves anything. A client keeps the newest thing that it has
been shown, and goes on with a server only once that has found the same in its own store. `protocol/src/identity.rs` has the messages.

| the client shows | to | once for each | code |
| --- | --- | --- | --- |
| the *runs* (starts) of servers that it has met | any server | link | `client/net/acquaintance.rs`, `server/identity.rs` |
| the version, time and shape of the newest commit that it has seen | an owner | link and database | `client/net/lineage.rs`, `server/node/continuity.rs` |

For example, a process has read version 7 of `shop`. The folder is put back from a copy at version 4, and others commit up to 9. The process
reconnects and shows version 7 with its time. The owner's version 7 has another time. So the call fails, every connection that was open fails from then on,
and the next one that is opened starts with an empty cache.

## The problem

An independent check of 23cab19 lost or corrupted data in four ways, each in 5 of 5 runs and with no more than a copied folder or a second server:

- A server on a disk snapshot took its original for a peer, and `drop --forever` on the copy destroyed the original's database.
- After a folder was put back, an idle process read the abandoned history from its cache, and its next commit corrupted the file.
- A stranger at a retired server's address took acknowledged commits.
- A program that named a remote server through a tunnel wrote to a local copy, at the address that the remote one advertised.

Two more were of the same kind: no database opened through a forwarded port, and servers that all advertised one load balancer took databases from each other.
A server was known by its address and a cache by a version number, and both are given out again.

## Which cluster

**A stored id of the cluster** was the first thought, and the key `identity` was there already. It was not built. A copy has it too, so it stops only the
unrelated stranger. It is also in the first group, without which servers must be able to start, and it changes under running servers when that group is replaced.

**Naming only peers that have been seen to write** needs no change to the client. But an idle owner lets its lease lapse and writes nothing, so each
first direction to it would wait for a renewal. It was not built.

**Runs** were. A server draws a number as it starts and notes it in every group. A copy of a cluster sends its clients to the original's servers, which its
records name, but those have never heard of the copy's run. So the client takes them for strangers, reports them as failed, and the copy takes the databases over.
The answer comes before the token is sent, so a stranger gets neither a request nor the token.

- **The URL decides.** The first server that answers there is of the cluster. Once strangers answer at most of its addresses, the URL stands for their cluster, as after a recovery.
  With fewer, the process refuses them. A timeout instead would send commits to a reused address in any long outage.
- **A server that advertises the address which the client is sent to is used over the link that it already has,** if that address leads nowhere or to a stranger.
  A lone server's is never dialled. In a cluster it is tried first, since the URL may be a load balancer's.
- **A lone server has no peers,** since its store is locked. It deletes other members' records as it starts, and takes over whatever another address holds. That protects older clients too.
- **One address has one server.** A server that finds its address claimed from another machine or socket watches that claim for a heartbeat, and does not start if it is alive.
  A restart in the same place does not wait. If two run all the same, `status` fails.
- **A pack store has one lone server.** A copy with the same `--packs` would delete its original's packs. A folder that is new to the store first asks through the store
  whether another is using it (`server/sole_use.rs`), and changes nothing there if one answers within 7 s.

## Which history

**A checksum or an id in every request and answer** would need a new form of nearly every message, and a look-up for each transaction. **A stored list of owners' terms** would
need a write at each takeover that version 4 does not make, and a snapshot can part two histories in the middle of a term. Neither was built.

Every answer that moves a cache already has the commit's time in microseconds, and the owner keeps that for as long as the history. An owner's history changes only
when the owner does. So one comparison for each link and owner covers pages, free lists, schemas, pins, locks, staged pages and the bases of deltas alike.

- An answer counts only if it comes from the server that was last compared with. Otherwise a late answer could bring in what the new owner was never shown.
- A database can leave a server and come back while the link stays. The server then refuses steps until the client has compared again.
- Under a clock that is behind, each commit is dated a microsecond after the last, which is the same in both histories. An owner's first commit then skips a random 0 to 100 ms.
- If the commit has been collected, or lies in a damaged pack, the client drops its cache, has SQLite load the schema again, and goes on. To fail there would break every connection that is idle for longer than the window.
- The call that finds out fails even on a new connection. The process may have been told that commits were saved, and promise 8 has it hear of their loss.
- A forked child adds what each inherited connection has seen.

A standby had the same fault. It went on from its own head, whatever the log had there. Each of its reads now starts with that head's record and must find the same commit.
Servers' caches of packs needed nothing, since each block is known by its hash.

## What it costs

A new link takes one more round trip, unless it had a token without TLS, which waited already. It takes one read of the commit store if the server has not met the client's servers before.
A process that has seen a database takes one more round trip with each new owner. A transaction takes none: `a_server_that_has_moved_with_its_folder_costs_no_connection_and_no_cache`
counts one for a read. Each of its steps takes two more uncontended locks in the client and one in the server, which were not timed.

The server's version now comes with its identity. So the probe for that has gone, and so has the guess that a link which broke before any answer led to a proxy.

## What went wrong on the way

- Servers first looked at their run's record in every heartbeat. The test that an idle server leaves its store alone failed, and they now look every 8 s.
- At first only the page cache was dropped when a commit had been collected. A connection then read a table of the new history under the name of a lost one, since both schemas had the same cookie.
- The simulation's clients did not compare, and were refused for ever once a database came back to a server. They compare now, and assert that no owner lacks what they have seen.

## What an independent check found

- **An open transaction corrupted a copy that had collected its version.** The comparison could not be made, so the client dropped its cache and went on. But an owner checks commits against
  what it has in memory, which outlasts collection. It saved a `CREATE INDEX` from the other history, and `integrity_check` then missed a row in the index. A transaction whose snapshot no owner has confirmed now
  loses, as to a conflict. That also ends one that was merely open for longer than the window, across a new link.
- **Connections with `staleness=` or `version=` went on reading a lost history** after their process had found out, since they need not ask the owner.
- **Questions about the past were not compared,** so one `log` or `blame` could answer from two histories.

It found no false alarm on a lone server. It kept connections to an empty database, forks, a restored, a vacuumed and an undropped one, and an open cursor, through kills, `gc`, `fork()` and a new server at the
same address, with 23cab19 on either side and through an upgrade. By reading: an original of version 4 does not answer a copy that asks for its pack store, so an upgrade must not be rehearsed on the same `--packs`.

## What is left

- **A copy that starts while its original is stopped or paused** can't be told from stores that have moved, so [the operator must say](copies-of-a-cluster.md#an-original-that-is-stopped).
- **An extension of version 4** compares nothing, and a store that was put back looks to its server like one that crashed. So no server can act in just that case. Every owner empties the cache of such a client
  when they first meet, which costs a cold cache at each failover. At first it did so only for versions that it had made itself, which missed a copy that had been restarted since. A link that was ahead of an owner
  is refused by it for good: before, it was let in once the copy drew level, and wrote a page of the lost history into the new one.
  What is left is `backups/old_extension_mixes_histories`. That extension ignores any change up to the version that it has, so a cache that is level at the first meeting can't be emptied. An empty commit at each meeting would do it,
  but readers would then add versions, and SQLite would still keep a schema with the same cookie. To refuse all that come with a cache would stop every application at a rolling upgrade.
  We also weighed refusing version 4 outright. 5645dc8's manual lets applications keep it, and has them restart after a store is put back. Whoever follows that never meets the bug, and would only lose by the refusal.
