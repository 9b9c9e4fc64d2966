# Taking reading, location and placement out of owning

**The problem.** Nearly everything in the server was a method of `Node` or of `Owner`, so a small file hid nothing: any method could reach any field.
Three pieces of planned work ran into that. Only an owner could read a page, which rules out reads from a standby and a feed of changes. Some sixty lines
worked out a database's group from its id, which rules out moving it to another cell. And the balancer decided and acted in the same functions, so it
could be tested only on running servers. We knew from a review of 23cab19, which counted the methods and followed a read and a commit through the code.

| | 23cab19 | after |
| --- | ---: | ---: |
| methods of `Node`; its fields | 146; 31 | 69; 27 |
| methods of `Owner`; its fields | 126; 17 | 86; 15 |
| methods of `History` | 126 | 107 |
| the longest function of the owner's decisions, in lines | 118 | 35 |
| modules of `server` in one cycle | 20 of 33 | 21 of 45 |

The counts are by regular expression, without tests. No stored byte and no message changed.

## Reading

`Versions` has a database's state, its published head and its pins, and all that reads pages and commits. A `Follower` replays the log into its own,
and the same value goes on under the `History` if it takes over. `Reader` serves snapshots and pages from a `Versions`. It asks an `Authority` for the three
things that only an owner knows: the epoch, whether the head is the newest, and which commit a time means.

- **A follower's state is replaced in place** when the manifest changes. The other way was a new `Versions` for each manifest. But the old and the new share their
  part of the page cache, so a reader of the old one would have stored pages there as live that no longer are. In place, the head can go back for a moment, and
  so a page that was built for a later version is not cached.
- **Only an owner can tell damage from collection.** That is now a parameter, `Keeper`. Without one, a missing pack is a reason to try again.
- **`History` does not dereference to `Versions`.** That would have spared some hundred call sites, and hidden which of them need no owner.
- **`Reader` returns answers, and sends none.** The first plan gave it the replies, and a way back to its owner in order to stop that. Without either, it is outside the cycle of modules.
- **A plain reader's `Begin` took the writers' lock** to note how far its process's cache is right. Dropping the note would have made the answers to waiting writers
  longer, so it has a lock of its own, which is taken only while writers wait.

No client reads from a follower yet. For that, its pins must reach the owner, it needs an `Authority`, and it must learn of commits sooner than by polling.

## Location

`Locator::group_of` still returns the id's first 16 bits, but it is the only code that may. `Cells`, `Archive`, `Groups` and recovery each hold one. Listings still go
group by group in the order of ids, and use `Locator::group_at` for their position. A move between cells will have to change those too.

## Placement

`placement::plan(servers, databases)` has the choice of an owner, of moves and of a standby. The policy is the old one. The difficulty was that the old code sampled
server pools lazily, and a failover must not wait for a pool that it does not need. Sampling all three candidates first would have been simpler and slower. So `plan`
returns `Unsampled(group)`, and its caller samples that and asks again with the same seed. One thing differs: a starved server plans a round's moves, eight at most, from
one sample, where it took a new one between moves.

The rest of `Node` went to parts that keep their own state and don't know of it: `OwnerTable`, `Heartbeat`, `Handovers`, `Standbys`, `Clocks`, `Catalog`, `Seeder`, `Borrowers`
and `Backups`. What is left routes, creates, drops and recovers databases, and those call each other.

## Stages

A timer rides on each reply, and each stage lasts until the next is entered, so the stages add up to the request's time. The library's histogram takes one lock for
each observation, and its counts can't be read in order to merge several. So `stages.rs` has atomic counts of its own, in 16 copies. A read costs four readings of the
clock and six atomic additions, and a commit nine and sixteen. With all of these changes, `pagefold bench hot --on server --mb 10 --processes 16`
used 654, 691 and 674 µs of the server's processor time for a commit. 23cab19, running at the same moments on a crowded machine, used 662, 698 and 666.

## What did not get smaller

The cycle of modules. The reader, tokens, tenants, throttles and the monitor have left it, but the new parts have joined it. It rests on
`groups → log → owner → ownership → groups`: a group starts a log writer, which calls owners, which hold leases, which are stored in a group. To cut it, the log
writer must take batches without knowing `Owner`, and leases must leave `ownership`.

## An independent check

It read these against 23cab19, and found no change that a client could see:

- **The decisions,** arm by arm, with their delivery, and the reclaiming of locks.
- **A reader's `Begin`.** The old lock ordered nothing for it: commits were already appended outside that lock. A commit's invalidations are added before its head is published,
  and that before it is acknowledged. The lease is still checked after the snapshot is chosen. A note of a cache's progress that comes too late is only older than the truth.
- **A follower's state.** Its only reader so far is its own step, which also replaces it. The part of the page cache is kept only if the two heads are the same commit.
- **Appointments.** A starved standby is now replaced from the one sample that found a better server, where it took two.

## Node again

`Node` had grown back to 170 methods, and the crate's modules were one list of 70. They are now in folders by subject, 23 at the top, and `provenance` has those on copied and lost stores.

Nine parts took 90 of the methods. Each is a few references to what it uses, made by `of(&node)`, so its type says what it can reach. `Caches`, `CellSpace`, `KeptTies`, `Contacts` and `Suspensions` can't reach the node at all.
`Copies`, `Source`, `RegionRequests` and `Recoveries` still can, since they look names up and open databases. Those are the next to take out: naming and routing call each other, and recovery calls both.

## The benchmarks

They are the program `pagefold-bench`, which `pagefold bench` runs, so the command no longer has a PostgreSQL driver or a plotter. The crate `terminal` has what the two share.
`demo` used the benchmark's driver and worker processes, and must work from the command alone. It now has sixty lines of plain SQL on threads.

## History again

`History` had 215 methods, and has 89. The rest are reached by subject, as in `history.times().version_at(…)`, through nine types such as `Times`, `Collector` and `Purger`.
**These hide less than the node's parts do.** Each wraps the whole history, since nearly all of them publish a manifest, and that needs the checkpoints, the times and the origins in turn.
So a call now shows when it leaves its subject, but nothing stops it. To go further, `publish` would have to become a part that the others are given.
