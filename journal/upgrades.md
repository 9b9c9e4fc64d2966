# Upgrading without stopping

## The problem

A study of the code swapped two fields of `Commit`, which is in every log record, manifest and pack, and all 96 tests
of the core crates passed. postcard writes no names, so every round trip still works after such a change, and only
stored data notices. The server's own records had no version at all. And each side of a connection demanded that the
other's protocol version equal its own, so one new message would have made every application upgrade at the same instant.

What made this hard is that the release in the field, 918622f, can't be changed. Whatever agrees on a version with it,
or keeps it out, has to be made of things that it already does.

## Agreeing on a version

An old peer closes the connection if the ninth byte of the greeting is not 2. We weighed three ways, on paper, since
they differ by whole round trips.

| way | cost |
| --- | --- |
| The client says 3, the server answers with the lower number, and the client dials again if an old server hung up. | The client must wait for the greeting before its first request, which is one more round trip for every connection, and two handshakes with an old server. |
| The client asks in a request of its own. | An old server closes the connection on a variant that it does not know. |
| **Both still say 2, and follow that with a frame that an old peer ignores.** | 18 bytes each way. |

The frame has the id that wants no response. Its first bytes read as a hold on database 0 to an old server, and as a
refusal of no request to an old client, and postcard ignores the bytes after those, which carry the version. A peer whose
first frame is anything else is of version 2. A client thus knows its server's version with the first answer. Only when
a new request is the very first on a connection does it send a probe ahead.

Callers should check the version before they use a new message, but a failover can put an old server behind a client
that has just checked. So every message knows the version that added it, and the one place that sends it checks again.
The lists name the old variants and not the new, so that forgetting to list a variant is safe.

## Keeping an old server out

A flag that says "all servers are new" means nothing to the old program. We looked for what it can't get past.

- **A wrong group number** stops it as it starts, but only with etcd. With the embedded store that is not checked.
- **A value that it can't decode, after the list of groups,** stops it with either store, because it reads that list
  before it serves. That is the marker, `group/release`.
- **Neither stops a server that is already running:** one that was paused until it was forgotten, or that passed the
  check just before the marker was put. It could take over a database and ignore what is new about it. But it can't
  renew a lease or take an ownership record that it can't decode. So completing an upgrade rewrites all the server's records in a
  tagged format, and only then lets new features be used. That also gives each of them its version.

We would have liked to put the version after each value from the start, where old servers ignore it. But they change an
ownership record or a lease by encoding the value that they read and comparing bytes, so with a trailing byte they could never
take over from a new server. Only the member record, which they delete that way and otherwise overwrite, has one.

A new server that has not yet seen the marker could write an ownership record in the old format after the rewriting had passed it.
So each write in the old format is guarded by the marker's absence, in the same group.

The list of members decides only *when* to complete. If it is wrong, an old server is shut out early, and no promise is
broken. We chose to complete without a command, since a new cluster and a lone server should need none. The price is
that the way back closes by itself when the last old server stops. A crashed one is waited for, for the hour after
which the cluster forgets any server.

## Samples

Each sample is a value in JSON beside its bytes, and version 2's bytes were written by 918622f's code. Rust values would
have been checked by the compiler, but many stored types have private fields, and JSON is the same for both trees.

## What went wrong

The first version stopped working on the upgrade as soon as it knew that it was complete. In the simulation, 1 seed of
2,000 had a server mark one group complete and lose its write to the other. It then rested, and the other server of that
group waited for ever, since it leaves the work to the first of its server pool. A server now goes on until its own group's
marker says so. 3,000 seeds then passed.

## The second upgrade

Version 4 had to run beside both 2 and 3, and one flag no longer said enough: the features of 3 must stay on while its
servers are replaced. So the marker's pair of version and stage is now an order, and each feature names its release.

A cluster that goes straight from 2 to 4 still completes 3 first, and rewrites its records twice. We considered skipping
that. But then a server that starts and finds "shutting out for 4" could not tell whether 3 had ever been complete, and would
have to turn its features off for a moment. The second pass costs a few writes for each 256 databases.

Two things did not carry over from the first upgrade. A write in an old format was guarded by the marker's absence, and is
now guarded by the marker that the server last saw in that group. And the marker itself is left out of the rewriting, since
a server of version 3 can say "upgrade this server" only if it can read it.

The extension of version 3 turned out to lose writes when validated by rows. It can't be changed, but it already obeys an
owner that offers no rows, as under `validation pages`. So the offer now depends on the client's version.

The test of three releases failed once, with a writer that met an error other than a busy one. Its words were not kept, and
14 more runs did not show it again. Reading found a way for it to happen: a server that is stopped leaves the list of members
*before* it hands over its databases, so the others could shut it out while it still answered clients, whom it would then
tell of damage. The older test kills its last old server, and so never met this. So servers now wait 20 s after the last of an old release has left.

At first only a server that had *seen* the old release waited. We then slowed a server of version 3 as it stopped, and started
a new one at that moment. The old one logged "a record in the commit store is damaged" in six runs of six, and in two a writer got
that as an I/O error. Version 2 showed it in none of ten, since it turns clients away before it reads an ownership record. Now every server
waits, unless the cluster has no database or its store is embedded, and it starts again if it has not looked for 15 s.

A wait is no proof, but the old releases store nothing as they exit, and can't be changed. One that takes over 20 s to stop still
gives that error. Nothing is lost by it.
