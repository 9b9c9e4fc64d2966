# The journal

Why things are as they are, what was tried instead, and what went wrong. An entry describes the code and the figures of its own day.
[The manual](../README.md#the-manual) has today's. [Where 0.2.0 stands](where-0.2.0-stands.md) has what is open, and each goal with its figure. The bugs have [an index of their own](bugs/README.md).

Add a new entry to its subject below. If it replaces an older decision, mark that one.

## Read these twelve first

1. [The engines under the two stores](engines.md). Why commits go to etcd and history to S3, and why Pagefold writes no consensus.
2. [Where a transaction commits, and how SQLite hears of a conflict](commit-point.md). How a VFS learns of a commit, and reports a conflict.
3. [Validation: strict snapshots, and new pages renumbered at commit](validation.md). Why writers of different pages don't conflict.
4. [Validating by rows](rows.md). Why writers of one page don't conflict either.
5. [Ids that SQLite assigns](ids.md). How SQLite is made to pick ids that don't collide.
6. [The exclusive lock, and reservations](exclusive-lock.md). What a program gets that can't retry.
7. [A commit happens exactly once](exactly-once.md). What happens when a commit's answer is lost.
8. [How history is laid out, and collected](layers.md). How every version is kept in little space.
9. [Failing over in under a second](failover.md). How a database gets a new owner.
10. [Replicas that come back](rejoin.md). Why a replica with an old disk does no harm.
11. [Relays: one database on many small machines](relays.md). How one database uses many machines.
12. [Ending the losses by rule: where it stands](losses-by-rule.md). Why each kind of loss gets one rule, and not one fix for each case.

## Validation

- [The baseline](baseline.md). **Superseded** by [validation.md](validation.md).
- [Validation: strict snapshots, and new pages renumbered at commit](validation.md)
- [Where a transaction commits, and how SQLite hears of a conflict](commit-point.md)
- [Validating by rows](rows.md)
- [Columns and merges](merges.md)
- [Checking what commits, instead of inferring it](commit-check.md)
- [Following the program that really runs](own-instructions.md)
- [How much of a real application is validated by rows](generality.md)
- [Saying why a connection is slow, and what would help](obstacles.md)
- [SQLite's file format, once](file-format.md)
- [Filling pages](filling-pages.md)
- [Large commits that left gigabytes of holes](holes.md)
- [A trusted core that a reader can find](trusted-core.md)
- [A `BEGIN IMMEDIATE` without a round trip](deferred-begin.md). **Superseded:** it was [undone](bugs/deferred-begin-opens-nothing.md).
- [What page 1 makes up is validated](whole-version-reads.md)

## Ids

- [Ids that SQLite assigns](ids.md)
- [Loose rowids in any table](loose-rowids.md)
- [Ordered ids](ordered-ids.md)
- [Lines of exact ids that do not collapse](lines-of-ids.md)
- [Exact ids in overload](ids-in-overload.md)
- [The line for a busy row](busy-rows.md)
- [Ids for each table](ids-for-each-table.md)

## Waiting for other writers

- [Scheduling: concurrency limits, lock escalation and plain BEGIN](scheduling.md). **Partly superseded** by [rows.md](rows.md): some of its mechanisms.
- [Handing a hot page on](hand-over.md). **Superseded** by [rows.md](rows.md).
- [Waiting without thrashing](lock-manager.md)
- [Locks that jam, and locks that are too wide](jams.md)
- [First attempts, and round trips that bring nothing](first-attempts.md)
- [Few busy errors with no setting](few-busy-errors.md)
- [Three heuristics, each tried without](heuristics-remeasured.md)
- [Transactions of any size](large-transactions.md)
- [An index that is built while its table is written](online-index.md)

## The lock

- [The exclusive lock, and reservations](exclusive-lock.md)
- [Keeping the lock through a failover](lock-recovery.md). **Partly superseded** by [holders.md](holders.md): the cases that it leaves open.
- [Only the loss of its lock fails a holder's commit](holders.md)
- [A wait that nobody finishes](abandoned-waits.md)
- [Ending a hold on the lock](ending-a-hold.md)
- [SQLite does its own `auto_vacuum`](real-auto-vacuum.md)
- [Names for holds](names-for-holds.md)

## Errors that reach the application

- [A commit happens exactly once](exactly-once.md)
- [Errors that SQLite or a driver does not pass on](failed-operations.md). **Partly superseded** by [failed-stays-failed.md](failed-stays-failed.md): what follows a rollback by SQLite.
- [A failed transaction stays failed](failed-stays-failed.md)
- [A connection is heard, or it is refused](two-modes.md)
- [Beside another file, take the lock and commit last](two-files.md). **Partly superseded** by [barred-files.md](barred-files.md): what follows a crash.
- [A local file whose commit is in doubt is barred to every SQLite](barred-files.md)
- [Telling damage from a conflict, and from an outage](damage.md)
- [Ending the losses by rule: where it stands](losses-by-rule.md)
- [A failure comes where the program hears it](failures-that-are-heard.md)

## Frameworks, packages and unchanged programs

- [Programs that nobody has changed](unchanged-programs.md)
- [Who says whether a listed file exists](listed-files.md). **Partly superseded** by [looks-before-run.md](looks-before-run.md): a look that comes before `run`.
- [Commands that guessed: a look before `run`, and a fork's tenant](looks-before-run.md)
- [No request is run again](no-request-is-run-again.md). **Partly superseded** by [functions-run-once.md](functions-run-once.md): repeating a function unasked.
- [A transaction's function runs once, unless it is declared repeatable](functions-run-once.md)
- [A package never mends a stale read](stale-reads-are-errors.md)
- [TypeORM: a query runner for each caller](typeorm-runner-for-each-caller.md)
- [The packages are also tested on the newest Python, Node and drivers](newest-drivers.md)
- [Packages that install anywhere, an image and a chart](packages-everywhere.md)
- [The gateway: many tokens in one process](gateway.md)
- [In Node, a transaction with no name takes the lock to write](unnamed-takes-the-lock.md)
- [A stream starts clean, and a failed one stays failed](gateway-streams.md)

## Speed

- [The floors of the main job, and designs that were turned down](roofline.md)
- [Where the busiest database's time goes](quayline-profile.md)
- [Making the busiest database faster](owner-lock.md)
- [What a transaction costs its client](client-path.md)
- [How fast a client grows](client-memory.md)
- [What the server side costs, and why the fleet stalls](server-cost.md)
- [Many writers on one database](commit-pipeline.md)
- [Link-time and profile-guided optimization](optimized-builds.md)
- [Background work in spare time](background-work.md)
- [The drivers, and the commands that copy or audit](drivers-and-commands.md)
- [What got worse with few busy errors, and the messages that nobody counted](notices-and-new-processes.md)

## Relays

- [Relays: one database on many small machines](relays.md)
- [Reading without owning](reading-without-owning.md)
- [A relay's end of the trunk](relays-end.md)
- [Folds and merges as jobs for a relay](relay-jobs.md)
- [The speed of the relayed path](relays-speed.md)
- [Placing relays, and leading clients to them](placing-relays.md)

## Reads and storage

- [The engines under the two stores](engines.md)
- [How history is laid out, and collected](layers.md). **Partly superseded** by [layers-by-range.md](layers-by-range.md): the layout of a large history.
- [Layers for a history that fits no cache](layers-by-range.md)
- [The layers, checked and made cheaper](layers-checked.md)
- [Caches](caches.md)
- [Prefetch](prefetch.md). **Partly superseded** by [scout.md](scout.md): its guess at lookups, and its figures.
- [Prefetching by running a statement ahead](scout.md)
- [A local file of the present](present.md)
- [Batches, and what else a large database shows](large-databases.md)
- [Keeping a snapshot pinned while it is in use](pins.md)
- [Slow and stalled requests to S3](slow-s3.md)
- [Digests that keep up](digests-in-time.md)

## Time

- [Time that can be trusted, from clocks that cannot](time.md). **Partly superseded** by [no-date-deletes.md](no-date-deletes.md): how collection counts time.
- [A doubtful time is refused](doubtful-times.md). **Partly superseded** by [two-clocks.md](two-clocks.md): the cases that it leaves open.
- [Two clocks date each commit](two-clocks.md)
- [No date ever deletes](no-date-deletes.md)
- [Order comes from counts](name-counts.md)
- [A count for each database](a-count-for-each-database.md)

## Ownership, failover and overload

- [Who owns a database](ownership.md). **Partly superseded** by [failover.md](failover.md): its times.
- [What a fault costs](stalls.md). **Superseded** by [failover.md](failover.md).
- [Failing over in under a second](failover.md)
- [A lost machine, for every database in use](lost-machines.md)
- [Where a failover's time goes on small machines](failover-under-load.md)
- [Why a lost leader's databases waited for Ceph](cold-after-election.md)
- [A part that is slow without being dead](slow-parts.md)
- [Servers that hang](hung-servers.md)
- [Waiting costs nothing, and an outage stays where it is](waiting.md)
- [Overload](overload.md)
- [One database's backlog, and the backlog after a failover](backlogs.md)
- [Placing databases by capacity](placement.md)
- [Letting a busy database settle, and leaving busy hosts](settling.md)
- [Faults that do not yet stay where they are](faults-left-open.md)
- [Knowing whom a client talks to](identity.md)

## etcd, Ceph and their disks

- [Replicas that come back](rejoin.md)
- [Damaged disks](damaged-disks.md)
- [When a node's folder may be erased](erasure.md)
- [A replaced etcd store is kept](kept-stores.md)
- [Six doubts about the stores, and what came of them](guard-suspicions.md)
- [A leader that can't reach one of its voters](leaders.md)
- [A full etcd, and one with low limits](full-etcd.md)
- [Retiring a machine](retiring.md)
- [Other releases of etcd and Ceph, names and certificates](other-releases.md)
- [Merging calls to etcd in a funnel](funnels.md)
- [A slow store gets less work](a-slow-store-gets-less.md)

## Many machines

- [A thousand servers](many-servers.md)
- [Racks, cells and broken links](cells.md)
- [What a transaction costs in the fleet](fleet-cost.md)
- [The fleet on separate machines](fleet.md)
- [Runs on separate machines](fleet-runs.md). **Superseded,** as a measure of today's design, by [thousand-machines.md](thousand-machines.md).
- [The fleet on 60 and on 500 machines](thousand-machines.md)
- [Where the time goes on the whole fleet](where-the-time-goes.md)
- [Rehearsals for the whole fleet](rehearsals.md)
- [A quick log and a quick machine for the busiest database](quick-log.md)
- [The large run](the-large-run.md)
- [The busiest cell on real machines](the-cell.md)
- [Handing out exact ids out of turn](spacing-of-ids.md). **Superseded** by [passing-sooner.md](passing-sooner.md).
- [Passing stragglers sooner](passing-sooner.md)
- [Shortening the log's write](the-logs-write.md)
- [Trips, packets and bytes](packets.md)
- [Keeping slow relays out of a busy database's way](slow-relays.md)
- [Fast processors, and fewer moves](fast-processors.md)
- [A relay is only a cache](a-relay-is-only-a-cache.md)
- [Telling readers from writers after a plain BEGIN](readers-and-writers.md)
- [The second large run](the-second-large-run.md)
- [Lookups in a slow group](lookups-in-a-slow-group.md)

## Backups, recovery and regions

- [Recovery from the pack store, and backups](recovery.md)
- [A backup that its source can't destroy](backup-only-adds.md)
- [The log says what to fold](log-scan.md)
- [No name is created, and no pack store taken, on a guess](cold-starts.md)
- [A copy of a cluster finds its original](copies-of-a-cluster.md)
- [A recovery calls the old cluster](calling-the-old-cluster.md). **Partly superseded** by [two-histories.md](two-histories.md): the operator's word.
- [A second region](second-region.md)
- [A promotion or a recovery that may leave two histories needs a word of its own](two-histories.md)
- [A promotion rests on a numbered term](terms.md)

## Security, tenants and auditing

- [Tokens, TLS and hostile clients](security.md)
- [Keeping one tenant from taking the others down](tenants.md)
- [Who may read a fork's past](fork-past.md)
- [Migrating, creating and measuring many tenants](many-tenants.md)
- [A purge succeeds only on what it knows](purges-that-know.md)
- [Rows from page versions: `diff` and `blame`](diff-and-blame.md)
- [The change feed](change-feed.md)
- [Digests, authors and the cluster's log](proof.md)
- [Auditing against writers and admins](trust.md)
- [The console](console.md)
- [The console's wrong answers](console-answers.md)
- [Tools don't guess](tools-do-not-guess.md)
- [A command's success is true](true-success.md)
- [Every change expires, and names its database](changes-expire.md)
- [A database's settings are one value](settings-are-one-value.md)
- [What a purge can't find must not last](working-copies.md)
- [A step's foreign keys are never guessed](foreign-keys-of-steps.md)

## The server's structure

- [Taking reading, location and placement out of owning](server-parts.md)
- [Classifying a request once](classifying-requests.md)
- [One way in to the sequencer](one-way-in.md)

## Releases and the manual

- [Upgrading without stopping](upgrades.md)
- [Working with one earlier release only](one-release-back.md). **Superseded** by [serving-only-the-last-release.md](serving-only-the-last-release.md).
- [Serving only the last release](serving-only-the-last-release.md)
- [What changed between 0f4ad6b and 23cab19](changes-in-23cab19.md)
- [What was kept of the work after 5645dc8](unlanded-work.md)
- [A manual of today's product](manual.md)

## Benchmarks

- [How the benchmark is built](benchmark.md)
- [Benchmark runs, release by release](benchmark-runs.md)
- [Comparing with PostgreSQL](postgres.md)
- [The standard workloads, and a round trip that holds under load](standard-workloads.md)
- [Generated workloads](generated-workloads.md)

## Testing, and what it found

- [The serial replay](serial-replay.md)
- [The replay of rows](replay-of-rows.md)
- [Simulating the servers](simulation.md)
- [The fault check: what it is built on, and what it found](fault-check.md)
- [Checking the promises](promise-check.md)
- [The last checks of the promises](last-checks.md)
- [Where 0.2.0 stands](where-0.2.0-stands.md)
- [Running the tests side by side](test-suite.md)
- [What independent checks found](audit.md)
- [Checking the new features under faults](checking-features.md)
- [Fixing the bugs of 5645dc8: what was checked](correctness-round.md)
- [The old reproductions and other people's programs, on 0.2.0](reproductions-on-0.2.0.md)
- [Old data, the packages and the manual, tried as a user would](old-data-and-packages.md)
- [Relays, the commit's way and large databases: what the whole suite and the trials found](after-the-redesigns.md)
- [Large databases and the gateway, tried in pairs](trials-in-pairs.md)
- [Relays, tried in pairs with the other parts](relays-in-pairs.md)
- [Fixing the losses of 0.2.0: what was checked](losses-of-0.2.0.md)
