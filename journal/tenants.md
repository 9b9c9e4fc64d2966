# Keeping one tenant from taking the others down

## The problem

An outside check of the first release found four attacks. Padded deltas put 5.5 GB into etcd. A commit of 79 bytes made
every server that opened its database run out of memory. A few requests for `pagefold hot` hung every server. And 4,200
idle connections with no token kept all clients out.

The fuzzer had missed them because it changes valid requests a little and looks for panics. These requests are valid.
What they share is that the server charged for one thing and spent another: it charged for a page and logged the delta,
or charged for a message and did work for every page of the file. So we went through each request, asked what its time,
memory and stored bytes grow with, and made each either bounded or charged to the tenant.

## Decisions

**Empty pages are runs.** The history had an index entry for each page that entered the file unwritten. A limit on size
alone would not have helped, since a sensible limit still allows 500 million small pages. Refusing such commits would not
have opened the databases that already have one in their log. Now more than 256 such pages start a segment of the memtable,
which keeps them as a set, and fold writes a "free" revision only where an older layer has the page. The stored format is
the same. We had the first release run the attack until it was killed at 3 GB; this one opened that database in 2.3 s and
19 MB, and collected and dropped it.

**A padded delta is encoded again, and not refused.** An honest delta can be slightly longer than its page, so there is no
sharp line at which to refuse. In 100 s the attack now leaves 3 MiB in etcd.

**A commit reserves its room in the log.** Back pressure looked at the log as a commit arrived. But 4,096 empty pages of
64 KB are a message of 50 KB and 256 MB in the memtable, and two can be under way at once. A sixteenth of the log is also kept
for databases with short memtables, so that a wrong estimate costs only the tenant that caused it.

**Time is shared by turns, not by a rate.** A limit on a tenant's processor time would slow an honest tenant on an idle
server, and on a crowded machine would count time that the scheduler took. Instead a tenant's connections on one thread
queue for one lock, and after 1 ms its holder yields. That costs nothing when nobody else is waiting. We did not build the
rate limit.

**Leases have their own thread and connection.** That alone would let a hung server keep its databases for ever, so the
renewing stops when the shared threads have run nothing for 5 s.

**Unauthenticated peers share nothing.** Any pool that new connections draw on can be emptied, and every client starts as an
unauthenticated peer. So each has a small budget of its own, and the newest pushes out the oldest of the busiest address.

**A database that can't be opened keeps its server.** We considered a mark in the commit store, which would also survive a
crash during the opening. It would be a new record that the previous release can't read, and an operator would have to
clear it. Instead the opening is bounded in memory and guarded against panics, and the verdict is kept in memory.

**The count of a token's databases is a key that changes with the name, in one write.** Counting and then creating would
let each server add one too many. Counting every time would read the whole scope for each creation.

## Attacking the result

Four processes with one tenant's token attacked a server with two worker threads for 10 s, while another tenant committed
every 5 ms. The machine was crowded with other work, so the times are rough. Each figure is from one run of a release build.

| attack | first release: neighbour's failed commits, server's peak memory | now |
| --- | --- | --- |
| commits of 4,096 empty pages of 64 KB | 505 of 1,441; 1,424 MB | none; 681 MB |
| thousands of `verify` requests | killed at 4 GB | none; 724 MB |
| creating and listing databases without pause | 2 of 33, each after 5 s; 1,366 MB | none; 68 MB |
| uploads that are never finished | none; 2,640 MB | none; 345 MB |
| pins under ever new handles | none; 490 MB | none; 104 MB |
| growing to 500 million pages and back | not possible in one step | none; 168 MB |

The neighbour's slowest commit in these runs took 50 to 238 ms. The first release's slowest took 5 s.

Our first fixes left these holes, which this and a second reading found:

- Cutting a set of pages took 25 ms of the log writer's time, and a neighbour's median commit 98 ms. The library's
  `remove_range` removes containers one at a time. An intersection does the same in linear time.
- We then made empty pages weigh more in the memtable, and forgot to reserve that weight. The neighbour lost 727 of 1,543
  commits. That is why short memtables are now counted apart, and don't depend on the estimate.
- Requests that waited for their turn at the catalog held 948 MB, being charged for less than their futures' size.
- Renumbering gives a page a new delta. One of 25 bytes can become 64 KB, so a short commit could exceed what etcd takes in
  one write, and fail the other databases' commits in it. Such a commit is now a conflict.

What remains is that a database's lock is held while its commit is judged. With the largest and densest commit that is
allowed, and other requests sent to block on that lock, a neighbour's slowest commit took 209 ms. Finding links and
checksums before taking the lock would shorten that.

## Rows

Validation by rows has the owner search and edit a tenant's trees, and keep its locks. We went through the four new requests
in the same way, and wrote a random scheduler that checks that every wait ends without anyone giving up.

**Work is counted in bytes, and not in pages.** The first limit was 65,536 page reads for a commit. But pages that the commit
had itself written were free, so one key of 400 KB followed by a thousand short ones was put together and compared a thousand
times. A limit on the length of keys would have sent honest long keys to pages, and would not have covered texts full of
trailing spaces or records of a million NULLs. So each piece of work on a tree says what it is about to cost
(`tree::WorkBudget`). The weights are estimates from the code, and not measurements. We did not use a clock, because the
sequencer has none, and because a commit must not lose for being on a crowded machine.

**A limit for each request is not enough.** Requests can be parked behind one lock and then released together. So an owner
judges and answers for 10 ms at a time. That does use a clock, but only to decide when to go on, and never what to answer.

