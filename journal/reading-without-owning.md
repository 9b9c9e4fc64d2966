# Reading without owning

## The problem

Relays are to serve a busy database's pages, so that its owner only orders commits. `Reader` already needed no owner, but every
path to it did. A session admitted a request by an `Owner`, priced it by one, and had one send the answer.

## The design

`Served` has what a read needs: the listing, the origins, the reader and the counters. An owner has one, and so may a server
that owns nothing. It has two jobs.

- `Served::read` answers a read.
- `Served::complete` turns a `Decision`, which has no pages, into an answer. Two things show only in the pages: that a writer's reads
  are stale, and which further leaves it could use. They go back through `Decider`, which a relay can implement by messages.

Three things that a read asked of the owner moved into `Authority`: the bar on snapshots while an expired commit is unsettled,
whether a recovery has taken over, and the news of being deposed.

| option | why not |
| --- | --- |
| One table of `Served` for all databases, with the owner looked up besides | Each step of an owned database would look in two tables. |
| A trait object in place of `Handler`'s two variants | Overload and admission ask whether the caller has a reservation, which only an owner knows. Each question would be a method that a reader answers with no. |
| One future for all decisions | Each answer would allocate room for the largest. |

No alternative was built, and nothing was timed. A read clones as many `Arc`s as before, and a writer's answer one more.

## What a relay still needs

- `Locked` and `PredicateLocked` are completed by the owner. The first names the lock and checks its holder between reads of pages.
- `Compare` needs the owner's history. A server with no owner refuses it, so only a client that has seen nothing gets through.
- Nothing but a test fills `UnownedTable`, and a session does not cache what it finds there.

## Tried independently

The change was read against the code before it, for the bar on snapshots while a commit is unsettled, the lease's check and the comparison of histories. Nothing was found.
The runs in [one-way-in.md](one-way-in.md#tried-independently) included it.
