# Bugs

Each says how the bug showed, its cause, its fix, its test and what the fix cost. A name such as `client/attach_leaks_token` is that of the reproduction with which it was
reported. Those of the bugs that are [still open](../../docs/known-issues.md) are in `tests/known-bugs`.
An entry is marked "open" if nothing of it has been fixed, and "partly open" if a known issue is left of it.
It is marked "since closed" if a later change of design, among [the decisions](../README.md), has ended or replaced what the entry calls open.

- [Adding a cell hid packs that had been recovered in place](added-cell-hides-recovered-packs.md)
- [A group that was added to a source had no record of its follower](added-group-misses-the-ties.md)
- [An admin can grow the log of actions without limit (open)](admin-grows-action-log.md)
- [An adopted checkpoint could claim a held database's next layer](admin-token-destroys-held-history.md)
- [A forged checkpoint made a backup delete what it had](admin-token-empties-backup.md)
- [A name was created twice behind a proxy that etcd advertised](advertised-proxy-hides-restart-of-etcd.md)
- [One wrong date in a recovery or on a follower deleted history for good](another-clusters-date-deletes.md)
- [Any page with status 200 was an empty listing](any-page-is-an-empty-listing.md)
- [Django's `atomic()` succeeded with nothing saved](atomic-hides-failed-undo.md)
- [One ATTACH sent the token to any host](attach-leaks-token.md)
- [A reader of an attached database was busy for having set a `journal_mode`](attached-reader-is-busy.md)
- [A new table beside an attached database leaves free pages (partly open)](attached-schema-change-leaves-free-pages.md)
- [A database that was attached to `:memory:` ignored its busy timeout](attached-to-memory-ignores-busy-timeout.md)
- [A lost commit with nothing to save was interrupted in an attached database](attached-unchanged-write-is-interrupted.md)
- [An authorizer made a saved write throw, and an unknown outcome lose its code](authorizer-throws-for-saved-write.md)
- [Ignoring `auto_vacuum` emptied a cache, and made a loop endless (since closed)](auto-vacuum-is-not-harmless.md)
- [A backup that went on after a promotion gave back the old region's state](backup-after-promotion-gives-old-state.md)
- [A backup lacked a database that was renamed during the run](backup-misses-renamed-database.md)
- [A backup through a server that had not heard of a cell left that cell out](backup-omits-added-cell.md)
- [A backup passed over the log of a database that was dropped unopened](backup-omits-log-of-dropped.md)
- [A backup succeeded with nothing just after a loss of the commit store](backup-passes-over-lost-databases.md)
- [A bare mount point passed for an empty store](bare-mount-point-passes-for-empty-store.md)
- [A server whose pack mount was missing folded into the bare mount point](bare-mount-swallows-commits.md)
- [The `BEGIN` after a failed transaction failed too](begin-fails-after-failure.md)
- [Another task's BEGIN took the place of a busy transaction](begin-of-another-handler-hides-failure.md)
- [Another handler's BEGIN ended a transaction whose owner had heard of no failure](begin-of-another-handler-hides-outage.md)
- [Outside Node, another task's BEGIN ended a transaction that an outage had failed](begin-of-another-task-hides-outage.md)
- [The benchmark could check a database before all runs had ended](benchmark-checks-too-early.md)
- [`blame` named an unrelated commit as a delete](blame-invents-delete-before-new-key.md)
- [`blame` named an innocent commit across a lost interval](blame-names-wrong-author-after-gap.md)
- [What a deterministic function read through a blob was not validated (since closed)](blob-in-function-not-validated.md)
- [A framework's block went on after an error had rolled it back](block-goes-on-after-rollback.md)
- [After a power loss, one broken link kept a group down for minutes](broken-link-stalls-restart.md)
- [SQLAlchemy's older objects were refused in the wrong places](bulk-save-overwrites-winner.md)
- [A bundled TypeORM nested transactions that overlapped](bundled-typeorm-is-not-guarded.md)
- [A statement that was busy halfway left a trace, and COMMIT succeeded](busy-alter-corrupts-index.md)
- [A busy statement that was not reset spoiled what came after it](busy-commit-keeps-snapshot.md)
- [A busy `COMMIT` rolled back after a failed flush of FTS5](busy-commit-rolls-back-after-failed-flush.md)
- [`transaction(fn)` was busy after it had committed](busy-hook-hides-commit.md)
- [Writers of a busy row waited out their timeouts, while all others took a moment](busy-row-starves-behind-ids.md)
- [A version inside the window was refused while its server was overloaded](busy-server-refuses-good-version.md)
- [A fork's token learnt which pages hidden versions had changed](cache-claim-shows-hidden-changes.md)
- [`recover` took anybody's answer for the old cluster's](call-takes-any-answer.md)
- [The caller's clock decided what `-5m` and `+90d` meant](callers-clock-decides-now.md)
- [`case_sensitive_like` kept statements from being run again](case-sensitive-like-stops-reruns.md)
- [A machine's new address or rack was not taken up](changed-address-or-rack.md)
- [`recover` missed the checkpoints that were left in the first cell](checkpoints-left-in-first-cell.md)
- [A forked child kept a dead holder's lock for 3 s](child-keeps-dead-holders-lock.md)
- [A child with its parent's process id took a sibling's commit for its own](child-with-parents-pid-takes-commit.md)
- [A statement's claim swapped its lock for an earlier one, and its returned row was lost](claim-takes-an-earlier-lock.md)
- [The fork in which rows are cleared was in another scope](clearing-fork-is-in-another-scope.md)
- [A clock that was ahead for a moment dated all later commits (partly open)](clock-glitch-misdates-idle-databases.md)
- [The extension closed one of a daemon's files](closed-descriptors-are-reused.md)
- [`diff` exited with 0 once nobody read it](closed-output-hides-failed-diff.md)
- [A closed output made a failure exit 0](closed-output-hides-failure.md)
- [After a cold copy of the first group and `recover`, `list` showed other groups' dropped databases](cold-catalog-lists-dropped.md)
- [After a cold copy was put back, a parent deleted a later fork's packs](cold-copy-destroys-fork.md)
- [After a cold copy was put back, an undropped database was destroyed, or opened empty](cold-copy-forgets-undrop.md)
- [After a cold copy was put back, names were wrong before and after `recover` (since closed)](cold-copy-has-wrong-names.md)
- [A cold copy from before a pack store was replaced refuses the new store (since closed)](cold-copy-misses-new-mark.md)
- [A cold copy from before the marks refused its own pack store](cold-copy-refuses-own-store.md)
- [With relays, a cold owner read a commit's pages one at a time](cold-owner-reads-page-by-page.md)
- [After a move or a restart, a large transaction that is alone can be busy](cold-owner-refuses-transaction.md)
- [A cold server took a database that only its standby could open](cold-server-takes-database-from-standby.md)
- [A commit was refused after another file had committed](commit-check-comes-too-late.md)
- [A request was repeated after a thread or a queue had committed for it (since closed)](commit-for-a-request-is-repeated.md)
- [A commit gave up after 8 seconds of an outage, whatever its timeout](commit-gives-up-early-in-outage.md)
- [A large commit ignored its busy timeout](commit-ignores-busy-timeout.md)
- [A commit with an unknown outcome was saved after the application had looked for it](commit-lands-after-look.md)
- [Sound packs read as damaged behind a gateway that compresses](compressing-gateway-reads-as-damaged.md)
- [A lone conditional insert that added no row was busy at once](conditional-insert-is-busy.md)
- [A conflict or a lost lock gave an error that no application retries](conflict-is-called-interrupted.md)
- [The console confused some unusual values](console-confuses-unusual-values.md)
- [Invalid text could start a new cell in the console's CSV](console-csv-splits-invalid-text.md)
- [The console showed and saved misleading answers](console-misleads.md)
- [The console showed no rows, a turned note and a stale "latest"](console-pages-notes-and-badge-mislead.md)
- [The console showed a part of a row's history as all, and another database for a link](console-shows-part-or-stranger.md)
- [A listed table got loose ids if one commit copied it and gave its name to a third](copied-table-gets-loose-ids.md)
- [A template that was copied to a new listed file was ignored](copied-template-is-ignored.md)
- [A copied tombstone erased the follower's copy](copied-tombstone-erases-followers-copy.md)
- [A copy of etcd behind a proxy passed for its original](copy-behind-proxy-deletes-packs.md)
- [A copy on new disks ended an expired drop](copy-ends-expired-drop.md)
- [A copy in its original's very place deleted packs](copy-in-originals-place-deletes-packs.md)
- [A fork or a copy kept deleted rows' integer keys](copy-keeps-deleted-integer-keys.md)
- [Two more kinds of copy deleted their original's packs](copy-of-old-lone-server-deletes-packs.md)
- [A copy on new disks collected its original's history](copy-on-new-disks-collects-history.md)
- [A copy on new disks purged a fork's dropped parent](copy-purges-dropped-relative.md)
- [A corrected clock cost `at=` for a whole boot](corrected-clock-costs-whole-boot.md)
- [Servers kept a wrong date after all machines were put right](corrected-dates-stay-wrong.md)
- [A crafted file made `diff` and `blame` take quadratic time](crafted-file-stalls-diff-and-blame.md)
- [A database of two pages took the console's memory](crafted-schema-kills-console.md)
- [A crash forgot that commits were dated by a clock that is behind](crash-forgets-backdated-commits.md)
- [A transaction that also wrote a local file was saved in Pagefold alone](crash-in-commit-saves-one-file.md)
- [A new database had no past until its first use](created-database-has-no-past.md)
- [A server's first creation failed while the pack store was down](creation-fails-in-pack-outage.md)
- [A commit to large pages with millions of rows was refused under the lock, and lost returned rows](crowded-pages-refuse-holder.md)
- [A file of current pages outlasted a purge](current-pages-outlast-purge.md)
- [Beside an open cursor, a connection kept pages that its commit's version does not have](cursor-keeps-unproved-pages.md)
- [A power cut during the first start left something that never started](cut-in-first-start.md)
- [A source that was cut off went on after a promotion](cut-off-source-acknowledges-after-promotion.md)
- [Damage that an open met looked like a missing database](damage-is-cantopen.md)
- [One damaged pack in a backup kept a held database's later commits out (partly open)](damaged-backup-of-held-refused.md)
- [A damaged page in one etcd member's store was copied to a second, and both crashed (partly open)](damaged-page-spreads.md)
- [A date that was behind from a boot showed later commits](date-behind-from-boot.md)
- [`dbshell` applied its start-up file and its options to a database in memory](dbshell-init-file-runs-in-memory.md)
- [`dbshell` worked in memory when it could not open the database](dbshell-runs-in-memory.md)
- [A dead group shut out the writers of another](dead-group-shuts-out-other-groups-writers.md)
- [With `SQLITE_DEBUG`, repeating a lost `COMMIT` behind a database in memory aborted the process](debug-build-aborts-at-repeated-commit.md)
- [With `SQLITE_DEBUG`, a conflict in a commit of two files was an I/O error (partly open)](debug-build-calls-conflict-io-error.md)
- [With `DEBUG`, Django turned a conflict into "interrupted"](debug-log-hides-busy-error.md)
- [Under `@login_required`, a `@concurrent` view had its user from before the transaction](decorated-view-has-stale-user.md)
- [The default ids hid rows from a reader that polls by rowid](default-ids-hide-rows-from-poller.md)
- [A deferred `BEGIN IMMEDIATE` hid an outage, and let a backup in](deferred-begin-opens-nothing.md)
- [A table's definition, or a row of nulls, took gigabytes to read](definition-swells-console.md)
- [A sequence that was deleted by hand was merged as no serial run would have it](deleted-sequence-is-merged.md)
- [A pragma read a detached file, and its name could not be used again](detached-file-stays-in-the-way.md)
- [`diff` showed a default that no query gave](diff-invents-default-value.md)
- [`diff` said that nothing differed, and `blame` that a row had never existed](diff-misses-changes.md)
- [`diff --sql` stored extreme reals one bit off](diff-sql-changes-reals.md)
- [`diff` has to guess whether a column was renamed (since closed)](diff-wrong-around-added-columns.md)
- [A disk of another etcd group counted as the member's own](disks-of-another-group-counted.md)
- [A management command was left half done](django-command-is-left-half-done.md)
- [A copy of a Django connection ended the run of tests](django-copy-ends-the-run-of-tests.md)
- [Django stayed read-only after `reading()`](django-stays-read-only.md)
- [A Django `TestCase` with a mirror waited for its own lock](django-test-waits-for-its-mirror.md)
- [Django's tests wrote real tenants, or were denied](django-tests-write-real-tenants.md)
- [Three gaps in the Django backend](django-with-autocommit-off.md)
- [After one doubt, a process could read no earlier version until it restarted](doubt-bars-old-versions.md)
- [A transaction that a trigger had rolled back went on through the gateway](drizzle-failed-transaction-is-saved-by-half.md)
- [A drop ended the feed on a follower](drop-ends-feed-on-follower.md)
- [`drop --forever` said "Dropped for good" and deleted nothing](drop-forever-deletes-nothing.md)
- [A drop that got the date of an earlier one was undone by the next open](drop-with-same-date-is-undone.md)
- [A dropped database came back live from a backup](dropped-comes-back-live.md)
- [A dropped database's copy lacked its last window and settings](dropped-copy-lacks-last-settings.md)
- [A power cut brought deleted packs back for good](dropped-fork-leaves-packs-for-ever.md)
- [A dry run called a new database damaged](dry-run-calls-new-database-damaged.md)
- [A dry run that disagrees with SQLite could hide a conflict](dry-run-is-trusted-within-a-page.md)
- [`run` gives each machine every tenant's file (since closed)](each-machine-gets-every-tenant.md)
- [The embedded store hid a failing disk, and queued without bound for a stalled one](embedded-store-hides-failed-syncs.md)
- [A follower that lost its commit store stopped the source](emptied-follower-stops-source.md)
- [Huge empty files took a megabyte of memory each](empty-files-exhaust-server-memory.md)
- [A group without packs marked a bare mount point](empty-group-marks-bare-mount.md)
- [A source with no database could not be recovered](empty-source-is-not-recovered.md)
- [The empty transaction in place of a lost one ended too early, or never](empty-transaction-ends-at-wrong-time.md)
- [More ways in which work was confirmed after its transaction was lost](empty-transaction-is-missed-or-outstays.md)
- [A backup's encryption settings stopped the supervisors' Ceph](encryption-variable-stops-own-ceph.md)
- [The end of `follow` in a stall stops the source](end-of-follow-in-stall-stops-source.md)
- [`locks --end` exited with 0 without the holder's word](end-succeeds-without-word.md)
- [Commits that were under way as a token ended reported an unknown outcome (partly open)](ended-grant-leaves-outcome-unknown.md)
- [A transaction whose hold had been ended was run again, and saved](ended-hold-is-run-again.md)
- [A holder that was ended beside a cursor failed its next transaction too](ended-holder-fails-its-next-transaction.md)
- [An ended holder could commit an attached file, go on writing, or get a plain error](ended-holder-is-not-stopped.md)
- [In Node, a function that caught the end of its hold failed the next transaction too](ended-node-function-fails-the-next.md)
- [In plain mode, an ended holder that had written to FTS5 got other codes](ended-plain-holder-gets-other-errors.md)
- [A repeatable Python function whose hold was ended was called again](ended-repeatable-function-runs-again.md)
- [A transaction that had ended could be given the lock after a move](ended-transaction-gets-lock.md)
- [A tenant's endless trigger stalled `pagefold sql`](endless-trigger-stalls-sql.md)
- [`follow` copied an erased database back](erased-database-returns-to-follower.md)
- [An erased twin came back live](erased-twin-comes-back-live.md)
- [An erasure missed a lost database that a recovery had only fenced](erasure-misses-fenced-copy.md)
- [etcd's log was bounded by entries and not by bytes](etcd-log-fills-its-disk.md)
- [etcd's log kept an erased row without bound](etcd-log-keeps-erased-rows.md)
- [`recover` leaves no tombstone for a drop whose time is up (since closed)](expired-drop-gets-no-tombstone.md)
- [`export` followed another's link, and lost an access control list](export-borrows-rights.md)
- [An export opened a private file to everyone](export-opens-private-file.md)
- [`export` replaced a file that was made meanwhile, and left its own behind](export-replaces-new-file.md)
- [A write that the disk had failed was acknowledged](failed-fsync-is-acknowledged.md)
- [A failed import made an empty database later](failed-import-makes-database-later.md)
- [A recovery that had failed blocked every planned promotion](failed-recovery-blocks-promotion.md)
- [`recover --release` printed no report if the release failed](failed-release-hides-report.md)
- [A returned row of just over 16 MiB was lost if `TMPDIR` was unusable (since closed)](failed-spill-loses-returned-row.md)
- [A failed step left the ids changed](failed-step-leaves-ids-changed.md)
- [In Python, a failed transaction's queries succeeded without its own rows](failed-transaction-misses-own-rows.md)
- [A failed transaction in Node outlasted its request (since closed)](failed-transaction-outlasts-request.md)
- [A failover lost a row that `RETURNING` had given](failover-loses-returned-row.md)
- [A sound schema was called corrupt, or changed](false-corrupt-schema.md)
- [A crash, a long wait and two false errors in the extension](false-errors-beside-sqlites-features.md)
- [False refusals of `migrate` and `import`](false-refusals-of-migrate-and-import.md)
- [Recovered databases in two groups shared packs](family-split-across-groups-loses-packs.md)
- [A recovery on a new machine whose date was ahead collected all history](fast-clock-eats-recovered-history.md)
- [A date that is a little ahead refuses the oldest part of the window (since closed)](fast-clock-refuses-window.md)
- [An owner whose date had stepped ahead died before it was overruled](fast-owner-dies-before-verdict.md)
- [What a test of the functions that run once, and of the drivers' guards, found](faults-of-locked-functions.md)
- [A feed from a time passed over drops](feed-from-time-passes-over-drops.md)
- [The feed took an application's table for a full-text index](feed-leaves-out-own-table.md)
- [The feed mistook one break in a history for another](feed-mistakes-breaks.md)
- [The feed knew drops and undrops only from the log](feed-trusts-only-the-log.md)
- [The backup of a fenced source claimed times after the promotion](fenced-source-backup-claims-later-times.md)
- [A fenced source dropped a database that it could not open](fenced-source-drops-unopened.md)
- [`file:///mnt/backup` was taken for a relative path](file-url-backs-up-elsewhere.md)
- [A new process gave up after 2 s if the first server that it tried was down](first-contact-cuts-timeout.md)
- [A server's first creation failed for one damaged name, and held up other opens](first-creation-reads-too-much.md)
- [A cluster with no database refuses any pack store but its first (since closed)](first-start-fixes-the-store.md)
- [A link that came back during a promotion left two histories](flapping-link-outdates-attestation.md)
- [One flipped bit spread to a second member, and the sound one was erased](flipped-bit-spreads-and-loses-commit.md)
- [Commits that were folded could stay out of every checkpoint](fold-parted-from-checkpoint.md)
- [A large transaction lost to another table's sequence after a fold](folded-sequence-is-a-conflict.md)
- [A follower's backup had a database as live that the source had erased](follower-backup-keeps-erased-database.md)
- [The backup of a follower succeeded without acknowledged commits](follower-backup-lacks-commits.md)
- [A follower collected history that its source held](follower-collects-held-history.md)
- [`follow` dropped the only copy of a database that the source had lost](follower-drops-what-source-lost.md)
- [A follower's erasure was said to be refused after the source's](follower-erasure-says-deleted-already.md)
- [A follower in the middle of an upgrade ended holds, windows and drops early](follower-in-upgrade-goes-by-tally.md)
- [A follower's repair lost a dropped database](follower-repair-loses-dropped-database.md)
- [A follower's fork kept a purged row of its parent](followers-fork-keeps-purged-row.md)
- [Layers that overlapped, or a false count of free pages, passed `verify --all`](forged-manifest-passes-verify.md)
- [An admin could have a held database come back with another history](forged-packs-replace-held.md)
- [A fork or a copy of a template gave a new tenant deleted rows](fork-gives-tenant-deleted-rows.md)
- [`fork` left a hidden copy in the follower, and for good if it was interrupted](fork-leaves-hidden-copy.md)
- [A fork could take the id of a neighbour's packs](fork-overwrites-neighbours-packs.md)
- [A forked child hung on a mutex of its parent](forked-child-deadlocks.md)
- [Forked children drew the same random numbers](forked-children-draw-same-numbers.md)
- [`locks --end` said that a frozen holder was ended, and it then committed](frozen-holder-is-said-to-be-ended.md)
- [A frozen machine may end Ceph's guard too soon](frozen-machine-may-end-the-guard.md)
- [A standby that was frozen for seconds served an old copy of etcd](frozen-standby-serves-old-copy.md)
- [While Ceph is full, a gateway that is restarted does not come up (open)](full-ceph-is-unreadable-after-restart.md)
- [A lone server whose disk is full of history does not collect it (open)](full-disk-is-never-collected.md)
- [A commit that finds the log full ignores its busy timeout (open)](full-log-ignores-busy-timeout.md)
- [A scope that had filled its part of the log could not drop a database](full-log-refuses-drop.md)
- [A function without its lock could still change the schema](function-changes-schema-by-unguarded-read.md)
- [`transaction(db, fn)` returned though a caught error had undone its changes](function-confirms-lost-migration.md)
- [A repeatable function lost an update that it had read on a second connection](function-reads-on-second-connection.md)
- [`transaction(fn)` returned a value though nothing was saved](function-returns-after-rollback.md)
- [A function committed by what its thread had read](function-saves-what-its-thread-read.md)
- [Four ways past the guards of `transaction(fn)`](function-slips-past-guards.md)
- [A function wrote after its own empty commit](function-writes-after-own-empty-commit.md)
- [Functions stalled beside other work of their own process](functions-stall-beside-their-own-process.md)
- [A funnel hid that etcd had been put back from a copy](funnel-hides-etcd-put-back.md)
- [A lock that was dated ahead never ran out](future-lock-hangs-backup.md)
- [A lost record was not put back before one of format 4](gap-before-old-record-is-not-mended.md)
- [Gaps in the new guards of the packages, `migrate` and `import`](gaps-in-the-guards-of-packages-and-migrate.md)
- [A gateway that alone checked tokens let a fork's tenant read its parent's past](gateway-alone-shows-parents-past.md)
- [A view that gathered two transactions was left half done (since closed)](gathered-transactions-half-done.md)
- [A database that was given up came back live](given-up-database-comes-back-live.md)
- [Giving up a name dropped later commits](given-up-name-drops-later-commits.md)
- [A frozen waiter woke to a lock that it had already lost](grant-lapses-in-freeze.md)
- [After a reset, a holder's commit waited for its own lock](grant-on-replaced-link.md)
- [Under gevent, conflicting transactions stall their process (since closed)](greenlets-stall.md)
- [`transaction` returned with only the second half saved](half-a-function-is-reported-saved.md)
- [`transaction(fn)` returned with half of a later transaction saved](half-a-later-transaction.md)
- [A half-made change of monitors cost a sound one its store or its vote](half-made-changes-of-monitors.md)
- [A sound schema was called corrupt after an outage](half-schema-is-called-corrupt.md)
- [In an outage `run` did not count notes that were written by hand](handwritten-note-in-outage.md)
- [`PRAGMA user_version` could be stale beside a progress handler, or in plain mode](header-is-stale-with-no-hook-left.md)
- [A held database kept a follower from being repaired](held-database-ends-follower.md)
- [A database that was just over `--max-history-size` took no commit ever again](history-limit-never-lifts.md)
- [`--history` turned off the check for missing commits](history-option-hides-missing-commits.md)
- [The one writer's new table is busy in a file that is mostly free pages (open)](holder-is-busy-in-hollow-file.md)
- [A `locked` transaction was not told that it had lost the lock](holder-is-not-told-of-lost-lock.md)
- [Large commits still undid each other if their writers held locks](holders-large-commits-undo-each-other.md)
- [A pattern with no folder missed the next release, and a child took a copy for the database (since closed)](home-of-a-pattern-is-lost.md)
- [A cache disk that hung stopped folds, or all of a server's commits](hung-cache-disk-stops-commits.md)
- [One cell's hung pack store stopped the folds and commits of the others](hung-cell-stops-all-folds.md)
- [Large commits to a hung cell shut out the tenant's large commits in a healthy one (partly open)](hung-cell-takes-upload-memory.md)
- [`import` calls some sound files damaged (since closed)](import-calls-sound-files-damaged.md)
- [`import` made a private file readable in `/tmp`](import-exposes-private-file.md)
- [`import` gave new rowids to a file with `auto_vacuum`](import-renumbers-rowids.md)
- [`import` took a damaged computed or full-text index](import-takes-damaged-index.md)
- [`import` failed for a UTF-16 file with `auto_vacuum`, and left a copy that anyone could read](import-utf16-leaks-copy.md)
- [`integrity_check` reported a busy error as a finding (since closed)](integrity-check-gives-busy-as-row.md)
- [An interrupted `COMMIT` hung, or failed the next query](interrupted-commit.md)
- [An interrupted `drop` left the name listed](interrupted-drop-stays-listed.md)
- [An interrupted fork left the whole database in TMPDIR](interrupted-fork-leaves-file-after-purge.md)
- [After an interrupted reset, a driver's `commit()` succeeds with nothing saved (since closed)](interrupted-reset-loses-transaction.md)
- [A loop saved its old rows over another's commit](iterator-saves-over-anothers-commit.md)
- [A loop's `update()` overwrote another's commit](iterator-updates-by-old-row.md)
- [A JDBC pool could not write after a busy commit](jdbc-pool-cannot-write-after-busy-commit.md)
- [JDBC saved the later writes of a failed transaction alone](jdbc-saves-half.md)
- [A job outside `run` wrote a local file in the place of one that was named in full](job-writes-named-file-locally.md)
- [The link that bars a new file failed `chmod *`](journal-link-breaks-chores.md)
- [With `journal_mode=OFF`, half of a failed statement was committed](journal-off-commits-half-a-statement.md)
- [After a jump, a connection from another thread saved part of a failed transaction](jump-spoils-connection-at-same-address.md)
- [After a jump out of a busy handler, the thread's other connections saved transactions in part](jump-spoils-threads-other-connections.md)
- [A holder lost its lock when the key of its former token was removed](key-rotation-costs-renewed-lock.md)
- [Keys in a bucket's URL turned its encryption off](keys-in-url-drop-encryption.md)
- [A forced promotion lost a database whose copy was being replaced](killed-follow-loses-database-at-promotion.md)
- [A `recover` that was killed took its report of a loss with it](killed-recover-hides-loss.md)
- [Without our package, Knex confirmed a commit that had lost a conflict](knex-alone-confirms-lost-commit.md)
- [Knex confirmed a commit that had lost](knex-commit-loses-in-silence.md)
- [A transaction of Knex's that had lost went back into the pool](knex-loser-stays-in-the-pool.md)
- [A transaction that `knex.raw` or `node:sqlite` began lost other requests' confirmed writes](knex-raw-begin-loses-confirmed-writes.md)
- [A lone Knex write took a function's lock](knex-write-takes-lock-after-pause.md)
- [With `SQLITE_DEBUG`, SQLite 3.44 aborts if tracing is turned off beside an open statement (open)](known-debug-build-aborts-as-tracing-stops.md)
- [A database that was attached to one in memory answered from the past (since closed)](known-exclusive-mode.md)
- [After a busy inner `RELEASE`, the driver's `ROLLBACK TO` hides the real error (open)](known-failed-release-loses-savepoint.md)
- [A statement was run again after code of the application had seen its first run](known-function-write-is-lost.md)
- [A failed write to an R-tree kept its snapshot (since closed)](known-kept-snapshot.md)
- [A crash left an attached local file corrupt](known-local-file-traps.md)
- [Four losses in which SQLite gives the extension no say](known-losses-that-sqlite-hides.md)
- [A row that RETURNING had given was lost while the owner was sound (since closed)](known-returning-row-is-lost.md)
- [The lag left out dropped databases that were still to be copied](lag-ignores-dropped-databases.md)
- [A predicate lock that had lapsed was given back after a failover (since closed)](lapsed-predicate-lock-is-reclaimed.md)
- [A large commit makes the open transactions of other tables busy (open)](large-commit-makes-others-busy.md)
- [A large commit never got through a relay on a slow link](large-commit-never-passes-relay.md)
- [A large commit stopped the readers at every relay](large-commit-stalls-relayed-readers.md)
- [A large commit took its tenant down](large-commit-takes-tenant-down.md)
- [Many large commits of one tenant undid each other for minutes](large-commits-undo-each-other.md)
- [After `ROLLBACK TO` of a large statement, the next write is busy](large-rollback-to-is-busy.md)
- [A large transaction lost its tables at a pause, a new token or a move](large-transaction-loses-its-tables.md)
- [A test of creation in an outage failed now and then](last-witness-restarts-in-outage.md)
- [A cancel that was given up undid a later retirement](late-cancel-undoes-retirement.md)
- [The last copy of a pack was deleted as a cancelled retirement's leftover](late-copies-take-last-copy.md)
- [A copy that arrived after `retire-cell --cancel` was out of every erasure's reach](late-copy-outlives-cancel.md)
- [A cancelled retirement's copy stayed for good if its original had gone first](late-copy-outlives-its-original.md)
- [A late farewell left the source stopped](late-farewell-leaves-source-stopped.md)
- [Six finds that there was no time for](late-finds-on-fences-and-stamps.md)
- [Going back to disks that were mounted late leaves commits behind](late-mounted-disks-leave-commits-behind.md)
- [etcd disks that were mounted late were erased](late-mounted-disks-were-erased.md)
- [A name that `list` lacks can still appear](late-name-comes-after-list.md)
- [During an upgrade, a name that was found missing can still appear (open)](late-name-comes-during-upgrade.md)
- [The report of a lost row went to a call that ignored it](late-report-is-swallowed.md)
- [A request that was read late lifted a fence](late-request-lifts-fence.md)
- [Only a process's first batch locked its table](later-batches-do-not-lock-their-table.md)
- [A line of losers overflowed the stack](line-of-losers-overflows-stack.md)
- [A listed file was written locally on a machine that had no note (since closed)](listed-file-is-written-locally.md)
- [A local file among databases could not be written (since closed)](local-file-among-databases-cannot-write.md)
- [Any local user could read Ceph's keys and every tenant's pages](local-user-reads-cluster-keys.md)
- [A write to a local file committed alone after its transaction had failed](local-write-commits-alone.md)
- [A lock ended before its commit was durable](lock-ends-before-commit-is-durable.md)
- [A log among databases could not be rotated (since closed)](log-among-databases-is-not-rotated.md)
- [`migrate` of one tenant skipped a deleted step](lone-tenant-skips-deleted-step.md)
- [A Django request was left half done by a write outside a transaction (since closed)](lone-write-left-half-done.md)
- [Beside other writers, a transaction could not delete a row of over 4 MiB](long-row-cannot-be-deleted.md)
- [An insert of a row of over 4 MB was busy at once beside other writers](long-row-with-early-id-is-busy.md)
- [A program that looked for a file in an outage could not be stopped](look-in-outage-ignores-stop.md)
- [A loop caught an error that had ended its transaction, and committed the rest](loop-catches-error-and-commits-half.md)
- [A loop that copies an old value overwrites another's commit (open)](loop-copies-old-value-and-overwrites.md)
- [A loop that wrote as it read a cursor was left half done](loop-is-left-half-done.md)
- [A loop that had read its row again overwrote another's commit](loop-reads-row-again-and-overwrites.md)
- [With `autocommit=False`, a loop saved the later half of a lost transaction](loop-with-autocommit-false-saves-half.md)
- [Loops and jobs were left half done with no conflict](loops-are-busy-for-no-conflict.md)
- [A copy that failed changed the settings of one that had succeeded](losing-copy-changes-winners-settings.md)
- [A cluster that had lost a group forgot that it was upgraded](lost-group-forgets-upgrade.md)
- [A holder that had lost the lock and changed nothing was not told (since closed)](lost-mutex-commit-succeeds.md)
- [A backup without its README was taken for a pack store](lost-readme-changes-history.md)
- [A lost `RELEASE` costs a false I/O error later (since closed)](lost-release-fails-later-use.md)
- [A local file kept its part of an unsaved commit, if the super-journal was lost](lost-super-journal-keeps-unsent-part.md)
- [After a recovery from a live cluster, the time of a lost commit gave an older state](lost-times-answer-after-recovery.md)
- [`at=` answered by dates that were known to be wrong](measured-steps-are-forgotten.md)
- [Merges starved a slow writer that retried on new connections](merges-starve-reader.md)
- [The metrics port showed tenants' names to anyone](metrics-show-names.md)
- [`migrate` ran every step with foreign keys off, and did not say so](migrate-doubles-rows-without-foreign-keys.md)
- [`migrate` misread or refused ordinary folders](migrate-doubts-ordinary-folders.md)
- [`migrate` filled a tenant whose copy was unfinished](migrate-fills-unfinished-tenant.md)
- [`migrate` forgot the steps whose files were deleted](migrate-forgets-deleted-steps.md)
- [`migrate` guessed at other tools' folders](migrate-guesses-at-folders.md)
- [`migrate` skipped deleted steps, and gave a new tenant another order](migrate-votes-on-deleted-steps.md)
- [A migration that altered a table and dropped it unseen was not checked](migration-drops-altered-table.md)
- [A minority of wrong clocks deleted history and misdated commits](minority-of-clocks-moves-the-time.md)
- [A retired checkpoint passed for one that was missing](missing-checkpoint-gives-old-state.md)
- [A backup that lacked a pack lost its later commits, though the pack store had those versions](missing-pack-is-not-rebuilt.md)
- [After a change of the schema, a lone write to a virtual table was not run again (since closed)](module-write-after-schema-change.md)
- [A monitor that had been back for a moment was not waited for](monitor-that-was-back-keeps-a-permit.md)
- [With a short timeout, a move failed a large commit](move-fails-large-commit.md)
- [A move failed each open transaction that had loose ids](move-fails-open-insert.md)
- [SIGTERM or a move failed an open transaction that had no conflict](move-fails-open-transaction.md)
- [A move of 2 MB was refused with gigabytes free](move-needs-a-tenth-of-the-disk.md)
- [A disk with both stores was refused at a new path](moved-disk-of-both-stores-is-refused.md)
- [Moves brought about more moves](moves-bring-about-moves.md)
- [A writer that waited through many moves got an I/O error](moves-use-up-waiters-timeout.md)
- [Naming a SQLite was enough to have it trusted](named-sqlite-is-trusted.md)
- [After a `DETACH`, a pragma read the detached file's table](namesake-lets-pragma-read-detached-file.md)
- [Django's `@never_retry` was ignored on a method](never-retry-is-ignored.md)
- [A new ext4 disk never joined](new-ext4-disk-never-joins.md)
- [`blame` and `diff` invented changes when a table got another key](new-key-invents-changes.md)
- [Sound OSDs were formatted](new-monitors-erase-every-osd.md)
- [A new owner whose date had just stepped misdated commits, and nothing said so](new-owner-with-stepped-clock.md)
- [A reader that is paused as it begins loses its snapshot after 8 s (open)](new-snapshot-lapses-early.md)
- [A new stream answered by an earlier stream's schema](new-stream-sees-old-schema.md)
- [`CREATE TABLE` was busy beside other writers, as if it were a rollback](new-table-is-taken-for-a-rollback.md)
- [After a new token, an open waited out an outage](new-token-makes-open-wait.md)
- [The file of current pages had only a large database's oldest pages](newest-pages-never-enter-the-file.md)
- [A Node request answered inside a transaction that then lost (since closed)](node-answer-before-lost-commit.md)
- [A response that has begun through Koa's or Fastify's own object is repeated (since closed)](node-begun-response-is-repeated.md)
- [With a copy of `process.env`, Node wrote a local file](node-copied-env-writes-local-file.md)
- [The package for Node threw errors where nothing could catch them](node-errors-reach-no-handler.md)
- [A Node request that could not be repeated took no lock (since closed)](node-final-attempt-takes-no-lock.md)
- [A Node answer that is held can still go out, or be dropped for a request that succeeds (since closed)](node-held-answer-has-gaps.md)
- [`pagefold.load` returned, and the program wrote a local file](node-load-writes-local-file.md)
- [The package for Node misjudged sockets, web streams and a migration's own `COMMIT`](node-misjudges-streams-and-commits.md)
- [A second copy of the Node package fails in the same process (since closed)](node-package-loaded-twice.md)
- [Node repeated a function that had saved something elsewhere](node-repeats-committed-function.md)
- [A Node request met another's transaction, with one writer or under Knex](node-request-meets-anothers-transaction.md)
- [In Node, repeating one request erased another's write](node-retry-drops-other-request.md)
- [In Node, what was left of a lost attempt wrote beside its repeat](node-retry-saves-twice.md)
- [In Node, a job that scheduled its own next run grew slower each time](node-retry-slows-for-ever.md)
- [A script inside a Node transaction ruled out a repeat (since closed)](node-script-in-transaction.md)
- [`node:sqlite` lacked two cures that better-sqlite3 had](node-sqlite-backup-never-ends.md)
- [A URI with `writers=many` loses a joined write in Node](node-uri-with-many-writers-loses-joined-write.md)
- [Under `run` a note could be emptied](note-is-emptied-by-descriptor.md)
- [Nothing checks that a function is repeatable (open)](nothing-checks-a-repeatable-function.md)
- ["Now" went by the caller's clock](now-is-the-callers.md)
- [`query_only=-1` left a connection read-only](odd-query-only-sticks.md)
- [An older command dropped a manifest's new field](old-backup-drops-disputed-times.md)
- [An old cluster went on taking commits after its database was recovered (since closed)](old-cluster-commits-after-recovery.md)
- [Programs of 23cab19 met checkpoints that they could not read](old-commands-harm-newer-checkpoints.md)
- [An extension of 5645dc8 could corrupt a database through upgraded servers](old-extension-corrupts-through-new-servers.md)
- [An extension of version 4 was told to try a fenced source again](old-extension-is-busy-at-fence.md)
- [An old fork showed its parent's misdated commits](old-fork-shows-misdated-commits.md)
- [A newcomer stood in for the OSD that had the data](old-osd-wins-once-others-are-out.md)
- [Version 3's `recover` took an abandoned history](old-recover-takes-wrong-history.md)
- [A server of 5645dc8 keeps a source going that is cut off from `follow`](old-server-keeps-cut-off-source-going.md)
- [In an upgrade, a mistaken word lifted the fence of a promotion](old-server-lifts-fence-after-promotion.md)
- [A follower in the middle of an upgrade ends a hold early if its source is of release 0.2.0](old-source-and-follower-in-upgrade-end-hold.md)
- [A large transaction lost its tables as its first token expired](old-tokens-end-costs-table-lock.md)
- [`locks --end` said that a holder of 0.2.0 was ended, and its transaction was saved](older-holder-is-said-to-be-ended.md)
- [An older SQLAlchemy object gave a function's queries old data](older-object-answers-queries.md)
- [One full, read-only or slightly damaged disk kept the two sound machines down](one-bad-disk-keeps-cluster-down.md)
- [One cell that was down stopped every backup and `undrop`](one-cell-down-stops-all-backups.md)
- [One tenant's clock spoke for all, and a local writer had no second clock](one-clock-speaks-for-others.md)
- [Answers waited for another database's write, or for another tenant's throttle](one-database-delays-anothers-answers.md)
- [One election kept a busy etcd group down](one-election-keeps-group-down.md)
- [A listed file was not one database](one-file-one-database.md)
- [Two URLs of one etcd member counted as two replicas](one-member-counts-twice.md)
- [One tenant's record decided the order of others' steps](one-record-reorders-steps.md)
- [One stuck database made a short failover of another fail transactions](one-stuck-database-fails-anothers-failover.md)
- [One tenant's view hung the query of all](one-tenant-hangs-query.md)
- [A link that was broken one way stopped the pack store](one-way-link-hangs-packs.md)
- [The one writer was busy for the padding of its file (partly open)](one-writer-is-busy-for-padding.md)
- [An online index missed rows that had moved from one table to another](online-index-misses-moved-rows.md)
- [A server followed its only URL into another cluster](only-url-leads-to-other-cluster.md)
- [A query hung beside an integrity check that was not reset](open-check-hangs-reads.md)
- [An open count made `sqlite3_serialize` give a short image (since closed)](open-count-shortens-image.md)
- [The first time that an `INSERT … RETURNING` is left open, the next statements fail (partly open)](open-insert-fails-next-statement.md)
- [Retried opens kept a restarted server down](opens-keep-restarted-server-down.md)
- [A connection that was closed in good order lost a row that `RETURNING` had given (since closed)](orderly-close-loses-returned-row.md)
- [An outage counted twice against a waiting writer's timeout](outage-counts-twice.md)
- [An overloaded server handed databases to servers that could not read them](overload-moves-database-to-cold-server.md)
- [An overruled date hid a drop from the change feed](overruled-date-hides-drop.md)
- [An overruled date judged tokens and dated new databases](overruled-date-judges-tokens.md)
- [A wrong clock was overruled late, inexactly, or by the dead](overruling-is-late-and-inexact.md)
- [A large statement stalled after many that went as rows](own-reads-stall-transaction.md)
- [An application that logged its SQL lost our safeguards (since closed)](own-trace-callback-deafens.md)
- [The owner applied a change to whatever content its page had](owner-applies-change-to-other-content.md)
- [What owners kept for a tenant was charged to nobody](owners-memory-is-uncharged.md)
- [A commit that was refused as overloaded ignored its busy timeout](paced-commit-ignores-busy-timeout.md)
- [A cluster's own pack store was read as a backup](pack-store-taken-for-backup.md)
- [A padded file was measured and checked](padding-is-measured.md)
- [Writers that are validated by pages can starve beside those of rows (partly open)](page-writers-starve.md)
- [A panic left a process half alive](panic-leaves-process-half-alive.md)
- [Commits that waited for ids kept all of the log](parked-commits-stop-all-writers.md)
- [A lone insert whose row was left out of a partial unique index was busy at once](partial-index-insert-is-busy.md)
- [A server's pause of 10 s failed a new process's first open](pause-in-handshake-fails-open.md)
- [A paused backup deleted a pack that another run had counted on](paused-backup-deletes-needed-pack.md)
- [A paused server creates a database late, after it has been dropped (since closed)](paused-server-creates-database.md)
- [A server that was paused in an `undrop` or a `fork` wakes and undoes a later drop](paused-server-gives-name-back.md)
- [A paused source acknowledged a commit after a forced promotion](paused-source-acknowledges-after-promotion.md)
- [Nothing could be created while the voters' supervisors were paused](paused-supervisor-stops-creation.md)
- [PHP could never begin again after a late `ROLLBACK`](pdo-is-stuck-after-late-rollback.md)
- [PDO's `fetchAll()` gave only the first rows](pdo-list-is-cut-short.md)
- [PDO gave the id of a row that was not saved, and no later call failed](pdo-returning-is-lost-unheard.md)
- [In plain mode, a view's list was cut short](plain-pdo-list-of-view-is-cut.md)
- [In plain mode, a query interrupted the loop round it](plain-pdo-query-interrupts-its-loop.md)
- [Pools kept connections to a database that was gone](pools-stay-dead-after-undrop.md)
- [What a program printed to a closed stream went to the server](printing-reaches-the-server.md)
- [A query in a profile callback ended a failed transaction unseen](profile-callback-ends-transaction.md)
- [A query in a profile callback was an I/O error (partly open)](profile-callback-meets-our-pragma.md)
- [A paused `promote` missed that its fence had been lifted](promote-misses-lifted-fence.md)
- [A dropped copy answered for times that it had never heard of](promoted-copy-answers-past-its-end.md)
- [A follower that was promoted under a fast date refused good versions](promoted-follower-refuses-good-version.md)
- [A promoted follower refused the times of its own commits](promoted-follower-refuses-own-commits.md)
- [A promotion or a partial recovery forgot what it had not copied](promotion-forgets-what-is-absent.md)
- [A promoted follower answered by its source's slow clock](promotion-from-slow-clock.md)
- [A promotion pushed out the follower's own loans](promotion-pushes-out-followers-loan.md)
- [A planned promotion split a history in the backup](promotion-splits-history-in-backup.md)
- [A promotion splits the history of a dropped database](promotion-splits-history-of-dropped.md)
- [A proxy hid that etcd had been put back](proxy-hides-restart-of-etcd.md)
- [A purge overlooked the caches of some stopped servers](purge-forgets-stopped-caches.md)
- [Deleted rows' integer keys outlasted every purge](purge-keeps-integer-keys.md)
- [A purge succeeded while the follower kept the bytes](purge-misses-follower.md)
- [A purge in a follower missed copies that were nobody's relatives](purge-misses-followers-copies.md)
- [A purge left a deleted row in the first cell](purge-misses-packs-in-first-cell.md)
- [A purge missed relatives that had their own copies of its packs](purge-misses-parted-relatives.md)
- [A purge succeeded while a cancelled retirement's copy was on its way](purge-misses-retirements-late-copy.md)
- [A purge overlooked two caches, and waited for one that did not exist](purge-mistakes-caches.md)
- [A purge passed over forks that it could not name](purge-passes-over-forks.md)
- [An erasure succeeded and left the row](purge-succeeds-without-proof.md)
- [A purge took the source for its follower](purge-takes-source-for-follower.md)
- [Python's client saves the rest of a transaction after an error of the network (open)](python-goes-on-after-lost-connection.md)
- [Python's client saved the rest of a transaction that the gateway had ended](python-saves-half-a-transaction.md)
- [`query` altered its answers](query-alters-answers.md)
- [`query` could not read a token from a pipe](query-cannot-read-piped-token.md)
- [`query` gave partial totals while only some databases had come back](query-in-partial-recovery.md)
- [A query in a trace callback keeps `ALTER TABLE` busy](query-in-trace-callback-keeps-alter-busy.md)
- [`PRAGMA "main".page_count` counts the free pages (since closed)](quoted-page-count.md)
- [A read token could keep moving its database](read-token-moves-database.md)
- [A read token can stop its database's writers by keeping a snapshot open (open)](read-token-pins-history.md)
- [With `writers=one`, a transaction that only read kept the writers out (partly open)](reader-takes-the-lock.md)
- [Readers locked busy rows, and slowed the writers beside them](readers-lock-busy-rows.md)
- [Rebalancing gave databases away while the pack store was down](rebalancing-in-pack-outage.md)
- [What owners remember of their last commits was charged to nobody](recent-changes-are-charged-to-nobody.md)
- [`recover --verify` did not read a database that the backup lacked](recover-verify-skips-unbacked.md)
- [After a recovery, the file of current pages was filled for ever](recovered-database-never-fills-its-file.md)
- [A recovered drop outlasted its time](recovered-drop-outlasts-its-time.md)
- [A follower took writes after a recovery in place](recovered-follower-takes-writes.md)
- [A source that was recovered in place could not be followed again](recovered-source-cannot-be-followed.md)
- [A recovered source forgot that its fence was sealed](recovered-source-forgets-seal.md)
- [A fenced source took writes after a recovery in place](recovered-source-takes-writes.md)
- [`recover` called the old cluster without TLS](recovery-calls-in-clear-text.md)
- [`recover --from` a backup never asked about its running cluster](recovery-from-backup-of-live-cluster.md)
- [`recover --from` copied a live cluster with no word](recovery-from-live-store-never-asks.md)
- [A recovery lost its lock to the end of another, and went on without it](recovery-goes-on-without-lock.md)
- [After a recovery, an unfinished copy passed for a tenant](recovery-hides-unfinished-copy.md)
- [`query` skipped a database that `recover` had left out](recovery-leaves-names-out.md)
- [A recovery left a second group behind its stamp](recovery-leaves-second-group-behind.md)
- [With relays, a recovery lost far more than a minute, and then the log filled](recovery-loses-more-than-a-minute.md)
- [After a loss of etcd, `recover` passed over a cell that was not mounted](recovery-passes-over-unmounted-cell.md)
- [`recover --from` brought back live what a later region had dropped](recovery-revives-dropped-twin.md)
- [`recover --from` took an empty pack store, and repaired nothing](recovery-takes-empty-store.md)
- [`recover` took a brief unmount of the backup for damage](recovery-takes-unmount-for-damage.md)
- [A recovery gave a database its former window for good](recovery-undoes-shorter-window.md)
- [A refused blob kept `ALTER TABLE` failing](refused-blob-keeps-alter-failing.md)
- [`recover` took a firewall's refusal for proof that the old cluster had stopped](refused-call-is-no-proof.md)
- [A claim that was refused after a failover stops every writer](refused-claim-stops-all-writers.md)
- [A refused copy filled another's database when it was run again](refused-copy-takes-anothers-name.md)
- [A count that was interrupted beside a cursor left half of a transaction to be saved](refused-count-outlasts-rollback.md)
- [A refused fork entered another tenant's log](refused-fork-enters-neighbours-log.md)
- [A Node function that was refused for awaiting saved its second half](refused-function-goes-on-writing.md)
- [A grant that was refused at the last moment kept the lock for 3 s](refused-grant-keeps-the-lock.md)
- [An outcome was called unknown while the commit could still be saved](refused-question-leaves-commit-alive.md)
- [A request that was refused unread left its transaction open](refused-request-leaves-stream-open.md)
- [A paused server carries out an `undrop` that another has refused (since closed)](refused-undrop-is-carried-out.md)
- [A rehearsal failed another tenant's purge](rehearsal-fails-other-tenants-purge.md)
- [A rehearsal's fork was in another scope](rehearsal-in-another-scope.md)
- [A fork of a database that a relay had just taken over failed `verify` for good](relay-takes-over-without-digests.md)
- [One relay that was cut off from the pack store stopped all writers](relay-without-packs-stops-writers.md)
- [After a restart, relays came back one by one](relays-come-back-one-by-one.md)
- [Idle relays kept an owner that no application could reach](relays-keep-unreachable-owner.md)
- [Relays took a database from a sound owner](relays-undo-a-move.md)
- [`recover --from --release` deleted a fork that it had passed over](release-destroys-unrecovered-fork.md)
- [An admin could release a held database that was lost](release-ends-hold.md)
- [After two disasters, `recover` fails for a database that is not missing (open)](release-fails-for-ever.md)
- [`recover --release` failed though nothing was lost](release-fails-with-nothing-lost.md)
- [Writes succeeded in a transaction that had lost](release-lifts-poison.md)
- [`recover --release` left packs that had moved before a retirement](release-misses-packs-after-retirement.md)
- [`recover --release` fails for a dropped fork that it has itself passed over (open)](release-waits-for-expired-fork.md)
- [A commit with an attached file failed once a working directory had been removed](removed-folder-fails-commit.md)
- [A second server started on a folder whose lock file had been removed](removed-lock-file-admits-second-server.md)
- [Under `--never-asks`, Go removed a listed file and the next tenant got its rows](removed-note-comes-back-with-data.md)
- [`recover --from` takes a bare mount point for a new pack store (since closed)](repair-marks-bare-mount.md)
- [A repair passed over a dropped database that no checkpoint described](repair-passes-over-dropped-database.md)
- [A repair did nothing if the checkpoints were lost too](repair-without-checkpoint-exits-0.md)
- [Preparing a repeat changed what other threads were using](repeat-changes-shared-objects.md)
- [A repeat saved without what the lost call had taken](repeat-finds-inputs-used-up.md)
- [A repeat did not start from the first call's inputs](repeat-has-other-inputs.md)
- [A repeated view kept its change to a related user, and a deleted user's view failed](repeat-keeps-change-to-related-user.md)
- [Django kept the id of a content type that was never saved](repeat-keeps-lost-content-type.md)
- [A repeated function saved its object over the winner's row](repeat-keeps-lost-id.md)
- [Django's repeat saved the lost attempt's `request.user` (since closed)](repeat-keeps-lost-user.md)
- [Django's repeat kept what the lost attempt had refreshed, and its parents (since closed)](repeat-keeps-refreshed-values.md)
- [A batch that was run again began under the pragmas of its lost attempt](repeated-batch-keeps-its-pragmas.md)
- [A repeated `drop --forever` destroyed an earlier database of that name](repeated-erasure-destroys-other-database.md)
- [A repeated `undrop --replace` brought back what it had replaced](repeated-undrop-brings-back-stand-in.md)
- [`undrop --replace` swapped the other database back in when it was run again](repeated-undrop-swaps-back.md)
- [The gateway's `replace` read a blob as UTF-8 in a UTF-16 database](replace-differs-in-utf16.md)
- [`undrop --replace` dropped one database and could bring back neither](replace-over-limit-leaves-none.md)
- [A follower's replaced copy passed for a drop](replaced-copy-passes-for-drop.md)
- [Removing or replacing a listed file did nothing, and said nothing (since closed)](replaced-file-keeps-old-data.md)
- [A farewell failed once the source's servers had been replaced](replaced-servers-fail-farewell.md)
- [`migrate` gave a tenant step 4 without step 3](replaced-step-hides-deleted-one.md)
- [The replay of rows took a busy write to a temporary table for a bug, and then hung](replay-refuses-busy-local-write.md)
- [A request whose first effect came inside a transaction was left half done (since closed)](request-left-half-done.md)
- [A request in Node read, or joined, another's attempt (since closed)](request-meets-anothers-attempt.md)
- [After one boot in 1970, no drop ever ended](reset-clock-keeps-drops-for-ever.md)
- [A live holder lost its lock with its connection (since closed)](reset-connection-loses-lock.md)
- [A restart with a date that was ahead refused part of the window](restart-ahead-refuses-window.md)
- [After a restart with a date that is behind, a lone server refuses fresh versions (since closed)](restart-behind-refuses-window.md)
- [In Python, work ran again though its thread had saved something, or would](restart-repeats-threads-commit.md)
- [A server that had just started was not overruled when its date stepped (partly open)](restarted-server-not-overruled.md)
- [A lone server that kept crashing never took a write](restarts-keep-writers-out.md)
- [Pages that a file lost before a base were in no commit's list](restore-across-lost-interval-corrupts.md)
- [After a restore, an open connection kept a setting of FTS5 that had been undone](restore-leaves-stale-fts5-setting.md)
- [`import --retire` left the old file usable, and trusted its folder](retire-loses-writes.md)
- [A wrong pattern gave a retired file a new, empty database](retired-file-opens-empty-database.md)
- [A retired voter took commits along](retired-voter-takes-commits-along.md)
- [`retire-cell` gave each fork a whole copy, and stopped at a missing pack](retirement-copies-parent-for-each-fork.md)
- [A retirement wrote into bare mount points, and cells needed each other](retirement-passes-over-marks.md)
- [Steps of retirements overlapped, and none moved a database](retirements-overlap-and-move-nothing.md)
- [`pagefold.retry` failed beside an old Django or SQLAlchemy](retry-fails-beside-old-orm.md)
- [`@pagefold.retry` ran a function again after it had committed](retry-repeats-saved-transaction.md)
- [A row that a lone `RETURNING` had given could still be lost](returned-row-is-not-saved.md)
- [A row that Django saved outside a transaction kept other requests from being served again](returning-keeps-other-requests-from-repeating.md)
- [A cache that could not be lowered let `RETURNING` give a row far past the size limit (since closed)](returning-row-passes-size-limit.md)
- [With loose ids, `RETURNING` stayed under the exclusive lock](returning-stays-under-lock.md)
- [A server joined another cluster's etcd at a reused address](reused-etcd-address-takes-server.md)
- [`status` succeeded while a server went on taking a revoked token](revocation-not-taken-up.md)
- [A revoked token kept its connections, and with them a lock](revoked-token-keeps-lock.md)
- [A robbed group was kept down by the servers of other cells](robbed-group-is-kept-down-by-other-cells.md)
- [Robbed machines stopped a line of exact ids](robbed-holders-stop-the-line.md)
- [A `ROLLBACK` succeeded though a write before it was saved](rollback-succeeds-after-saved-write.md)
- [`ROLLBACK TO` after a lost commit over two files gives `SQLITE_DONE` (since closed)](rollback-to-gives-done.md)
- [Django confirmed orders that a busy `ROLLBACK TO` had undone](rollback-to-is-busy.md)
- [A change that `ROLLBACK TO` had undone was committed](rolled-back-changes-commit.md)
- [A routing session with a read-only replica was always busy](routing-session-with-read-only-replica.md)
- [`blame` and `diff` guessed at rows across a change of key](rows-guessed-across-a-change-of-key.md)
- [Statements with few rows and many pages took unbounded time and memory](rows-keep-every-page.md)
- [A listed file's connection reports a name that can't be opened (since closed)](run-gives-unusable-filename.md)
- [On a new machine a program took its database for new, and emptied it (since closed)](run-hides-existing-database.md)
- [`pagefold run` took minutes to start with hundreds of patterns](run-is-slow-with-many-patterns.md)
- [`pagefold run` made an ignored SIGPIPE fatal](run-makes-sigpipe-fatal.md)
- [What `pagefold run` needs and leaves got in the way](run-trips-over-its-own-signs.md)
- [`recover` missed a live cluster whose servers had the same names](same-pod-names-hide-live-cluster.md)
- [A write of what an old snapshot held succeeded, and was not saved](same-value-write-is-lost.md)
- [`save()` inside Django's `iterator()` is left half done](save-inside-iterator.md)
- [A script whose outcome was unknown was called "not run"](saved-script-is-called-not-run.md)
- [A program with a savepoint for each item was told that a lost transaction had committed](savepoints-go-on-after-lost-transaction.md)
- [A write beside slow changes of the schema waited many times its busy timeout (partly open)](schema-changes-outlast-busy-timeout.md)
- [Pragmas answered from a page 1 that no version has](schema-version-meets-skew.md)
- [A script that looked for its file before it called `run` set the database up again](script-looks-before-run.md)
- [A script's attachments reached past its transaction](script-reaches-past-its-transaction.md)
- [A script's time in the gateway grew with the square of its length](script-takes-square-of-its-length.md)
- [An ORM's own copy of better-sqlite3 wrote the listed file locally](second-better-sqlite3-writes-local-file.md)
- [A repeatable function that can't begin again is not guarded against a second connection's read (open)](second-connection-after-an-effect.md)
- [A second `follow` kept a source going that the first said had stopped](second-follow-keeps-source-going.md)
- [With a rack lost, the guard went up and stayed up](second-osd-restart-stops-cell.md)
- [A recovery under a date that was behind the last commit used version numbers twice](second-recovery-reuses-versions.md)
- [A second session kept the snapshot of a lost call](second-session-keeps-lost-snapshot.md)
- [With relays, a second session was not handed the first one's lock](second-session-loses-through-relays.md)
- [sqlite3_serialize gave zeros for a page (since closed)](serialize-leaves-out-pages.md)
- [The server filled its own disk's reserve](server-eats-its-disk-reserve.md)
- [Servers read Ceph with its admin's key](servers-read-ceph-as-admin.md)
- [A session with two binds was half saved, or lost updates](session-with-two-binds.md)
- [A setting can come after its command has failed, if the pack store stalls](setting-comes-after-stalled-pack-store.md)
- [Rows that share their overflow pages made `diff` take memory without bound](shared-overflow-swells-diff.md)
- [In an outage the shell's `.dump` gave 12 of 20,000 rows, and exited with 0](shell-dump-is-cut-short.md)
- [The shell's `.import` exited with 0 and saved nothing](shell-import-saves-nothing.md)
- [After a failed `.open` the shell's script ran in memory, and exited with 0](shell-runs-in-memory.md)
- [Safeguards were off under a VFS shim, and in a build that locks exclusively](shim-disables-safeguards.md)
- [With a short window, a purge succeeded though deleted integer keys were left](short-window-purge-keeps-keys.md)
- [A VACUUM that cut much off the file could never commit](shrinking-vacuum-never-commits.md)
- [A thread could panic as a server ended](sigterm-panics.md)
- [Two wrong clocks of five deleted history once two right machines were lost](silent-machines-leave-wrong-majority.md)
- [A silent name server kept a stopped server's process alive](silent-name-server-delays-stop.md)
- [Silent replicas confirmed that a key was absent](silent-replicas-confirm-absence.md)
- [Each silent waiter kept all writers out for 3 s](silent-waiters-stall-writers.md)
- [Sixteen backups elsewhere hid that a source had gone back](sixteen-backups-hide-a-history.md)
- [A clock that was seconds off dated commits](slightly-wrong-clock-is-not-overruled.md)
- [A clock that had been behind made collection delete young versions](slow-clock-eats-the-window.md)
- [One date could end a drop's window](slow-clock-makes-drop-final.md)
- [One of two machines steps far back, and takes a database over (open)](slow-clock-of-two-machines.md)
- [With one of three dates behind, versions are refused seconds before the window ends (since closed)](slow-clock-refuses-window.md)
- [A slow disk wedged a lone server that had many databases](slow-disk-wedges-lone-server.md)
- [Beside a backlog, a slow transaction that retried on new connections took 64 attempts](slow-retries-on-new-connections-starve.md)
- [A commit never got through a slow tunnel](slow-tunnel-never-commits.md)
- [The last commits of a crashed server that owned few databases reached no pack for minutes (since closed)](small-dead-owner-goes-unnoticed.md)
- [A thread with a very small stack crashes as it opens a database (partly open)](small-stack-crashes.md)
- [A snapshot moved under a leaf that its transaction had changed](snapshot-moves-under-changed-leaf.md)
- [A source that had gone back to 0.2.0 was attested while it ran](source-gone-back-is-attested-while-running.md)
- [A source that has gone back to 0.2.0 unseen is still attested](source-gone-back-unseen-is-attested.md)
- [A source that had lost its term resumed without the word](source-without-its-term-resumes-unasked.md)
- [A large update got an I/O error at every try](spilled-journal-ends-short.md)
- [A conflict was an I/O error for a large blob behind a local file](spilling-blob-is-io-error.md)
- [`pagefold sql` treated foreign keys otherwise than SQLite](sql-commits-broken-foreign-keys.md)
- [`pagefold sql` reported a failure for a file that it had applied](sql-fails-though-applied.md)
- [`pagefold sql` left indexes that were corrupt for the applications' SQLite (since closed)](sql-uses-another-sqlite.md)
- [Under SQLAlchemy, `PRAGMA foreign_keys=OFF` was ignored](sqlalchemy-ignores-foreign-keys-off.md)
- [Under SQLAlchemy, some queries took the lock, and some writers did not](sqlalchemy-locks-for-wrong-statements.md)
- [SQLAlchemy refused `BEGIN EXCLUSIVE` and `VACUUM`](sqlalchemy-refuses-begin.md)
- [A SQLAlchemy worker never saw another job](sqlalchemy-worker-never-sees-new-job.md)
- [A transaction that had asked for `data_version` committed after another](stale-data-version-saves-duplicates.md)
- [A source that stalled as `follow` started never stopped](stall-as-follow-starts-frees-source.md)
- [A stall passed for the end of `follow`](stall-passes-for-end-of-follow.md)
- [A log that was not being read stopped the server by halves](stalled-log-stops-server.md)
- [A standby served an old copy of etcd if the pack store was slow](standby-outruns-slow-pack-store.md)
- [A starved server was still given databases](starved-server-is-given-databases.md)
- [A starved server kept its databases](starved-server-keeps-databases.md)
- [Statements went unheard after a new trace callback](statements-go-unheard.md)
- [`status` succeeded with the pack store down](status-misses-dead-pack-store.md)
- [`status` succeeded before a revocation had taken effect](status-passes-before-revocation.md)
- [`status` could say that a sound group's replicas differ](status-says-replicas-differ.md)
- [After a step back of the date, a recovery lost over a minute and `status` passed](step-back-hides-recovery-lag.md)
- [After the dates had been behind, an expired time was answered](step-back-keeps-expired-time-open.md)
- [A step of the date gave a wrong state](step-of-date-gives-wrong-state.md)
- [A step read a file that it had detached](step-reads-detached-file.md)
- [A step saved the count that its second run saw](step-saves-second-runs-count.md)
- [A step was refused for a column named changes](step-with-column-named-changes-is-refused.md)
- [A stepped clock answered before it was overruled](stepped-clock-answers-before-verdict.md)
- [A stopped feed repeated its lines](stop-signal-repeats-lines.md)
- [A stopped second `follow` left the source stopping](stopped-standby-leaves-source-stopping.md)
- [Stopping `follow` stopped a lone source that was named by its host](stopping-follow-stops-named-source.md)
- [A stopping server kept all writers from the lock while it waited for one database's](stopping-server-stalls-other-database.md)
- [A store without its first pages proved no commit](store-without-first-pages-proves-nothing.md)
- [Idle strangers cut a supervisor off](stranger-jams-supervisor.md)
- [A request's lock kept out its own second connection](stray-commit-blocks-second-connection.md)
- [In Python, a streamed response's transactions take no lock (since closed)](streamed-response-takes-no-lock.md)
- [A supervisor did not notice that a server's chores had stopped](stuck-chores-go-unnoticed.md)
- [Once `temp` was open, `BEGIN IMMEDIATE` went by pages](temp-ends-rows.md)
- [A copy of a template lost its exact tables, `secure_delete` and `idle-lock`](template-loses-settings.md)
- [A tenant named `ann~1` opened Ann's database](tenant-name-opens-anothers-database.md)
- [A tenant's admin could take the loans that are meant for backups](tenant-takes-backups-loans.md)
- [A text with "; create" made a missing database, and a column's name broke a cursor](text-in-script-makes-database.md)
- [A blocked signal killed the program](thread-takes-blocked-signal.md)
- [In Python, threads that wrote for one request locked each other out](threads-of-one-request-lock-each-other-out.md)
- [A holder whose tenant is held back can miss the grace period of a failover](throttled-holder-misses-failover.md)
- [A time lost its fraction, or its zone](time-loses-its-fraction.md)
- [In Python, a query that failed gave its first rows and no error](timer-hides-query-error.md)
- [A timer's signals defeated the timeouts](timer-signal-hangs-commit.md)
- [A storm of TLS handshakes never ended](tls-reconnect-storm-never-ends.md)
- [A fork that was made without a token kept deleted rows, and a cleared one was not in its parent's log](tokenless-fork-keeps-deleted-rows.md)
- [Tools called sound files damaged](tools-misjudge-files.md)
- [A store that lost power in a write proved nothing](torn-store-proves-nothing.md)
- [What a trace callback did on its own connection went unseen](trace-callback-uses-connection.md)
- [RETURNING under a trace callback held up every writer (partly open)](traced-returning-holds-up-writers.md)
- [`pagefold.transaction` could not win after a conflict (partly open)](transaction-helper-never-wins.md)
- [A Node transaction stalls while it awaits a job that is in `retry` (open)](transaction-waits-for-its-own-job.md)
- [Every fork began with a version that nobody had committed](trial-fork-has-another-version.md)
- [A listing that was cut short emptied a backup](truncated-listing-empties-backup.md)
- [Two backups of a follower each deleted the checkpoint that the other kept](two-backups-delete-both-checkpoints.md)
- [A transaction over a Pagefold database and a local file is saved by half (since closed)](two-files-commit-by-half.md)
- [A holder that had lost the lock worked on beside the next](two-holders-of-the-lock.md)
- [Two cells whose pack stores hang can have a healthy cell's commits refused (open)](two-hung-cells-refuse-a-third.md)
- [Two callers were both told that they had made one database](two-sign-ups-get-one-database.md)
- [Two stalls that the packages' guards have brought (open)](two-stalls-of-the-packages-guards.md)
- [TypeORM went on in a transaction that an error had rolled back](typeorm-goes-on-after-lost-transaction.md)
- [TypeORM transactions that began together took time by the square of their number](typeorm-line-is-quadratic.md)
- [Our errors made TypeORM lose count of its transactions](typeorm-loses-count.md)
- [TypeORM mixes up transactions that overlap (its own bug, partly worked round)](typeorm-mixes-up-transactions.md)
- [TypeORM confirmed a transaction and rolled it back with another](typeorm-nests-unrelated-transactions.md)
- [A refused TypeORM write undid the save that followed a rollback](typeorm-refusal-undoes-failure-log.md)
- [One request's TypeORM rollback undid half of another's transaction](typeorm-rollback-ends-anothers.md)
- [A failed TypeORM transaction saved its other items' writes](typeorm-saves-writes-behind-its-rollback.md)
- [A driver's ROLLBACK failed, and it never committed again (partly open)](typeorm-stops-committing.md)
- [A TypeORM write was rolled back with a transaction that was not its own](typeorm-write-lands-in-anothers-level.md)
- [TypeORM's statements missed a BEGIN that was not awaited](typeorm-writes-behind-unawaited-begin.md)
- [A conflict of a write that changed nothing gives `SQLITE_INTERRUPT`](unchanged-write-is-interrupted.md)
- [`migrate` missed nine undo headings, and one tie of numbers](undo-half-under-more-headings.md)
- [`migrate` ran undoing halves, and refused harmless titles](undo-half-without-english-heading.md)
- [`undrop` after a promotion took an earlier tenant's database](undrop-after-promotion-takes-erased.md)
- [An `undrop` during a `backup` failed it with a false report of damage](undrop-fails-backup.md)
- [After a recovery, `undrop` went by wrong dates of drops](undrop-goes-by-dates.md)
- [After a clock step, `undrop` took an earlier drop of a name for the last (since closed)](undrop-takes-earlier-drop.md)
- [A transaction's name was ignored just after a trace callback was set](unheard-begin-loses-name.md)
- [An unheard `COMMIT` succeeded with nothing saved](unheard-commit-saves-nothing.md)
- [In plain mode, an outage alone ended a transaction at an unheard reset](unheard-reset-gives-up-in-outage.md)
- [A query read the past after an unheard rollback by a temporary R-tree](unheard-rollback-keeps-snapshot.md)
- [In plain mode with a trace callback, a commit saves only the later items](unheard-savepoint-ends-nesting.md)
- [A file that was never imported opened as empty, with no warning](unimported-file-opens-empty-in-silence.md)
- [A look after an unknown outcome could still be wrong](unknown-commit-is-not-final.md)
- [A drop whose outcome was unknown was carried out after its caller had looked](unknown-drop-comes-later.md)
- [An unknown outcome gave a plain `SQLITE_IOERR`](unknown-outcome-loses-its-code.md)
- [A copy that was never named stopped `follow` and `promote` for good](unnamed-copy-stops-follow.md)
- [`status` succeeded while a server could not read its keyring](unreadable-keyring-passes-status.md)
- [A server that could not read its keyring went on taking a revoked token](unreadable-keyring-takes-revoked-token.md)
- [A mark that could not be read counted as none](unreadable-mark-founds-group-anew.md)
- [A commit beside a second database is busy for an unrelated one (since closed)](unrelated-commit-makes-busy.md)
- [With `synchronous=OFF` on Pagefold's file, a crash still saved half of a commit](unsynced-commit-is-saved-by-half.md)
- [An upgrade deleted a user's fork for its name](upgrade-deletes-fork-with-reserved-name.md)
- [An upgrade forgot that a group had been founded anew](upgrade-forgets-refounding.md)
- [An upgraded region became a second writer after a recovery](upgraded-region-forgets-ties.md)
- [Uploads and predicate locks passed the limits on size](upload-passes-size-limits.md)
- [A driver that takes no URIs wrote a local file called `file:shop?vfs=pagefold`](uri-becomes-local-file.md)
- [Late disks were erased once the new group had a database](used-group-erases-late-disks.md)
- [VACUUM failed after a recovery around a missing pack](vacuum-fails-after-salvage.md)
- [A name that had vanished from one store and its copy was created anew](vanished-name-is-created-anew.md)
- [A record that vanished from one store spread to a second, and the sound one was erased (since closed)](vanished-record-spreads.md)
- [`verify --all` failed on a busy database that was older than its window](verify-all-never-passes.md)
- [`recover --verify` failed for a database that was dropped for good while it ran](verify-fails-beside-drop.md)
- [`recover --verify` passed a database whose checkpoints were lost with its packs](verify-passes-lost-packs.md)
- [`recover --verify` undid a drop](verify-undoes-drop.md)
- [A container's uptime could end a window in a backup](virtual-uptime-ends-backup-window.md)
- [`gc` on a machine whose date is ahead collected history inside the window](vouching-eats-the-window.md)
- [Waiters and idle connections used up the memory that a holder needed](waiters-use-up-memory.md)
- [A waiting commit used loose ids after they had been made exact](waiting-commit-uses-loose-ids.md)
- [A `follow` that waited for its source through a promotion never fenced it](waiting-follow-never-fences.md)
- [Opens that waited for a dead store kept a tenant's healthy databases from being opened](waiting-opens-shut-tenant-out.md)
- [`journal_mode=WAL` left the journal off](wal-leaves-journal-off.md)
- [The operator's word at the source left an attestation standing](word-at-source-outdates-attestation.md)
- [A worker thread's second driver writes the listed file locally (open)](worker-writes-listed-file-locally.md)
- [A busy write after an integrity check could not be tried again](write-after-check-is-called-read-only.md)
- [A write at a fence was an I/O error](write-at-fence-is-io-error.md)
- [In PHP and Node, a write was saved between a failure and its `ROLLBACK`](write-before-late-rollback.md)
- [A write beside a long migration failed with `SQLITE_SCHEMA` (partly open)](write-beside-migration-gives-schema-error.md)
- [Beside a migration, a write to an attached database starved, and others were busy early](write-beside-migration-starves.md)
- [A long file of free pages hung `verify --all`](writer-hangs-verify-all.md)
- [A writer could make `verify` report damage](writer-makes-verify-report-damage.md)
