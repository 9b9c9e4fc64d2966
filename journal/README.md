# The journal

Why things are as they are, what was tried instead, and what went wrong.

## Decisions

- [What independent checks found](audit.md)
- [A backup that its source can't destroy](backup-only-adds.md)
- [The baseline](baseline.md)
- [Benchmark runs, release by release](benchmark-runs.md)
- [How the benchmark is built](benchmark.md)
- [Caches](caches.md)
- [A recovery calls the old cluster](calling-the-old-cluster.md)
- [Racks, cells and broken links](cells.md)
- [The change feed](change-feed.md)
- [What changed between 0f4ad6b and 23cab19](changes-in-23cab19.md)
- [Classifying a request once](classifying-requests.md)
- [What a transaction costs its client](client-path.md)
- [The drivers, and the commands that copy or audit](drivers-and-commands.md)
- [A `BEGIN IMMEDIATE` without a round trip](deferred-begin.md)
- [How fast a client grows](client-memory.md)
- [Link-time and profile-guided optimization](optimized-builds.md)
- [No name is created, and no pack store taken, on a guess](cold-starts.md)
- [Checking what commits, instead of inferring it](commit-check.md)
- [Where a transaction commits, and how SQLite hears of a conflict](commit-point.md)
- [The console](console.md)
- [A copy of a cluster finds its original](copies-of-a-cluster.md)
- [Telling damage from a conflict, and from an outage](damage.md)
- [Damaged disks](damaged-disks.md)
- [Rows from page versions: `diff` and `blame`](diff-and-blame.md)
- [A doubtful time is refused](doubtful-times.md)
- [The engines under the two stores](engines.md)
- [When a node's folder may be erased](erasure.md)
- [A commit happens exactly once](exactly-once.md)
- [The exclusive lock, and reservations](exclusive-lock.md)
- [Errors that SQLite or a driver does not pass on](failed-operations.md)
- [Failing over in under a second](failover.md)
- [The fault check: what it is built on, and what it found](fault-check.md)
- [SQLite's file format, once](file-format.md)
- [First attempts, and round trips that bring nothing](first-attempts.md)
- [What a transaction costs in the fleet](fleet-cost.md)
- [Runs on separate machines](fleet-runs.md)
- [The fleet on 60 and on 500 machines](thousand-machines.md)
- [Where the time goes on the whole fleet](where-the-time-goes.md)
- [Relays, the commit's way and large databases: what the whole suite and the trials found](after-the-redesigns.md)
- [The fleet on separate machines](fleet.md)
- [Who may read a fork's past](fork-past.md)
- [A full etcd, and one with low limits](full-etcd.md)
- [How much of a real application is validated by rows](generality.md)
- [Generated workloads](generated-workloads.md)
- [Six doubts about the stores, and what came of them](guard-suspicions.md)
- [Handing a hot page on](hand-over.md)
- [Three heuristics, each tried without](heuristics-remeasured.md)
- [Only the loss of its lock fails a holder's commit](holders.md)
- [Large commits that left gigabytes of holes](holes.md)
- [Servers that hang](hung-servers.md)
- [Knowing whom a client talks to](identity.md)
- [Ids that SQLite assigns](ids.md)
- [Ids for each table](ids-for-each-table.md)
- [Few busy errors with no setting](few-busy-errors.md)
- [Locks that jam, and locks that are too wide](jams.md)
- [A replaced etcd store is kept](kept-stores.md)
- [Transactions of any size](large-transactions.md)
- [Layers for a history that fits no cache](layers-by-range.md)
- [The layers, checked and made cheaper](layers-checked.md)
- [How history is laid out, and collected](layers.md)
- [A leader that can't reach one of its voters](leaders.md)
- [Lines of exact ids that do not collapse](lines-of-ids.md)
- [Who says whether a listed file exists](listed-files.md)
- [Waiting without thrashing](lock-manager.md)
- [Keeping the lock through a failover](lock-recovery.md)
- [The log says what to fold](log-scan.md)
- [Loose rowids in any table](loose-rowids.md)
- [A lost machine, for every database in use](lost-machines.md)
- [Where a failover's time goes on small machines](failover-under-load.md)
- [A manual of today's product](manual.md)
- [A thousand servers](many-servers.md)
- [Migrating, creating and measuring many tenants](many-tenants.md)
- [Columns and merges](merges.md)
- [Order comes from counts](name-counts.md)
- [No request is run again](no-request-is-run-again.md)
- [Saying why a connection is slow, and what would help](obstacles.md)
- [Working with one earlier release only](one-release-back.md)
- [An index that is built while its table is written](online-index.md)
- [Ordered ids](ordered-ids.md)
- [Other releases of etcd and Ceph, names and certificates](other-releases.md)
- [Overload](overload.md)
- [Following the program that really runs](own-instructions.md)
- [Making the busiest database faster](owner-lock.md)
- [Who owns a database](ownership.md)
- [Keeping a snapshot pinned while it is in use](pins.md)
- [Placing databases by capacity](placement.md)
- [Comparing with PostgreSQL](postgres.md)
- [Prefetch](prefetch.md)
- [Prefetching by running a statement ahead](scout.md)
- [A local file of the present](present.md)
- [Filling pages](filling-pages.md)
- [Batches, and what else a large database shows](large-databases.md)
- [Checking the promises](promise-check.md)
- [Digests, authors and the cluster's log](proof.md)
- [Where the busiest database's time goes](quayline-profile.md)
- [SQLite does its own `auto_vacuum`](real-auto-vacuum.md)
- [Recovery from the pack store, and backups](recovery.md)
- [A second region](second-region.md)
- [Replicas that come back](rejoin.md)
- [The replay of rows](replay-of-rows.md)
- [Retiring a machine](retiring.md)
- [Validating by rows](rows.md)
- [Scheduling: concurrency limits, lock escalation and plain BEGIN](scheduling.md)
- [Tokens, TLS and hostile clients](security.md)
- [The serial replay](serial-replay.md)
- [The floors of the main job, and designs that were turned down](roofline.md)
- [What the server side costs, and why the fleet stalls](server-cost.md)
- [Taking reading, location and placement out of owning](server-parts.md)
- [Simulating the servers](simulation.md)
- [Slow and stalled requests to S3](slow-s3.md)
- [What a fault costs](stalls.md)
- [The standard workloads, and a round trip that holds under load](standard-workloads.md)
- [Keeping one tenant from taking the others down](tenants.md)
- [Running the tests side by side](test-suite.md)
- [Time that can be trusted, from clocks that cannot](time.md)
- [Tools don't guess](tools-do-not-guess.md)
- [A command's success is true](true-success.md)
- [Auditing against writers and admins](trust.md)
- [A trusted core that a reader can find](trusted-core.md)
- [Beside another file, take the lock and commit last](two-files.md)
- [A connection is heard, or it is refused](two-modes.md)
- [Programs that nobody has changed](unchanged-programs.md)
- [Upgrading without stopping](upgrades.md)
- [Validation: strict snapshots, and new pages renumbered at commit](validation.md)
- [Waiting costs nothing, and an outage stays where it is](waiting.md)
- [Checking the new features under faults](checking-features.md)
- [Why a lost leader's databases waited for Ceph](cold-after-election.md)
- [Old data, the packages and the manual, tried as a user would](old-data-and-packages.md)
- [What was kept of the work after 5645dc8](unlanded-work.md)
- [Fixing the bugs of 5645dc8: what was checked](correctness-round.md)
- [Faults that do not yet stay where they are](faults-left-open.md)
- [A transaction's function runs once, unless it is declared repeatable](functions-run-once.md)
- [A wait that nobody finishes](abandoned-waits.md)
- [A local file whose commit is in doubt is barred to every SQLite](barred-files.md)
- [The console's wrong answers](console-answers.md)
- [A failed transaction stays failed](failed-stays-failed.md)
- [Commands that guessed: a look before `run`, and a fork's tenant](looks-before-run.md)
- [The packages are also tested on the newest Python, Node and drivers](newest-drivers.md)
- [No date ever deletes](no-date-deletes.md)
- [One way in to the sequencer](one-way-in.md)
- [Many writers on one database](commit-pipeline.md)
- [Relays: one database on many small machines](relays.md)
- [A relay's end of the trunk](relays-end.md)
- [Folds and merges as jobs for a relay](relay-jobs.md)
- [Placing relays, and leading clients to them](placing-relays.md)
- [A purge succeeds only on what it knows](purges-that-know.md)
- [Reading without owning](reading-without-owning.md)
- [Serving only the last release](serving-only-the-last-release.md)
- [A part that is slow without being dead](slow-parts.md)
- [Background work in spare time](background-work.md)
- [Ending a hold on the lock](ending-a-hold.md)
- [A package never mends a stale read](stale-reads-are-errors.md)
- [Two clocks date each commit](two-clocks.md)
- [A promotion or a recovery that may leave two histories needs a word of its own](two-histories.md)
- [TypeORM: a query runner for each caller](typeorm-runner-for-each-caller.md)
- [Ending the losses by rule: where it stands](losses-by-rule.md)

## Bugs

Each says how the bug showed, its cause, its fix, its test and what the fix cost. A name such as `client/attach_leaks_token` is that of the reproduction with which it was
reported. Those of the bugs that are [still open](../docs/known-issues.md) are in `tests/known-bugs`.
An entry is marked "open" if nothing of it has been fixed, and "partly open" if a known issue is left of it.
It is marked "since closed" if a later change of design, among the decisions above, has ended or replaced what the entry calls open.

- [Adding a cell hid packs that had been recovered in place](bugs/added-cell-hides-recovered-packs.md)
- [A group that was added to a source had no record of its follower](bugs/added-group-misses-the-ties.md)
- [An admin can grow the log of actions without limit (open)](bugs/admin-grows-action-log.md)
- [An adopted checkpoint could claim a held database's next layer](bugs/admin-token-destroys-held-history.md)
- [A forged checkpoint made a backup delete what it had](bugs/admin-token-empties-backup.md)
- [A name was created twice behind a proxy that etcd advertised](bugs/advertised-proxy-hides-restart-of-etcd.md)
- [Any page with status 200 was an empty listing](bugs/any-page-is-an-empty-listing.md)
- [Django's `atomic()` succeeded with nothing saved](bugs/atomic-hides-failed-undo.md)
- [One ATTACH sent the token to any host](bugs/attach-leaks-token.md)
- [A reader of an attached database was busy for having set a `journal_mode`](bugs/attached-reader-is-busy.md)
- [A new table beside an attached database leaves free pages (partly open)](bugs/attached-schema-change-leaves-free-pages.md)
- [A database that was attached to `:memory:` ignored its busy timeout](bugs/attached-to-memory-ignores-busy-timeout.md)
- [A lost commit with nothing to save was interrupted in an attached database](bugs/attached-unchanged-write-is-interrupted.md)
- [Ignoring `auto_vacuum` emptied a cache, and made a loop endless (since closed)](bugs/auto-vacuum-is-not-harmless.md)
- [A backup that went on after a promotion gave back the old region's state](bugs/backup-after-promotion-gives-old-state.md)
- [A backup lacked a database that was renamed during the run](bugs/backup-misses-renamed-database.md)
- [A backup through a server that had not heard of a cell left that cell out](bugs/backup-omits-added-cell.md)
- [A backup passed over the log of a database that was dropped unopened](bugs/backup-omits-log-of-dropped.md)
- [A backup succeeded with nothing just after a loss of the commit store](bugs/backup-passes-over-lost-databases.md)
- [A bare mount point passed for an empty store](bugs/bare-mount-point-passes-for-empty-store.md)
- [A server whose pack mount was missing folded into the bare mount point](bugs/bare-mount-swallows-commits.md)
- [`blame` named an unrelated commit as a delete](bugs/blame-invents-delete-before-new-key.md)
- [`blame` named an innocent commit across a lost interval](bugs/blame-names-wrong-author-after-gap.md)
- [What a deterministic function read through a blob was not validated (since closed)](bugs/blob-in-function-not-validated.md)
- [A framework's block went on after an error had rolled it back](bugs/block-goes-on-after-rollback.md)
- [After a power loss, one broken link kept a group down for minutes](bugs/broken-link-stalls-restart.md)
- [SQLAlchemy's older objects were refused in the wrong places](bugs/bulk-save-overwrites-winner.md)
- [A bundled TypeORM nested transactions that overlapped](bugs/bundled-typeorm-is-not-guarded.md)
- [A statement that was busy halfway left a trace, and COMMIT succeeded](bugs/busy-alter-corrupts-index.md)
- [A busy statement that was not reset spoiled what came after it](bugs/busy-commit-keeps-snapshot.md)
- [A busy `COMMIT` rolled back after a failed flush of FTS5](bugs/busy-commit-rolls-back-after-failed-flush.md)
- [`transaction(fn)` was busy after it had committed](bugs/busy-hook-hides-commit.md)
- [Writers of a busy row waited out their timeouts, while all others took a moment](bugs/busy-row-starves-behind-ids.md)
- [A fork's token learnt which pages hidden versions had changed](bugs/cache-claim-shows-hidden-changes.md)
- [`recover` took anybody's answer for the old cluster's](bugs/call-takes-any-answer.md)
- [The caller's clock decided what `-5m` and `+90d` meant](bugs/callers-clock-decides-now.md)
- [`case_sensitive_like` kept statements from being run again](bugs/case-sensitive-like-stops-reruns.md)
- [A machine's new address or rack was not taken up](bugs/changed-address-or-rack.md)
- [`recover` missed the checkpoints that were left in the first cell](bugs/checkpoints-left-in-first-cell.md)
- [A forked child kept a dead holder's lock for 3 s](bugs/child-keeps-dead-holders-lock.md)
- [A child with its parent's process id took a sibling's commit for its own](bugs/child-with-parents-pid-takes-commit.md)
- [The fork in which rows are cleared was in another scope](bugs/clearing-fork-is-in-another-scope.md)
- [A clock that was ahead for a moment dated all later commits (partly open)](bugs/clock-glitch-misdates-idle-databases.md)
- [The extension closed one of a daemon's files](bugs/closed-descriptors-are-reused.md)
- [`diff` exited with 0 once nobody read it](bugs/closed-output-hides-failed-diff.md)
- [A closed output made a failure exit 0](bugs/closed-output-hides-failure.md)
- [After a cold copy of the first group and `recover`, `list` showed other groups' dropped databases](bugs/cold-catalog-lists-dropped.md)
- [After a cold copy was put back, a parent deleted a later fork's packs](bugs/cold-copy-destroys-fork.md)
- [After a cold copy was put back, an undropped database was destroyed, or opened empty](bugs/cold-copy-forgets-undrop.md)
- [After a cold copy was put back, names were wrong before and after `recover` (since closed)](bugs/cold-copy-has-wrong-names.md)
- [A cold copy from before a pack store was replaced refuses the new store (since closed)](bugs/cold-copy-misses-new-mark.md)
- [A cold copy from before the marks refused its own pack store](bugs/cold-copy-refuses-own-store.md)
- [After a move or a restart, a large transaction that is alone can be busy](bugs/cold-owner-refuses-transaction.md)
- [A commit was refused after another file had committed](bugs/commit-check-comes-too-late.md)
- [A request was repeated after a thread or a queue had committed for it (since closed)](bugs/commit-for-a-request-is-repeated.md)
- [A commit gave up after 8 seconds of an outage, whatever its timeout](bugs/commit-gives-up-early-in-outage.md)
- [A large commit ignored its busy timeout](bugs/commit-ignores-busy-timeout.md)
- [A commit with an unknown outcome was saved after the application had looked for it](bugs/commit-lands-after-look.md)
- [Sound packs read as damaged behind a gateway that compresses](bugs/compressing-gateway-reads-as-damaged.md)
- [A lone conditional insert that added no row was busy at once](bugs/conditional-insert-is-busy.md)
- [A conflict or a lost lock gave an error that no application retries](bugs/conflict-is-called-interrupted.md)
- [The console confused some unusual values](bugs/console-confuses-unusual-values.md)
- [Invalid text could start a new cell in the console's CSV](bugs/console-csv-splits-invalid-text.md)
- [The console showed and saved misleading answers](bugs/console-misleads.md)
- [The console showed a part of a row's history as all, and another database for a link](bugs/console-shows-part-or-stranger.md)
- [A template that was copied to a new listed file was ignored](bugs/copied-template-is-ignored.md)
- [A copied tombstone erased the follower's copy](bugs/copied-tombstone-erases-followers-copy.md)
- [A copy of etcd behind a proxy passed for its original](bugs/copy-behind-proxy-deletes-packs.md)
- [A copy in its original's very place deleted packs](bugs/copy-in-originals-place-deletes-packs.md)
- [A fork or a copy kept deleted rows' integer keys](bugs/copy-keeps-deleted-integer-keys.md)
- [Two more kinds of copy deleted their original's packs](bugs/copy-of-old-lone-server-deletes-packs.md)
- [A corrected clock cost `at=` for a whole boot](bugs/corrected-clock-costs-whole-boot.md)
- [A crafted file made `diff` and `blame` take quadratic time](bugs/crafted-file-stalls-diff-and-blame.md)
- [A database of two pages took the console's memory](bugs/crafted-schema-kills-console.md)
- [A crash forgot that commits were dated by a clock that is behind](bugs/crash-forgets-backdated-commits.md)
- [A transaction that also wrote a local file was saved in Pagefold alone](bugs/crash-in-commit-saves-one-file.md)
- [A server's first creation failed while the pack store was down](bugs/creation-fails-in-pack-outage.md)
- [A commit to large pages with millions of rows was refused under the lock, and lost returned rows](bugs/crowded-pages-refuse-holder.md)
- [Beside an open cursor, a connection kept pages that its commit's version does not have](bugs/cursor-keeps-unproved-pages.md)
- [A power cut during the first start left something that never started](bugs/cut-in-first-start.md)
- [A source that was cut off went on after a promotion](bugs/cut-off-source-acknowledges-after-promotion.md)
- [Damage that an open met looked like a missing database](bugs/damage-is-cantopen.md)
- [One damaged pack in a backup kept a held database's later commits out (partly open)](bugs/damaged-backup-of-held-refused.md)
- [A damaged page in one etcd member's store was copied to a second, and both crashed (partly open)](bugs/damaged-page-spreads.md)
- [A date that was behind from a boot showed later commits](bugs/date-behind-from-boot.md)
- [`dbshell` worked in memory when it could not open the database](bugs/dbshell-runs-in-memory.md)
- [With `SQLITE_DEBUG`, repeating a lost `COMMIT` behind a database in memory aborted the process](bugs/debug-build-aborts-at-repeated-commit.md)
- [With `SQLITE_DEBUG`, a conflict in a commit of two files was an I/O error (partly open)](bugs/debug-build-calls-conflict-io-error.md)
- [With `DEBUG`, Django turned a conflict into "interrupted"](bugs/debug-log-hides-busy-error.md)
- [Under `@login_required`, a `@concurrent` view had its user from before the transaction](bugs/decorated-view-has-stale-user.md)
- [The default ids hid rows from a reader that polls by rowid](bugs/default-ids-hide-rows-from-poller.md)
- [A deferred `BEGIN IMMEDIATE` hid an outage, and let a backup in](bugs/deferred-begin-opens-nothing.md)
- [A table's definition, or a row of nulls, took gigabytes to read](bugs/definition-swells-console.md)
- [A sequence that was deleted by hand was merged as no serial run would have it](bugs/deleted-sequence-is-merged.md)
- [A pragma read a detached file, and its name could not be used again](bugs/detached-file-stays-in-the-way.md)
- [`diff` showed a default that no query gave](bugs/diff-invents-default-value.md)
- [`diff` said that nothing differed, and `blame` that a row had never existed](bugs/diff-misses-changes.md)
- [`diff --sql` stored extreme reals one bit off](bugs/diff-sql-changes-reals.md)
- [`diff` has to guess whether a column was renamed (since closed)](bugs/diff-wrong-around-added-columns.md)
- [A disk of another etcd group counted as the member's own](bugs/disks-of-another-group-counted.md)
- [A management command was left half done](bugs/django-command-is-left-half-done.md)
- [Django stayed read-only after `reading()`](bugs/django-stays-read-only.md)
- [A Django `TestCase` with a mirror waited for its own lock](bugs/django-test-waits-for-its-mirror.md)
- [Three gaps in the Django backend](bugs/django-with-autocommit-off.md)
- [After one doubt, a process could read no earlier version until it restarted](bugs/doubt-bars-old-versions.md)
- [A drop ended the feed on a follower](bugs/drop-ends-feed-on-follower.md)
- [`drop --forever` said "Dropped for good" and deleted nothing](bugs/drop-forever-deletes-nothing.md)
- [A drop that got the date of an earlier one was undone by the next open](bugs/drop-with-same-date-is-undone.md)
- [A dropped database came back live from a backup](bugs/dropped-comes-back-live.md)
- [A dropped database's copy lacked its last window and settings](bugs/dropped-copy-lacks-last-settings.md)
- [A power cut brought deleted packs back for good](bugs/dropped-fork-leaves-packs-for-ever.md)
- [A dry run called a new database damaged](bugs/dry-run-calls-new-database-damaged.md)
- [A dry run that disagrees with SQLite could hide a conflict](bugs/dry-run-is-trusted-within-a-page.md)
- [`run` gives each machine every tenant's file (since closed)](bugs/each-machine-gets-every-tenant.md)
- [The embedded store hid a failing disk, and queued without bound for a stalled one](bugs/embedded-store-hides-failed-syncs.md)
- [Huge empty files took a megabyte of memory each](bugs/empty-files-exhaust-server-memory.md)
- [A group without packs marked a bare mount point](bugs/empty-group-marks-bare-mount.md)
- [A source with no database could not be recovered](bugs/empty-source-is-not-recovered.md)
- [The empty transaction in place of a lost one ended too early, or never](bugs/empty-transaction-ends-at-wrong-time.md)
- [More ways in which work was confirmed after its transaction was lost](bugs/empty-transaction-is-missed-or-outstays.md)
- [A backup's encryption settings stopped the supervisors' Ceph](bugs/encryption-variable-stops-own-ceph.md)
- [The end of `follow` in a stall stops the source](bugs/end-of-follow-in-stall-stops-source.md)
- [Commits that were under way as a token ended reported an unknown outcome (partly open)](bugs/ended-grant-leaves-outcome-unknown.md)
- [A transaction that had ended could be given the lock after a move](bugs/ended-transaction-gets-lock.md)
- [A tenant's endless trigger stalled `pagefold sql`](bugs/endless-trigger-stalls-sql.md)
- [`follow` copied an erased database back](bugs/erased-database-returns-to-follower.md)
- [An erased twin came back live](bugs/erased-twin-comes-back-live.md)
- [An erasure missed a lost database that a recovery had only fenced](bugs/erasure-misses-fenced-copy.md)
- [etcd's log was bounded by entries and not by bytes](bugs/etcd-log-fills-its-disk.md)
- [`recover` leaves no tombstone for a drop whose time is up (since closed)](bugs/expired-drop-gets-no-tombstone.md)
- [`export` followed another's link, and lost an access control list](bugs/export-borrows-rights.md)
- [An export opened a private file to everyone](bugs/export-opens-private-file.md)
- [`export` replaced a file that was made meanwhile, and left its own behind](bugs/export-replaces-new-file.md)
- [A write that the disk had failed was acknowledged](bugs/failed-fsync-is-acknowledged.md)
- [A recovery that had failed blocked every planned promotion](bugs/failed-recovery-blocks-promotion.md)
- [`recover --release` printed no report if the release failed](bugs/failed-release-hides-report.md)
- [A returned row of just over 16 MiB was lost if `TMPDIR` was unusable (since closed)](bugs/failed-spill-loses-returned-row.md)
- [A failed transaction in Node outlasted its request (since closed)](bugs/failed-transaction-outlasts-request.md)
- [A failover lost a row that `RETURNING` had given](bugs/failover-loses-returned-row.md)
- [A sound schema was called corrupt, or changed](bugs/false-corrupt-schema.md)
- [A crash, a long wait and two false errors in the extension](bugs/false-errors-beside-sqlites-features.md)
- [False refusals of `migrate` and `import`](bugs/false-refusals-of-migrate-and-import.md)
- [Recovered databases in two groups shared packs](bugs/family-split-across-groups-loses-packs.md)
- [A recovery on a new machine whose date was ahead collected all history](bugs/fast-clock-eats-recovered-history.md)
- [A date that is a little ahead refuses the oldest part of the window (since closed)](bugs/fast-clock-refuses-window.md)
- [An owner whose date had stepped ahead died before it was overruled](bugs/fast-owner-dies-before-verdict.md)
- [What a test of the functions that run once, and of the drivers' guards, found](bugs/faults-of-locked-functions.md)
- [The feed took an application's table for a full-text index](bugs/feed-leaves-out-own-table.md)
- [The feed mistook one break in a history for another](bugs/feed-mistakes-breaks.md)
- [The feed knew drops and undrops only from the log](bugs/feed-trusts-only-the-log.md)
- [The backup of a fenced source claimed times after the promotion](bugs/fenced-source-backup-claims-later-times.md)
- [A fenced source dropped a database that it could not open](bugs/fenced-source-drops-unopened.md)
- [`file:///mnt/backup` was taken for a relative path](bugs/file-url-backs-up-elsewhere.md)
- [A new process gave up after 2 s if the first server that it tried was down](bugs/first-contact-cuts-timeout.md)
- [A server's first creation failed for one damaged name, and held up other opens](bugs/first-creation-reads-too-much.md)
- [A cluster with no database refuses any pack store but its first (since closed)](bugs/first-start-fixes-the-store.md)
- [One flipped bit spread to a second member, and the sound one was erased](bugs/flipped-bit-spreads-and-loses-commit.md)
- [Commits that were folded could stay out of every checkpoint](bugs/fold-parted-from-checkpoint.md)
- [A large transaction lost to another table's sequence after a fold](bugs/folded-sequence-is-a-conflict.md)
- [A follower's backup had a database as live that the source had erased](bugs/follower-backup-keeps-erased-database.md)
- [The backup of a follower succeeded without acknowledged commits](bugs/follower-backup-lacks-commits.md)
- [A follower collected history that its source held](bugs/follower-collects-held-history.md)
- [`follow` dropped the only copy of a database that the source had lost](bugs/follower-drops-what-source-lost.md)
- [A follower's erasure was said to be refused after the source's](bugs/follower-erasure-says-deleted-already.md)
- [A follower's repair lost a dropped database](bugs/follower-repair-loses-dropped-database.md)
- [A follower's fork kept a purged row of its parent](bugs/followers-fork-keeps-purged-row.md)
- [Layers that overlapped, or a false count of free pages, passed `verify --all`](bugs/forged-manifest-passes-verify.md)
- [An admin could have a held database come back with another history](bugs/forged-packs-replace-held.md)
- [A fork or a copy of a template gave a new tenant deleted rows](bugs/fork-gives-tenant-deleted-rows.md)
- [A fork could take the id of a neighbour's packs](bugs/fork-overwrites-neighbours-packs.md)
- [A forked child hung on a mutex of its parent](bugs/forked-child-deadlocks.md)
- [Forked children drew the same random numbers](bugs/forked-children-draw-same-numbers.md)
- [A standby that was frozen for seconds served an old copy of etcd](bugs/frozen-standby-serves-old-copy.md)
- [While Ceph is full, a gateway that is restarted does not come up (open)](bugs/full-ceph-is-unreadable-after-restart.md)
- [A lone server whose disk is full of history does not collect it (open)](bugs/full-disk-is-never-collected.md)
- [A commit that finds the log full ignores its busy timeout (open)](bugs/full-log-ignores-busy-timeout.md)
- [A scope that had filled its part of the log could not drop a database](bugs/full-log-refuses-drop.md)
- [A repeatable function lost an update that it had read on a second connection](bugs/function-reads-on-second-connection.md)
- [`transaction(fn)` returned a value though nothing was saved](bugs/function-returns-after-rollback.md)
- [Four ways past the guards of `transaction(fn)`](bugs/function-slips-past-guards.md)
- [Functions stalled beside other work of their own process](bugs/functions-stall-beside-their-own-process.md)
- [A lock that was dated ahead never ran out](bugs/future-lock-hangs-backup.md)
- [Gaps in the new guards of the packages, `migrate` and `import`](bugs/gaps-in-the-guards-of-packages-and-migrate.md)
- [A view that gathered two transactions was left half done (since closed)](bugs/gathered-transactions-half-done.md)
- [A database that was given up came back live](bugs/given-up-database-comes-back-live.md)
- [Giving up a name dropped later commits](bugs/given-up-name-drops-later-commits.md)
- [A frozen waiter woke to a lock that it had already lost](bugs/grant-lapses-in-freeze.md)
- [After a reset, a holder's commit waited for its own lock](bugs/grant-on-replaced-link.md)
- [Under gevent, conflicting transactions stall their process (since closed)](bugs/greenlets-stall.md)
- [`transaction` returned with only the second half saved](bugs/half-a-function-is-reported-saved.md)
- [`transaction(fn)` returned with half of a later transaction saved](bugs/half-a-later-transaction.md)
- [A half-made change of monitors cost a sound one its store or its vote](bugs/half-made-changes-of-monitors.md)
- [A sound schema was called corrupt after an outage](bugs/half-schema-is-called-corrupt.md)
- [In an outage `run` did not count notes that were written by hand](bugs/handwritten-note-in-outage.md)
- [A database that was just over `--max-history-size` took no commit ever again](bugs/history-limit-never-lifts.md)
- [`--history` turned off the check for missing commits](bugs/history-option-hides-missing-commits.md)
- [The one writer's new table is busy in a file that is mostly free pages (open)](bugs/holder-is-busy-in-hollow-file.md)
- [A `locked` transaction was not told that it had lost the lock](bugs/holder-is-not-told-of-lost-lock.md)
- [Large commits still undid each other if their writers held locks](bugs/holders-large-commits-undo-each-other.md)
- [A pattern with no folder missed the next release, and a child took a copy for the database (since closed)](bugs/home-of-a-pattern-is-lost.md)
- [One cell's hung pack store stopped the folds and commits of the others](bugs/hung-cell-stops-all-folds.md)
- [Large commits to a hung cell shut out the tenant's large commits in a healthy one (partly open)](bugs/hung-cell-takes-upload-memory.md)
- [`import` calls some sound files damaged (since closed)](bugs/import-calls-sound-files-damaged.md)
- [`import` made a private file readable in `/tmp`](bugs/import-exposes-private-file.md)
- [`import` gave new rowids to a file with `auto_vacuum`](bugs/import-renumbers-rowids.md)
- [`import` took a damaged computed or full-text index](bugs/import-takes-damaged-index.md)
- [`import` failed for a UTF-16 file with `auto_vacuum`, and left a copy that anyone could read](bugs/import-utf16-leaks-copy.md)
- [`integrity_check` reported a busy error as a finding (since closed)](bugs/integrity-check-gives-busy-as-row.md)
- [An interrupted `COMMIT` hung, or failed the next query](bugs/interrupted-commit.md)
- [An interrupted `drop` left the name listed](bugs/interrupted-drop-stays-listed.md)
- [After an interrupted reset, a driver's `commit()` succeeds with nothing saved (since closed)](bugs/interrupted-reset-loses-transaction.md)
- [A job outside `run` wrote a local file in the place of one that was named in full](bugs/job-writes-named-file-locally.md)
- [The link that bars a new file failed `chmod *`](bugs/journal-link-breaks-chores.md)
- [With `journal_mode=OFF`, half of a failed statement was committed](bugs/journal-off-commits-half-a-statement.md)
- [A holder lost its lock when the key of its former token was removed](bugs/key-rotation-costs-renewed-lock.md)
- [Keys in a bucket's URL turned its encryption off](bugs/keys-in-url-drop-encryption.md)
- [A forced promotion lost a database whose copy was being replaced](bugs/killed-follow-loses-database-at-promotion.md)
- [A `recover` that was killed took its report of a loss with it](bugs/killed-recover-hides-loss.md)
- [Without our package, Knex confirmed a commit that had lost a conflict](bugs/knex-alone-confirms-lost-commit.md)
- [Knex confirmed a commit that had lost](bugs/knex-commit-loses-in-silence.md)
- [A transaction of Knex's that had lost went back into the pool](bugs/knex-loser-stays-in-the-pool.md)
- [A lone Knex write took a function's lock](bugs/knex-write-takes-lock-after-pause.md)
- [With `SQLITE_DEBUG`, SQLite 3.44 aborts if tracing is turned off beside an open statement (open)](bugs/known-debug-build-aborts-as-tracing-stops.md)
- [A database that was attached to one in memory answered from the past (since closed)](bugs/known-exclusive-mode.md)
- [After a busy inner `RELEASE`, the driver's `ROLLBACK TO` hides the real error (open)](bugs/known-failed-release-loses-savepoint.md)
- [A statement was run again after code of the application had seen its first run](bugs/known-function-write-is-lost.md)
- [A failed write to an R-tree kept its snapshot (since closed)](bugs/known-kept-snapshot.md)
- [A crash left an attached local file corrupt](bugs/known-local-file-traps.md)
- [Four losses in which SQLite gives the extension no say](bugs/known-losses-that-sqlite-hides.md)
- [A row that RETURNING had given was lost while the owner was sound (since closed)](bugs/known-returning-row-is-lost.md)
- [The lag left out dropped databases that were still to be copied](bugs/lag-ignores-dropped-databases.md)
- [A predicate lock that had lapsed was given back after a failover (since closed)](bugs/lapsed-predicate-lock-is-reclaimed.md)
- [A large commit makes the open transactions of other tables busy (open)](bugs/large-commit-makes-others-busy.md)
- [A large commit took its tenant down](bugs/large-commit-takes-tenant-down.md)
- [Many large commits of one tenant undid each other for minutes](bugs/large-commits-undo-each-other.md)
- [After `ROLLBACK TO` of a large statement, the next write is busy](bugs/large-rollback-to-is-busy.md)
- [A large transaction lost its tables at a pause, a new token or a move](bugs/large-transaction-loses-its-tables.md)
- [A test of creation in an outage failed now and then](bugs/last-witness-restarts-in-outage.md)
- [A cancel that was given up undid a later retirement](bugs/late-cancel-undoes-retirement.md)
- [The last copy of a pack was deleted as a cancelled retirement's leftover](bugs/late-copies-take-last-copy.md)
- [A copy that arrived after `retire-cell --cancel` was out of every erasure's reach](bugs/late-copy-outlives-cancel.md)
- [A cancelled retirement's copy stayed for good if its original had gone first](bugs/late-copy-outlives-its-original.md)
- [Six finds that there was no time for](bugs/late-finds-on-fences-and-stamps.md)
- [etcd disks that were mounted late were erased](bugs/late-mounted-disks-were-erased.md)
- [The report of a lost row went to a call that ignored it](bugs/late-report-is-swallowed.md)
- [A request that was read late lifted a fence](bugs/late-request-lifts-fence.md)
- [A line of losers overflowed the stack](bugs/line-of-losers-overflows-stack.md)
- [A listed file was written locally on a machine that had no note (since closed)](bugs/listed-file-is-written-locally.md)
- [A local file among databases could not be written (since closed)](bugs/local-file-among-databases-cannot-write.md)
- [Any local user could read Ceph's keys and every tenant's pages](bugs/local-user-reads-cluster-keys.md)
- [A write to a local file committed alone after its transaction had failed](bugs/local-write-commits-alone.md)
- [A lock ended before its commit was durable](bugs/lock-ends-before-commit-is-durable.md)
- [A log among databases could not be rotated (since closed)](bugs/log-among-databases-is-not-rotated.md)
- [`migrate` of one tenant skipped a deleted step](bugs/lone-tenant-skips-deleted-step.md)
- [A Django request was left half done by a write outside a transaction (since closed)](bugs/lone-write-left-half-done.md)
- [Beside other writers, a transaction could not delete a row of over 4 MiB](bugs/long-row-cannot-be-deleted.md)
- [An insert of a row of over 4 MB was busy at once beside other writers](bugs/long-row-with-early-id-is-busy.md)
- [A program that looked for a file in an outage could not be stopped](bugs/look-in-outage-ignores-stop.md)
- [A loop caught an error that had ended its transaction, and committed the rest](bugs/loop-catches-error-and-commits-half.md)
- [A loop that wrote as it read a cursor was left half done](bugs/loop-is-left-half-done.md)
- [With `autocommit=False`, a loop saved the later half of a lost transaction](bugs/loop-with-autocommit-false-saves-half.md)
- [Loops and jobs were left half done with no conflict](bugs/loops-are-busy-for-no-conflict.md)
- [A cluster that had lost a group forgot that it was upgraded](bugs/lost-group-forgets-upgrade.md)
- [A holder that had lost the lock and changed nothing was not told (since closed)](bugs/lost-mutex-commit-succeeds.md)
- [A backup without its README was taken for a pack store](bugs/lost-readme-changes-history.md)
- [A lost `RELEASE` costs a false I/O error later (since closed)](bugs/lost-release-fails-later-use.md)
- [After a recovery from a live cluster, the time of a lost commit gave an older state](bugs/lost-times-answer-after-recovery.md)
- [`at=` answered by dates that were known to be wrong](bugs/measured-steps-are-forgotten.md)
- [Merges starved a slow writer that retried on new connections](bugs/merges-starve-reader.md)
- [The metrics port showed tenants' names to anyone](bugs/metrics-show-names.md)
- [`migrate` misread or refused ordinary folders](bugs/migrate-doubts-ordinary-folders.md)
- [`migrate` filled a tenant whose copy was unfinished](bugs/migrate-fills-unfinished-tenant.md)
- [`migrate` forgot the steps whose files were deleted](bugs/migrate-forgets-deleted-steps.md)
- [`migrate` guessed at other tools' folders](bugs/migrate-guesses-at-folders.md)
- [`migrate` skipped deleted steps, and gave a new tenant another order](bugs/migrate-votes-on-deleted-steps.md)
- [A migration that altered a table and dropped it unseen was not checked](bugs/migration-drops-altered-table.md)
- [A minority of wrong clocks deleted history and misdated commits](bugs/minority-of-clocks-moves-the-time.md)
- [A retired checkpoint passed for one that was missing](bugs/missing-checkpoint-gives-old-state.md)
- [A backup that lacked a pack lost its later commits, though the pack store had those versions](bugs/missing-pack-is-not-rebuilt.md)
- [After a change of the schema, a lone write to a virtual table was not run again (since closed)](bugs/module-write-after-schema-change.md)
- [A monitor that had been back for a moment was not waited for](bugs/monitor-that-was-back-keeps-a-permit.md)
- [With a short timeout, a move failed a large commit](bugs/move-fails-large-commit.md)
- [A move failed each open transaction that had loose ids](bugs/move-fails-open-insert.md)
- [SIGTERM or a move failed an open transaction that had no conflict](bugs/move-fails-open-transaction.md)
- [A move of 2 MB was refused with gigabytes free](bugs/move-needs-a-tenth-of-the-disk.md)
- [A disk with both stores was refused at a new path](bugs/moved-disk-of-both-stores-is-refused.md)
- [A writer that waited through many moves got an I/O error](bugs/moves-use-up-waiters-timeout.md)
- [Naming a SQLite was enough to have it trusted](bugs/named-sqlite-is-trusted.md)
- [After a `DETACH`, a pragma read the detached file's table](bugs/namesake-lets-pragma-read-detached-file.md)
- [Django's `@never_retry` was ignored on a method](bugs/never-retry-is-ignored.md)
- [A new ext4 disk never joined](bugs/new-ext4-disk-never-joins.md)
- [`blame` and `diff` invented changes when a table got another key](bugs/new-key-invents-changes.md)
- [Sound OSDs were formatted](bugs/new-monitors-erase-every-osd.md)
- [A new owner whose date had just stepped misdated commits, and nothing said so](bugs/new-owner-with-stepped-clock.md)
- [A reader that is paused as it begins loses its snapshot after 8 s (open)](bugs/new-snapshot-lapses-early.md)
- [`CREATE TABLE` was busy beside other writers, as if it were a rollback](bugs/new-table-is-taken-for-a-rollback.md)
- [After a new token, an open waited out an outage](bugs/new-token-makes-open-wait.md)
- [A Node request answered inside a transaction that then lost (since closed)](bugs/node-answer-before-lost-commit.md)
- [A response that has begun through Koa's or Fastify's own object is repeated (since closed)](bugs/node-begun-response-is-repeated.md)
- [With a copy of `process.env`, Node wrote a local file](bugs/node-copied-env-writes-local-file.md)
- [The package for Node threw errors where nothing could catch them](bugs/node-errors-reach-no-handler.md)
- [A Node request that could not be repeated took no lock (since closed)](bugs/node-final-attempt-takes-no-lock.md)
- [A Node answer that is held can still go out, or be dropped for a request that succeeds (since closed)](bugs/node-held-answer-has-gaps.md)
- [`pagefold.load` returned, and the program wrote a local file](bugs/node-load-writes-local-file.md)
- [The package for Node misjudged sockets, web streams and a migration's own `COMMIT`](bugs/node-misjudges-streams-and-commits.md)
- [A second copy of the Node package fails in the same process (since closed)](bugs/node-package-loaded-twice.md)
- [Node repeated a function that had saved something elsewhere](bugs/node-repeats-committed-function.md)
- [A Node request met another's transaction, with one writer or under Knex](bugs/node-request-meets-anothers-transaction.md)
- [In Node, repeating one request erased another's write](bugs/node-retry-drops-other-request.md)
- [In Node, what was left of a lost attempt wrote beside its repeat](bugs/node-retry-saves-twice.md)
- [In Node, a job that scheduled its own next run grew slower each time](bugs/node-retry-slows-for-ever.md)
- [A script inside a Node transaction ruled out a repeat (since closed)](bugs/node-script-in-transaction.md)
- [Under `run` a note could be emptied](bugs/note-is-emptied-by-descriptor.md)
- [Nothing checks that a function is repeatable (open)](bugs/nothing-checks-a-repeatable-function.md)
- ["Now" went by the caller's clock](bugs/now-is-the-callers.md)
- [`query_only=-1` left a connection read-only](bugs/odd-query-only-sticks.md)
- [An old cluster went on taking commits after its database was recovered (since closed)](bugs/old-cluster-commits-after-recovery.md)
- [Programs of 23cab19 met checkpoints that they could not read](bugs/old-commands-harm-newer-checkpoints.md)
- [An extension of 5645dc8 could corrupt a database through upgraded servers](bugs/old-extension-corrupts-through-new-servers.md)
- [An extension of version 4 was told to try a fenced source again](bugs/old-extension-is-busy-at-fence.md)
- [An old fork showed its parent's misdated commits](bugs/old-fork-shows-misdated-commits.md)
- [A newcomer stood in for the OSD that had the data](bugs/old-osd-wins-once-others-are-out.md)
- [Version 3's `recover` took an abandoned history](bugs/old-recover-takes-wrong-history.md)
- [A server of 5645dc8 keeps a source going that is cut off from `follow`](bugs/old-server-keeps-cut-off-source-going.md)
- [In an upgrade, a mistaken word lifted the fence of a promotion](bugs/old-server-lifts-fence-after-promotion.md)
- [A large transaction lost its tables as its first token expired](bugs/old-tokens-end-costs-table-lock.md)
- [An older SQLAlchemy object gave a function's queries old data](bugs/older-object-answers-queries.md)
- [One full, read-only or slightly damaged disk kept the two sound machines down](bugs/one-bad-disk-keeps-cluster-down.md)
- [One cell that was down stopped every backup and `undrop`](bugs/one-cell-down-stops-all-backups.md)
- [Answers waited for another database's write, or for another tenant's throttle](bugs/one-database-delays-anothers-answers.md)
- [A listed file was not one database](bugs/one-file-one-database.md)
- [Two URLs of one etcd member counted as two replicas](bugs/one-member-counts-twice.md)
- [One tenant's record decided the order of others' steps](bugs/one-record-reorders-steps.md)
- [One stuck database made a short failover of another fail transactions](bugs/one-stuck-database-fails-anothers-failover.md)
- [One tenant's view hung the query of all](bugs/one-tenant-hangs-query.md)
- [A link that was broken one way stopped the pack store](bugs/one-way-link-hangs-packs.md)
- [The one writer was busy for the padding of its file (partly open)](bugs/one-writer-is-busy-for-padding.md)
- [An online index missed rows that had moved from one table to another](bugs/online-index-misses-moved-rows.md)
- [A server followed its only URL into another cluster](bugs/only-url-leads-to-other-cluster.md)
- [A query hung beside an integrity check that was not reset](bugs/open-check-hangs-reads.md)
- [An open count made `sqlite3_serialize` give a short image (since closed)](bugs/open-count-shortens-image.md)
- [The first time that an `INSERT … RETURNING` is left open, the next statements fail (partly open)](bugs/open-insert-fails-next-statement.md)
- [A connection that was closed in good order lost a row that `RETURNING` had given (since closed)](bugs/orderly-close-loses-returned-row.md)
- [An outage counted twice against a waiting writer's timeout](bugs/outage-counts-twice.md)
- [An overruled date hid a drop from the change feed](bugs/overruled-date-hides-drop.md)
- [An overruled date judged tokens and dated new databases](bugs/overruled-date-judges-tokens.md)
- [A wrong clock was overruled late, inexactly, or by the dead](bugs/overruling-is-late-and-inexact.md)
- [A large statement stalled after many that went as rows](bugs/own-reads-stall-transaction.md)
- [An application that logged its SQL lost our safeguards (since closed)](bugs/own-trace-callback-deafens.md)
- [The owner applied a change to whatever content its page had](bugs/owner-applies-change-to-other-content.md)
- [What owners kept for a tenant was charged to nobody](bugs/owners-memory-is-uncharged.md)
- [A commit that was refused as overloaded ignored its busy timeout](bugs/paced-commit-ignores-busy-timeout.md)
- [A cluster's own pack store was read as a backup](bugs/pack-store-taken-for-backup.md)
- [A padded file was measured and checked](bugs/padding-is-measured.md)
- [Writers that are validated by pages can starve beside those of rows (partly open)](bugs/page-writers-starve.md)
- [A panic left a process half alive](bugs/panic-leaves-process-half-alive.md)
- [Commits that waited for ids kept all of the log](bugs/parked-commits-stop-all-writers.md)
- [A lone insert whose row was left out of a partial unique index was busy at once](bugs/partial-index-insert-is-busy.md)
- [A server's pause of 10 s failed a new process's first open](bugs/pause-in-handshake-fails-open.md)
- [A paused backup deleted a pack that another run had counted on](bugs/paused-backup-deletes-needed-pack.md)
- [A paused server creates a database late, after it has been dropped (since closed)](bugs/paused-server-creates-database.md)
- [A server that was paused in an `undrop` or a `fork` wakes and undoes a later drop](bugs/paused-server-gives-name-back.md)
- [A paused source acknowledged a commit after a forced promotion](bugs/paused-source-acknowledges-after-promotion.md)
- [PHP could never begin again after a late `ROLLBACK`](bugs/pdo-is-stuck-after-late-rollback.md)
- [What a program printed to a closed stream went to the server](bugs/printing-reaches-the-server.md)
- [A query in a profile callback ended a failed transaction unseen](bugs/profile-callback-ends-transaction.md)
- [A query in a profile callback was an I/O error (partly open)](bugs/profile-callback-meets-our-pragma.md)
- [A paused `promote` missed that its fence had been lifted](bugs/promote-misses-lifted-fence.md)
- [A dropped copy answered for times that it had never heard of](bugs/promoted-copy-answers-past-its-end.md)
- [A promoted follower refused the times of its own commits](bugs/promoted-follower-refuses-own-commits.md)
- [A promotion or a partial recovery forgot what it had not copied](bugs/promotion-forgets-what-is-absent.md)
- [A promoted follower answered by its source's slow clock](bugs/promotion-from-slow-clock.md)
- [A promotion pushed out the follower's own loans](bugs/promotion-pushes-out-followers-loan.md)
- [A planned promotion split a history in the backup](bugs/promotion-splits-history-in-backup.md)
- [A promotion splits the history of a dropped database](bugs/promotion-splits-history-of-dropped.md)
- [A proxy hid that etcd had been put back](bugs/proxy-hides-restart-of-etcd.md)
- [A purge overlooked the caches of some stopped servers](bugs/purge-forgets-stopped-caches.md)
- [Deleted rows' integer keys outlasted every purge](bugs/purge-keeps-integer-keys.md)
- [A purge succeeded while the follower kept the bytes](bugs/purge-misses-follower.md)
- [A purge in a follower missed copies that were nobody's relatives](bugs/purge-misses-followers-copies.md)
- [A purge left a deleted row in the first cell](bugs/purge-misses-packs-in-first-cell.md)
- [A purge overlooked two caches, and waited for one that did not exist](bugs/purge-mistakes-caches.md)
- [A purge passed over forks that it could not name](bugs/purge-passes-over-forks.md)
- [An erasure succeeded and left the row](bugs/purge-succeeds-without-proof.md)
- [A purge took the source for its follower](bugs/purge-takes-source-for-follower.md)
- [`query` altered its answers](bugs/query-alters-answers.md)
- [`query` could not read a token from a pipe](bugs/query-cannot-read-piped-token.md)
- [`query` gave partial totals while only some databases had come back](bugs/query-in-partial-recovery.md)
- [A query in a trace callback keeps `ALTER TABLE` busy](bugs/query-in-trace-callback-keeps-alter-busy.md)
- [`PRAGMA "main".page_count` counts the free pages (since closed)](bugs/quoted-page-count.md)
- [A read token could keep moving its database](bugs/read-token-moves-database.md)
- [A read token can stop its database's writers by keeping a snapshot open (open)](bugs/read-token-pins-history.md)
- [With `writers=one`, a transaction that only read kept the writers out (partly open)](bugs/reader-takes-the-lock.md)
- [Rebalancing gave databases away while the pack store was down](bugs/rebalancing-in-pack-outage.md)
- [What owners remember of their last commits was charged to nobody](bugs/recent-changes-are-charged-to-nobody.md)
- [`recover --verify` did not read a database that the backup lacked](bugs/recover-verify-skips-unbacked.md)
- [A follower took writes after a recovery in place](bugs/recovered-follower-takes-writes.md)
- [A source that was recovered in place could not be followed again](bugs/recovered-source-cannot-be-followed.md)
- [A recovered source forgot that its fence was sealed](bugs/recovered-source-forgets-seal.md)
- [A fenced source took writes after a recovery in place](bugs/recovered-source-takes-writes.md)
- [`recover` called the old cluster without TLS](bugs/recovery-calls-in-clear-text.md)
- [A recovery lost its lock to the end of another, and went on without it](bugs/recovery-goes-on-without-lock.md)
- [`query` skipped a database that `recover` had left out](bugs/recovery-leaves-names-out.md)
- [A recovery left a second group behind its stamp](bugs/recovery-leaves-second-group-behind.md)
- [After a loss of etcd, `recover` passed over a cell that was not mounted](bugs/recovery-passes-over-unmounted-cell.md)
- [`recover --from` brought back live what a later region had dropped](bugs/recovery-revives-dropped-twin.md)
- [`recover --from` took an empty pack store, and repaired nothing](bugs/recovery-takes-empty-store.md)
- [`recover` took a brief unmount of the backup for damage](bugs/recovery-takes-unmount-for-damage.md)
- [A recovery gave a database its former window for good](bugs/recovery-undoes-shorter-window.md)
- [A refused blob kept `ALTER TABLE` failing](bugs/refused-blob-keeps-alter-failing.md)
- [`recover` took a firewall's refusal for proof that the old cluster had stopped](bugs/refused-call-is-no-proof.md)
- [A claim that was refused after a failover stops every writer](bugs/refused-claim-stops-all-writers.md)
- [A count that was interrupted beside a cursor left half of a transaction to be saved](bugs/refused-count-outlasts-rollback.md)
- [A refused fork entered another tenant's log](bugs/refused-fork-enters-neighbours-log.md)
- [A Node function that was refused for awaiting saved its second half](bugs/refused-function-goes-on-writing.md)
- [An outcome was called unknown while the commit could still be saved](bugs/refused-question-leaves-commit-alive.md)
- [A paused server carries out an `undrop` that another has refused (since closed)](bugs/refused-undrop-is-carried-out.md)
- [A rehearsal's fork was in another scope](bugs/rehearsal-in-another-scope.md)
- [`recover --from --release` deleted a fork that it had passed over](bugs/release-destroys-unrecovered-fork.md)
- [An admin could release a held database that was lost](bugs/release-ends-hold.md)
- [After two disasters, `recover` fails for a database that is not missing (open)](bugs/release-fails-for-ever.md)
- [`recover --release` failed though nothing was lost](bugs/release-fails-with-nothing-lost.md)
- [Writes succeeded in a transaction that had lost](bugs/release-lifts-poison.md)
- [`recover --release` left packs that had moved before a retirement](bugs/release-misses-packs-after-retirement.md)
- [`recover --release` fails for a dropped fork that it has itself passed over (open)](bugs/release-waits-for-expired-fork.md)
- [A commit with an attached file failed once a working directory had been removed](bugs/removed-folder-fails-commit.md)
- [A second server started on a folder whose lock file had been removed](bugs/removed-lock-file-admits-second-server.md)
- [`recover --from` takes a bare mount point for a new pack store (since closed)](bugs/repair-marks-bare-mount.md)
- [A repair passed over a dropped database that no checkpoint described](bugs/repair-passes-over-dropped-database.md)
- [A repair did nothing if the checkpoints were lost too](bugs/repair-without-checkpoint-exits-0.md)
- [Preparing a repeat changed what other threads were using](bugs/repeat-changes-shared-objects.md)
- [A repeat saved without what the lost call had taken](bugs/repeat-finds-inputs-used-up.md)
- [A repeat did not start from the first call's inputs](bugs/repeat-has-other-inputs.md)
- [A repeated view kept its change to a related user, and a deleted user's view failed](bugs/repeat-keeps-change-to-related-user.md)
- [Django kept the id of a content type that was never saved](bugs/repeat-keeps-lost-content-type.md)
- [A repeated function saved its object over the winner's row](bugs/repeat-keeps-lost-id.md)
- [Django's repeat saved the lost attempt's `request.user` (since closed)](bugs/repeat-keeps-lost-user.md)
- [Django's repeat kept what the lost attempt had refreshed, and its parents (since closed)](bugs/repeat-keeps-refreshed-values.md)
- [A repeated `drop --forever` destroyed an earlier database of that name](bugs/repeated-erasure-destroys-other-database.md)
- [A repeated `undrop --replace` brought back what it had replaced](bugs/repeated-undrop-brings-back-stand-in.md)
- [`undrop --replace` swapped the other database back in when it was run again](bugs/repeated-undrop-swaps-back.md)
- [`undrop --replace` dropped one database and could bring back neither](bugs/replace-over-limit-leaves-none.md)
- [A follower's replaced copy passed for a drop](bugs/replaced-copy-passes-for-drop.md)
- [Removing or replacing a listed file did nothing, and said nothing (since closed)](bugs/replaced-file-keeps-old-data.md)
- [`migrate` gave a tenant step 4 without step 3](bugs/replaced-step-hides-deleted-one.md)
- [A request whose first effect came inside a transaction was left half done (since closed)](bugs/request-left-half-done.md)
- [A request in Node read, or joined, another's attempt (since closed)](bugs/request-meets-anothers-attempt.md)
- [After one boot in 1970, no drop ever ended (partly open)](bugs/reset-clock-keeps-drops-for-ever.md)
- [A live holder lost its lock with its connection (since closed)](bugs/reset-connection-loses-lock.md)
- [A restart with a date that was ahead refused part of the window](bugs/restart-ahead-refuses-window.md)
- [After a restart with a date that is behind, a lone server refuses fresh versions (since closed)](bugs/restart-behind-refuses-window.md)
- [In Python, work ran again though its thread had saved something, or would](bugs/restart-repeats-threads-commit.md)
- [A server that had just started was not overruled when its date stepped (partly open)](bugs/restarted-server-not-overruled.md)
- [A lone server that kept crashing never took a write](bugs/restarts-keep-writers-out.md)
- [Pages that a file lost before a base were in no commit's list](bugs/restore-across-lost-interval-corrupts.md)
- [After a restore, an open connection kept a setting of FTS5 that had been undone](bugs/restore-leaves-stale-fts5-setting.md)
- [`import --retire` left the old file usable, and trusted its folder](bugs/retire-loses-writes.md)
- [A wrong pattern gave a retired file a new, empty database](bugs/retired-file-opens-empty-database.md)
- [A retired voter took commits along](bugs/retired-voter-takes-commits-along.md)
- [`retire-cell` gave each fork a whole copy, and stopped at a missing pack](bugs/retirement-copies-parent-for-each-fork.md)
- [A retirement wrote into bare mount points, and cells needed each other](bugs/retirement-passes-over-marks.md)
- [Steps of retirements overlapped, and none moved a database](bugs/retirements-overlap-and-move-nothing.md)
- [`pagefold.retry` failed beside an old Django or SQLAlchemy](bugs/retry-fails-beside-old-orm.md)
- [`@pagefold.retry` ran a function again after it had committed](bugs/retry-repeats-saved-transaction.md)
- [A row that a lone `RETURNING` had given could still be lost](bugs/returned-row-is-not-saved.md)
- [A row that Django saved outside a transaction kept other requests from being served again](bugs/returning-keeps-other-requests-from-repeating.md)
- [A cache that could not be lowered let `RETURNING` give a row far past the size limit (since closed)](bugs/returning-row-passes-size-limit.md)
- [With loose ids, `RETURNING` stayed under the exclusive lock](bugs/returning-stays-under-lock.md)
- [A server joined another cluster's etcd at a reused address](bugs/reused-etcd-address-takes-server.md)
- [`status` succeeded while a server went on taking a revoked token](bugs/revocation-not-taken-up.md)
- [A revoked token kept its connections, and with them a lock](bugs/revoked-token-keeps-lock.md)
- [A `ROLLBACK` succeeded though a write before it was saved](bugs/rollback-succeeds-after-saved-write.md)
- [`ROLLBACK TO` after a lost commit over two files gives `SQLITE_DONE` (since closed)](bugs/rollback-to-gives-done.md)
- [Django confirmed orders that a busy `ROLLBACK TO` had undone](bugs/rollback-to-is-busy.md)
- [A change that `ROLLBACK TO` had undone was committed](bugs/rolled-back-changes-commit.md)
- [A routing session with a read-only replica was always busy](bugs/routing-session-with-read-only-replica.md)
- [`blame` and `diff` guessed at rows across a change of key](bugs/rows-guessed-across-a-change-of-key.md)
- [Statements with few rows and many pages took unbounded time and memory](bugs/rows-keep-every-page.md)
- [A listed file's connection reports a name that can't be opened (since closed)](bugs/run-gives-unusable-filename.md)
- [On a new machine a program took its database for new, and emptied it (since closed)](bugs/run-hides-existing-database.md)
- [`pagefold run` took minutes to start with hundreds of patterns](bugs/run-is-slow-with-many-patterns.md)
- [`pagefold run` made an ignored SIGPIPE fatal](bugs/run-makes-sigpipe-fatal.md)
- [What `pagefold run` needs and leaves got in the way](bugs/run-trips-over-its-own-signs.md)
- [A write of what an old snapshot held succeeded, and was not saved](bugs/same-value-write-is-lost.md)
- [`save()` inside Django's `iterator()` is left half done (open)](bugs/save-inside-iterator.md)
- [A program with a savepoint for each item was told that a lost transaction had committed](bugs/savepoints-go-on-after-lost-transaction.md)
- [A write beside slow changes of the schema waited many times its busy timeout (partly open)](bugs/schema-changes-outlast-busy-timeout.md)
- [Pragmas answered from a page 1 that no version has](bugs/schema-version-meets-skew.md)
- [A script that looked for its file before it called `run` set the database up again](bugs/script-looks-before-run.md)
- [A script's attachments reached past its transaction](bugs/script-reaches-past-its-transaction.md)
- [A repeatable function that can't begin again is not guarded against a second connection's read (open)](bugs/second-connection-after-an-effect.md)
- [With a rack lost, the guard went up and stayed up](bugs/second-osd-restart-stops-cell.md)
- [A recovery under a date that was behind the last commit used version numbers twice](bugs/second-recovery-reuses-versions.md)
- [A second session kept the snapshot of a lost call](bugs/second-session-keeps-lost-snapshot.md)
- [sqlite3_serialize gave zeros for a page (since closed)](bugs/serialize-leaves-out-pages.md)
- [The server filled its own disk's reserve](bugs/server-eats-its-disk-reserve.md)
- [Servers read Ceph with its admin's key](bugs/servers-read-ceph-as-admin.md)
- [A session with two binds was half saved, or lost updates](bugs/session-with-two-binds.md)
- [Rows that share their overflow pages made `diff` take memory without bound](bugs/shared-overflow-swells-diff.md)
- [Safeguards were off under a VFS shim, and in a build that locks exclusively](bugs/shim-disables-safeguards.md)
- [A VACUUM that cut much off the file could never commit](bugs/shrinking-vacuum-never-commits.md)
- [A thread could panic as a server ended](bugs/sigterm-panics.md)
- [Two wrong clocks of five deleted history once two right machines were lost](bugs/silent-machines-leave-wrong-majority.md)
- [A silent name server kept a stopped server's process alive](bugs/silent-name-server-delays-stop.md)
- [Silent replicas confirmed that a key was absent](bugs/silent-replicas-confirm-absence.md)
- [Each silent waiter kept all writers out for 3 s](bugs/silent-waiters-stall-writers.md)
- [Sixteen backups elsewhere hid that a source had gone back](bugs/sixteen-backups-hide-a-history.md)
- [A clock that was seconds off dated commits](bugs/slightly-wrong-clock-is-not-overruled.md)
- [A clock that had been behind made collection delete young versions](bugs/slow-clock-eats-the-window.md)
- [One date could end a drop's window](bugs/slow-clock-makes-drop-final.md)
- [One of two machines steps far back, and takes a database over (open)](bugs/slow-clock-of-two-machines.md)
- [With one of three dates behind, versions are refused seconds before the window ends (since closed)](bugs/slow-clock-refuses-window.md)
- [A slow disk wedged a lone server that had many databases](bugs/slow-disk-wedges-lone-server.md)
- [A commit never got through a slow tunnel](bugs/slow-tunnel-never-commits.md)
- [The last commits of a crashed server that owned few databases reached no pack for minutes (since closed)](bugs/small-dead-owner-goes-unnoticed.md)
- [A thread with a very small stack crashes as it opens a database (partly open)](bugs/small-stack-crashes.md)
- [A snapshot moved under a leaf that its transaction had changed](bugs/snapshot-moves-under-changed-leaf.md)
- [A large update got an I/O error at every try](bugs/spilled-journal-ends-short.md)
- [A conflict was an I/O error for a large blob behind a local file](bugs/spilling-blob-is-io-error.md)
- [`pagefold sql` treated foreign keys otherwise than SQLite](bugs/sql-commits-broken-foreign-keys.md)
- [`pagefold sql` reported a failure for a file that it had applied](bugs/sql-fails-though-applied.md)
- [`pagefold sql` left indexes that were corrupt for the applications' SQLite (since closed)](bugs/sql-uses-another-sqlite.md)
- [Under SQLAlchemy, `PRAGMA foreign_keys=OFF` was ignored](bugs/sqlalchemy-ignores-foreign-keys-off.md)
- [Under SQLAlchemy, some queries took the lock, and some writers did not](bugs/sqlalchemy-locks-for-wrong-statements.md)
- [SQLAlchemy refused `BEGIN EXCLUSIVE` and `VACUUM`](bugs/sqlalchemy-refuses-begin.md)
- [A stall passed for the end of `follow`](bugs/stall-passes-for-end-of-follow.md)
- [A log that was not being read stopped the server by halves](bugs/stalled-log-stops-server.md)
- [A standby served an old copy of etcd if the pack store was slow](bugs/standby-outruns-slow-pack-store.md)
- [A starved server was still given databases](bugs/starved-server-is-given-databases.md)
- [A starved server kept its databases](bugs/starved-server-keeps-databases.md)
- [Statements went unheard after a new trace callback](bugs/statements-go-unheard.md)
- [`status` succeeded with the pack store down](bugs/status-misses-dead-pack-store.md)
- [`status` could say that a sound group's replicas differ](bugs/status-says-replicas-differ.md)
- [A step of the date gave a wrong state](bugs/step-of-date-gives-wrong-state.md)
- [A step read a file that it had detached](bugs/step-reads-detached-file.md)
- [A stepped clock answered before it was overruled](bugs/stepped-clock-answers-before-verdict.md)
- [A stopped feed repeated its lines](bugs/stop-signal-repeats-lines.md)
- [A stopping server kept all writers from the lock while it waited for one database's](bugs/stopping-server-stalls-other-database.md)
- [A store without its first pages proved no commit](bugs/store-without-first-pages-proves-nothing.md)
- [Idle strangers cut a supervisor off](bugs/stranger-jams-supervisor.md)
- [A request's lock kept out its own second connection](bugs/stray-commit-blocks-second-connection.md)
- [In Python, a streamed response's transactions take no lock (since closed)](bugs/streamed-response-takes-no-lock.md)
- [A supervisor did not notice that a server's chores had stopped](bugs/stuck-chores-go-unnoticed.md)
- [Once `temp` was open, `BEGIN IMMEDIATE` went by pages](bugs/temp-ends-rows.md)
- [A tenant's admin could take the loans that are meant for backups](bugs/tenant-takes-backups-loans.md)
- [A blocked signal killed the program](bugs/thread-takes-blocked-signal.md)
- [In Python, threads that wrote for one request locked each other out](bugs/threads-of-one-request-lock-each-other-out.md)
- [A holder whose tenant is held back can miss the grace period of a failover](bugs/throttled-holder-misses-failover.md)
- [A time lost its fraction, or its zone](bugs/time-loses-its-fraction.md)
- [In Python, a query that failed gave its first rows and no error](bugs/timer-hides-query-error.md)
- [A timer's signals defeated the timeouts](bugs/timer-signal-hangs-commit.md)
- [A storm of TLS handshakes never ended](bugs/tls-reconnect-storm-never-ends.md)
- [A fork that was made without a token kept deleted rows, and a cleared one was not in its parent's log](bugs/tokenless-fork-keeps-deleted-rows.md)
- [Tools called sound files damaged](bugs/tools-misjudge-files.md)
- [A store that lost power in a write proved nothing](bugs/torn-store-proves-nothing.md)
- [What a trace callback did on its own connection went unseen](bugs/trace-callback-uses-connection.md)
- [RETURNING under a trace callback held up every writer (partly open)](bugs/traced-returning-holds-up-writers.md)
- [`pagefold.transaction` could not win after a conflict (partly open)](bugs/transaction-helper-never-wins.md)
- [A Node transaction stalls while it awaits a job that is in `retry` (open)](bugs/transaction-waits-for-its-own-job.md)
- [Every fork began with a version that nobody had committed](bugs/trial-fork-has-another-version.md)
- [A listing that was cut short emptied a backup](bugs/truncated-listing-empties-backup.md)
- [Two backups of a follower each deleted the checkpoint that the other kept](bugs/two-backups-delete-both-checkpoints.md)
- [A transaction over a Pagefold database and a local file is saved by half (since closed)](bugs/two-files-commit-by-half.md)
- [A holder that had lost the lock worked on beside the next](bugs/two-holders-of-the-lock.md)
- [Two cells whose pack stores hang can have a healthy cell's commits refused (open)](bugs/two-hung-cells-refuse-a-third.md)
- [Two stalls that the packages' guards have brought (open)](bugs/two-stalls-of-the-packages-guards.md)
- [TypeORM went on in a transaction that an error had rolled back](bugs/typeorm-goes-on-after-lost-transaction.md)
- [TypeORM transactions that began together took time by the square of their number](bugs/typeorm-line-is-quadratic.md)
- [Our errors made TypeORM lose count of its transactions](bugs/typeorm-loses-count.md)
- [TypeORM mixes up transactions that overlap (its own bug, partly worked round)](bugs/typeorm-mixes-up-transactions.md)
- [TypeORM confirmed a transaction and rolled it back with another](bugs/typeorm-nests-unrelated-transactions.md)
- [A refused TypeORM write undid the save that followed a rollback](bugs/typeorm-refusal-undoes-failure-log.md)
- [One request's TypeORM rollback undid half of another's transaction](bugs/typeorm-rollback-ends-anothers.md)
- [A failed TypeORM transaction saved its other items' writes](bugs/typeorm-saves-writes-behind-its-rollback.md)
- [A driver's ROLLBACK failed, and it never committed again (partly open)](bugs/typeorm-stops-committing.md)
- [A TypeORM write was rolled back with a transaction that was not its own](bugs/typeorm-write-lands-in-anothers-level.md)
- [A conflict of a write that changed nothing gives `SQLITE_INTERRUPT`](bugs/unchanged-write-is-interrupted.md)
- [`migrate` missed nine undo headings, and one tie of numbers](bugs/undo-half-under-more-headings.md)
- [`migrate` ran undoing halves, and refused harmless titles](bugs/undo-half-without-english-heading.md)
- [`undrop` after a promotion took an earlier tenant's database](bugs/undrop-after-promotion-takes-erased.md)
- [An `undrop` during a `backup` failed it with a false report of damage](bugs/undrop-fails-backup.md)
- [An unknown outcome gave a plain `SQLITE_IOERR`](bugs/unknown-outcome-loses-its-code.md)
- [After a recovery, `undrop` went by wrong dates of drops](bugs/undrop-goes-by-dates.md)
- [After a clock step, `undrop` took an earlier drop of a name for the last (since closed)](bugs/undrop-takes-earlier-drop.md)
- [A transaction's name was ignored just after a trace callback was set](bugs/unheard-begin-loses-name.md)
- [An unheard `COMMIT` succeeded with nothing saved](bugs/unheard-commit-saves-nothing.md)
- [In plain mode, an outage alone ended a transaction at an unheard reset](bugs/unheard-reset-gives-up-in-outage.md)
- [A query read the past after an unheard rollback by a temporary R-tree](bugs/unheard-rollback-keeps-snapshot.md)
- [In plain mode with a trace callback, a commit saves only the later items](bugs/unheard-savepoint-ends-nesting.md)
- [A file that was never imported opened as empty, with no warning](bugs/unimported-file-opens-empty-in-silence.md)
- [A look after an unknown outcome could still be wrong](bugs/unknown-commit-is-not-final.md)
- [A copy that was never named stopped `follow` and `promote` for good](bugs/unnamed-copy-stops-follow.md)
- [`status` succeeded while a server could not read its keyring](bugs/unreadable-keyring-passes-status.md)
- [A server that could not read its keyring went on taking a revoked token](bugs/unreadable-keyring-takes-revoked-token.md)
- [A mark that could not be read counted as none](bugs/unreadable-mark-founds-group-anew.md)
- [A commit beside a second database is busy for an unrelated one (since closed)](bugs/unrelated-commit-makes-busy.md)
- [With `synchronous=OFF` on Pagefold's file, a crash still saved half of a commit](bugs/unsynced-commit-is-saved-by-half.md)
- [An upgrade forgot that a group had been founded anew](bugs/upgrade-forgets-refounding.md)
- [An upgraded region became a second writer after a recovery](bugs/upgraded-region-forgets-ties.md)
- [Uploads and predicate locks passed the limits on size](bugs/upload-passes-size-limits.md)
- [Late disks were erased once the new group had a database](bugs/used-group-erases-late-disks.md)
- [VACUUM failed after a recovery around a missing pack](bugs/vacuum-fails-after-salvage.md)
- [A name that had vanished from one store and its copy was created anew](bugs/vanished-name-is-created-anew.md)
- [A record that vanished from one store spread to a second, and the sound one was erased (since closed)](bugs/vanished-record-spreads.md)
- [`verify --all` failed on a busy database that was older than its window](bugs/verify-all-never-passes.md)
- [`recover --verify` failed for a database that was dropped for good while it ran](bugs/verify-fails-beside-drop.md)
- [`recover --verify` passed a database whose checkpoints were lost with its packs](bugs/verify-passes-lost-packs.md)
- [`recover --verify` undid a drop](bugs/verify-undoes-drop.md)
- [A container's uptime could end a window in a backup](bugs/virtual-uptime-ends-backup-window.md)
- [`gc` on a machine whose date is ahead collected history inside the window](bugs/vouching-eats-the-window.md)
- [Waiters and idle connections used up the memory that a holder needed](bugs/waiters-use-up-memory.md)
- [A waiting commit used loose ids after they had been made exact](bugs/waiting-commit-uses-loose-ids.md)
- [A `follow` that waited for its source through a promotion never fenced it](bugs/waiting-follow-never-fences.md)
- [Opens that waited for a dead store kept a tenant's healthy databases from being opened](bugs/waiting-opens-shut-tenant-out.md)
- [`journal_mode=WAL` left the journal off](bugs/wal-leaves-journal-off.md)
- [A busy write after an integrity check could not be tried again](bugs/write-after-check-is-called-read-only.md)
- [A write at a fence was an I/O error](bugs/write-at-fence-is-io-error.md)
- [In PHP and Node, a write was saved between a failure and its `ROLLBACK`](bugs/write-before-late-rollback.md)
- [A write beside a long migration failed with `SQLITE_SCHEMA` (partly open)](bugs/write-beside-migration-gives-schema-error.md)
- [Beside a migration, a write to an attached database starved, and others were busy early](bugs/write-beside-migration-starves.md)
- [A long file of free pages hung `verify --all`](bugs/writer-hangs-verify-all.md)
- [A writer could make `verify` report damage](bugs/writer-makes-verify-report-damage.md)