**Changes can't come with staged pages.** A staged commit's record takes its freed pages from its batches. One with an empty
batch and a change that frees overflow pages would have left the log and the validator disagreeing about which pages are free.

**Two deadlocks needed no hostile client.** A writer behind a released allocation counted as waiting for nobody, which hid any
cycle through the holder before that released allocation. The random scheduler met that with its first seed. With seed 812 a
writer that had the database to itself waited for the rowid allocation of one who was waiting for it to finish.

**Predicate locks had gaps**, which we found by reading. A holder could ask for a lock and so wait, and a waiting writer never
lapses. A stream of predicate locks could keep out one who wanted to be alone. A holder with over 64 changes or a long key was
taken to have gone beyond its predicate lock, and could lose. So could one whose loose id another gave explicitly, one that was
open while `ids` was set, and one whose `zeroblob(?)` was suddenly too long to go as rows. Statements that call such functions
now take the whole database, as they did before there were predicate locks.

What is left: a request that needs pages from packs is judged again for each, up to 512 times. The memory of locks and
rowid allocations is [now charged to the tenant](bugs/owners-memory-is-uncharged.md).

## Why each new request brought a new attack

A check of the second release found three more. `blame` with a key of 4 MB kept a worker for minutes, with a read token.
Keys of 500 bytes that differ only at their ends made each request for a predicate lock take a large part of a second. And a
false complaint had quiet servers give up all their databases.

The first two had one cause. Counting was something that the author of a request had to remember: `Pages::spend` did
nothing unless overridden, any function was a source of pages, and the search behind `blame` and the comparison of ranges
had no work budget at all. We changed the default in two ways, since neither is enough alone.

**Work can't be done without a work budget.** Both traits for sources of pages require `spend`, and a function becomes one only
through `WorkBudget::on`. Clippy bans the plain comparisons of keys and ranges in the server and the sequencer. Running out has
a safe meaning in each place: `blame` answers in part, a lock (which is advice) is granted unchecked, and a predicate lock or a
commit is taken to overlap and waits. Deltas have no work budget, since applying one is linear in bytes that are already
charged.

We considered two other ways for ranges, and built neither. A limit in the admission queue on a request's bytes times the locks
that are held would refuse honest requests that the ranks tell apart for nothing. Keys encoded once, to be compared by `memcmp`,
would still leave half a million comparisons for a request, and add a second definition of the order.

**Time is measured for every request** (`server/src/throttle.rs`). A work budget bounds one request to some hundredths of a
second, and a tenant can send those back to back. It also misses whatever nobody thought of, such as decoding a message of
14 MB. Above we rejected a limit on a tenant's rate, for two reasons, and this one avoids both. It counts only requests of
over 2 ms, so no number of ordinary ones is slowed. And it counts the thread's processor time, so a crowded machine
throttles nobody. With a scoped token, 300 commits of 800 KB, one of 240 MB, `gc`, `export` and `verify` had 6 requests
counted. Prefetches and uploads are left out after they have been read, since honest ones are all long.

Our first version measured only where a request is read. That missed transactions that wait in the admission queue, and requests
that are parked behind a lock and then judged on the log's thread. It also forgot a tenant's account when its last connection
closed.

A neighbour committed in a loop for 15 to 20 s, while a client of version 4 attacked over 16 connections. These are single
runs of a development build, on a machine with three times as many busy threads as cores.

| attack | before: neighbour's commits, median, slowest | after |
| --- | --- | --- |
| predicate locks on long keys | 22; 821 ms; 2.0 s | 4,303; 2 ms; 0.16 s |
| messages of 14 MB, with two workers | 334; 39 ms; 0.24 s | 20,725; under 1 ms; 0.13 s |
| the dearest commits of rows, to 16 databases | 4,869; 1 ms; 0.08 s | 15,524; 1 ms; 0.06 s |

A first run of the last showed 32 ms after the change too. It had shared a disk with five other runs, and alone it did not
show again, so the last two rows have their data in memory.

**A tenant's chores take one thread at a time,** so even one that never gives way leaves the others to the neighbours, and
the leases are still renewed. That does not hold for a server with one worker, nor for finding and opening databases,
which must go side by side after a failover.

## A complaint moves only its own database

An owner that reaches the store but not its clients was asked to resign ([stalls.md](stalls.md)). All that the asking server
could confirm was that no request had reached the owner for 0.2 s, and one lease covers every tenant's databases.

| option | why not |
| --- | --- |
| believe only tokens for `*` | applications with scoped tokens would wait for ever for an owner that is cut off from them |
| the asking server probes the owner itself | the fault that this is for cuts off clients, and may leave servers connected |
| a lease for each database | renewals would grow with the number of databases |
| **ask the owner to release that one database** | chosen, and the only one built |

The request is a key in the store, and a bit in the lease's count tells the owner to look, so a quiet owner polls nothing.
On paper we first used one special count for that. But the same value could then come twice with a renewal in between, and
a watcher would take the lease to have stood still. The bit keeps the count.

An idle owner lets its lease lapse after 10 s, and then a complaint revoked it just the same. The watcher already connects
to the owner, to see whether it is refused. It now sends one byte, on which the owner renews. Any connection would have done,
but a supervisor makes one all the time, and an idle server should cost nothing.

The price: each database of an owner that really is cut off needs its own client's complaint. And releasing takes a shared
thread, where resigning took only the lease's, so a server on which both reactors and workers hang keeps its databases for the
5 s after which it stops renewing.

What is left: the threads that read packs are not shared out, large commits are prepared on threads of their own with no
throttle, and an admin's token can add to the log of actions without limit.
