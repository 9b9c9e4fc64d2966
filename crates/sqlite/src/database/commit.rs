//! A commit, from the lock that SQLite asks for first to its second phase, alone or beside other files.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use pagefold_callbacks::{FORKED, Failure, HostView, StatementView, must_forget_savepoints, sql};
use pagefold_client::{Error, process_id};
use pagefold_format::header::Header;

use super::{Database, TWO_DATABASES};
use crate::ffi;
use crate::host::{Host, Schema, Statement};

const NO_JOURNAL: &str = "journal_mode is OFF for this attached database, so a failed statement could not have been \
    undone; nothing was saved in it, so ask for DELETE or MEMORY";

const HALF_SAVED: &str =
    "the commit has failed, but a local file in WAL mode or with no journal has saved its part";

const NO_SUPER_JOURNAL: &str = "with synchronous=OFF or journal_mode=MEMORY a crash could save this database without the local \
    file; nothing was saved, so do without that setting, or attach the file before the transaction begins";

const NOT_KEPT_OPEN: &str = "the transaction has been rolled back, since it could not be kept open safely";

/// A busy handler that goes on asking for a commit that has lost is stopped after this long.
const LONGEST_REFUSAL: Duration = Duration::from_secs(120);

impl Database {
    /// SQLite is about to write its first page to the file. At a commit it tells every file so before any commits, be it
    /// one with nothing to write. So this is where to fail if `SQLITE_FCNTL_SYNC` would come too late, or not at all.
    pub(super) fn before_writing_out(&mut self, host: &Host) -> Result<(), Error> {
        let has_journal = host.schema().is_some_and(|it| it.has_journal());
        let has_changes = has_journal && !self.had_journal;
        // Any changes that have no journal would be refused there.
        let may_have_changes = has_journal || self.may_lack_journal() && !may_be_half_undone(host);
        // A lone statement hears of a failure at the second phase, unless several files commit.
        let is_commit = host.is_committing()
            || host.autocommit() && host.has_other_writer() && !host.running().any(Statement::begins);
        // If there turns out to be nothing to sync, this one is checked too late for any other database, be it later or in
        // memory. So `COMMIT` is checked now as a reader, and any changes are validated at the sync as well.
        // The later check can be busy only if the trace callback is there to keep a transaction open.
        let is_unheard = host.is_committing() && self.machine.stepping().is_none();
        let may_skip_sync = is_commit && !has_changes && (!host.is_alone() || is_unheard);
        // If the cache is spilling inside a transaction, there is no telling which files it will go on to write.
        let has_other_file = host.has_other_writable_file();
        let needs_lock = has_other_file
            || host.forbids_busy_sync()
            || !host.autocommit() && host.may_forbid_busy_sync()
            || may_skip_sync && !host.is_committing();
        if may_have_changes && !needs_lock && !may_skip_sync
            || !may_have_changes && (!is_commit || host.is_checking_index())
        {
            return Ok(());
        }
        self.heed_tracker();
        self.machine.check()?;
        if !may_have_changes || !needs_lock {
            return self.connection.check_as_reader().and_then(|()| self.connection.check_lock());
        }
        // As a rule it has had the lock since its first write. But the other file may have been attached since.
        self.connection
            .make_exclusive(has_other_file, &mut self.waiter)
            .inspect_err(|_| self.wants_exclusive = !has_other_file)?;
        if has_other_file {
            self.connection.insist_on_lock();
        }
        self.connection.check_lock()?;
        // The cache is only spilling, and the `COMMIT` will be heard to start.
        if !host.autocommit() && self.machine.stepping().is_some() {
            self.connection.note_between_commits();
        }
        Ok(())
    }

    /// Whether a local file that commits before this one may have been changed. `BEGIN IMMEDIATE` opens them all for
    /// writing. A change opens the journal, if there is to be one, and a write-ahead log is always open.
    fn is_behind_changes(&self, host: &Host) -> bool {
        let is_journal_a_sign = self.earlier_files_have_journals && self.has_heard_all();
        host.earlier_files().any(|file| file.is_writing() && (file.has_journal() || !is_journal_a_sign))
    }

    /// That has been busy, and waiting would not help. If SQLite can't be told so, it asks until its busy handler tires.
    pub fn after_busy_lock(&mut self) -> Result<(), Failure> {
        let waited = self.first_refused.get_or_insert_with(Instant::now).elapsed();
        let may_never_tire = waited > LONGEST_REFUSAL || self.guards.are_interrupted;
        self.after_busy_commit().or_else(|failure| match failure.code {
            ffi::BUSY if !self.waiter.handler.decline_once() && may_never_tire => self.end_at_commit(),
            _ => Err(failure),
        })
    }

    /// A commit has been busy, and the transaction has been poisoned since. It stays open only if something will stop its
    /// writes: `query_only`, or else the trace callback.
    pub fn after_busy_commit(&mut self) -> Result<(), Failure> {
        match self.lets_writes_through() && self.machine.stepping().is_none() {
            true => self.end_at_commit(),
            false => Err(Failure::quiet(ffi::BUSY)),
        }
    }

    fn end_at_commit(&mut self) -> Result<(), Failure> {
        let host = self.host.ok_or(Failure::quiet(ffi::INTERRUPT))?;
        let failure = self.machine.end_at_commit(&host, ffi::INTERRUPT, NOT_KEPT_OPEN);
        Err(self.note_unsaved(failure))
    }

    /// SQLite has written all that it has, for a commit or for a rollback. If there is a super-journal, `waits` puts the
    /// commit off until its deletion, if it can.
    ///
    /// SQLite makes none if the only local file has `synchronous=OFF`. It then writes all files, and goes
    /// through their second phases in order. So the main database can wait for its own, which is the first.
    pub fn sync(&mut self, waits: Option<impl FnOnce(&[PathBuf]) -> bool>) -> Result<(), Failure> {
        let Some(header) = self.machine.sync()? else { return Ok(()) };
        if self.is_blank() {
            self.connection.rollback();
            self.machine.note_saved(&header);
            self.machine.distrust_cache();
            return Ok(());
        }
        let can_follow = |it: Schema<'_>| it.is_local_file() && it.is_writing() && it.can_be_undone();
        if self.may_forgo_super_journal
            && waits.is_none()
            && self.host.is_some_and(|host| {
                host.has_main_file() && host.others().any(can_follow) && host.others().all(|it| !is_saved(it))
            })
        {
            return Err(self.note_unsaved(Failure::new(ffi::ERROR, NO_SUPER_JOURNAL)));
        }
        // One that is known to fail does so now, while its transaction can stay open.
        if self.host.is_some_and(|host| host.others().any(can_follow))
            && self.machine.check().is_ok()
            && !self.another_is_written()
            && !self.host.as_ref().is_some_and(may_be_half_undone)
            && self.connection.check_lock().is_ok()
        {
            let is_main = |host: Host| host.schemas().next().is_some_and(|main| main.is_this_file());
            self.waits_for_second_phase = waits.is_none() && self.host.is_some_and(is_main);
            // Only then is the super-journal not beside a local file, and SQLite has yet to come to any of those.
            let main = self.host.filter(|host| is_main(*host));
            let ahead = Vec::from_iter(
                main.iter().flat_map(Host::others).filter(|it| can_follow(*it)).map(|it| it.journal()),
            );
            if waits.map_or(self.waits_for_second_phase, |waits| waits(&ahead)) {
                return Ok(());
            }
        }
        let behind = self.host.filter(|host| self.is_behind_changes(host));
        if behind.is_some() {
            self.connection.owe_commit();
        }
        self.commit(header).map_err(|failure| {
            // A retry would write the local file twice.
            let failure = match behind
                .or(self.host.filter(Host::forbids_busy_sync))
                .filter(|_| failure.code == ffi::BUSY)
            {
                Some(host) if behind.is_some() && host.earlier_files().any(is_saved) => {
                    self.machine.end_at_commit(&host, ffi::IOERR_WRITE, HALF_SAVED)
                }
                Some(host) if host.forbids_busy_sync() => {
                    self.machine.end_at_commit(&host, ffi::IOERR_WRITE, NOT_KEPT_OPEN)
                }
                Some(host) => {
                    let failure = Failure { code: ffi::BUSY_SNAPSHOT, ..failure };
                    self.machine.confirmation_failed(Some(&host), failure, true)
                }
                None => failure,
            };
            self.note_unsaved(failure)
        })
    }

    /// Makes the commit that has waited. If that fails SQLite must roll back, since the other files' journals are complete.
    pub fn commit_last(&mut self) -> Result<(), Failure> {
        let (Some(header), Some(host)) = (self.machine.sync()?, self.host) else {
            return Err(Failure::new(ffi::IOERR_WRITE, NOT_KEPT_OPEN));
        };
        let is_half_saved = host.others().any(is_saved);
        if is_half_saved {
            self.connection.owe_commit();
        }
        self.commit(header).map_err(|failure| {
            let failure = match failure.code {
                ffi::BUSY if is_half_saved => self.machine.end_at_commit(&host, ffi::IOERR_WRITE, HALF_SAVED),
                // With `SQLITE_DEBUG`, SQLite asserts that a deletion fails in no other way. At the second phase it has no
                // journal left, and only an I/O error makes it drop the pages that were not saved.
                code if code & 0xff != ffi::IOERR
                    && (host.forbids_busy_sync() || self.waits_for_second_phase) =>
                {
                    self.machine.end_at_commit(&host, ffi::IOERR_WRITE, NOT_KEPT_OPEN)
                }
                ffi::BUSY => {
                    let failure = Failure { code: ffi::BUSY_SNAPSHOT, ..failure };
                    self.machine.confirmation_failed(Some(&host), failure, true)
                }
                _ => failure,
            };
            self.note_unsaved(failure)
        })
    }

    /// Whether all that is being committed is the first page that `BEGIN IMMEDIATE` makes in an empty database.
    fn is_blank(&self) -> bool {
        self.blank_at.is_some() && self.blank_at == self.machine.stepping()
    }

    /// SQLite is about to be told that its commit has failed in this way.
    pub(super) fn note_unsaved(&mut self, failure: Failure) -> Failure {
        let Some(host) = self.host else { return failure };
        self.machine.note_unsaved(&host, &failure, self.connection.is_predicate_locked());
        if must_forget_savepoints(&host, &failure) {
            host.execute(c"BEGIN");
        }
        failure
    }

    /// SQLite is about to tell the application that it has committed.
    pub fn confirm(&mut self) -> Result<(), Failure> {
        if self.waits_for_second_phase {
            self.commit_last()?;
        }
        // Another database may have been saved by now, and then it is too late to say that nothing was.
        let is_alone = self.host.is_none_or(|host| host.is_alone());
        let mut needs_pages = false;
        let check = || {
            if self.host.is_some_and(|host| host.is_checking_index()) {
                return Ok(());
            }
            let checked = self.connection.check_as_reader();
            needs_pages = matches!(checked, Err(Error::Busy(_))) && self.connection.retries_by_pages();
            checked?;
            if is_alone { self.connection.check_lock() } else { Ok(()) }
        };
        let confirmed = self.machine.confirm(check).inspect(|()| self.leftover.note_commit());
        // It has written nothing, and has failed only for going as rows, as with an id that it never used.
        if let Some(host) = self.host.filter(|host| needs_pages && !self.machine.commits_for_another(host))
            && self.rerun.allows(&host, &mut self.waiter)
        {
            self.machine.tracker.expect_rerun();
            return Err(Failure::quiet(ffi::SCHEMA));
        }
        // Nothing has been able to ask about the lock beforehand.
        let is_unchecked = !is_alone && self.machine.stepping().is_none() && !self.machine.is_saved();
        if confirmed.is_ok()
            && is_unchecked
            && let Err(error) = self.connection.check_lock()
        {
            self.machine.note_lost_lock(&error);
        }
        confirmed.map_err(|failure| self.machine.confirmation_failed(self.host.as_ref(), failure, is_alone))
    }

    fn commit_failed(&mut self, error: Error) -> Failure {
        self.machine.commit_failed(self.host.as_ref(), error)
    }

    fn commit(&mut self, header: Header) -> Result<(), Failure> {
        self.refuse_exclusive_mode(ffi::IOERR_WRITE)?;
        if self.writer != process_id() {
            return Err(Failure::new(ffi::ERROR, FORKED));
        }
        let is_for_another = self.host.is_some_and(|host| self.machine.commits_for_another(&host));
        let had_failed = self.machine.check().is_err();
        if let Some(host) = &self.host {
            let answered = host.running().find(|it| it.answers_before_it_ends()).and_then(Statement::sql);
            if let Some(text) = answered {
                self.connection.learn_of_early_answer(sql::fingerprint(text), !self.is_shared);
            }
            // A blob has no rows, and what was written to it is owed from here on.
            if self.connection.is_predicate_locked()
                || is_for_another
                || host.running().any(Statement::answers_before_it_ends)
            {
                self.connection.owe_commit();
            }
            let account = self.machine.tracker.note_commit(host, self.connection.is_predicate_locked());
            self.account(Some(account));
        }
        self.heed_tracker();
        if let Err(reason) = self.machine.check() {
            // It has failed only now, as it ended, and only for going as rows. Nothing has been sent.
            let needs_pages =
                !had_failed && matches!(reason, Error::Busy(_)) && self.connection.retries_by_pages();
            if let (true, Some(host)) = (needs_pages && !is_for_another, &self.host)
                && self.rerun.allows(host, &mut self.waiter)
            {
                self.machine.tracker.expect_rerun();
                return Err(Failure::quiet(ffi::SCHEMA));
            }
            return Err(self.commit_failed(reason));
        }
        if header.auto_vacuum {
            // The commit that first makes the pointer maps has no lock. It too must directly follow its snapshot.
            self.connection.insist_on_lock();
        }
        // One that has waited for the second phase was checked at its sync, while it still had its journal.
        if !self.waits_for_second_phase && self.host.as_ref().is_some_and(may_be_half_undone) {
            return Err(Failure::new(ffi::ERROR, NO_JOURNAL));
        }
        if !self.waits_for_second_phase && self.another_is_written() {
            return Err(Failure::new(ffi::ERROR, TWO_DATABASES));
        }
        // SQLite shortens a file only after its commit point.
        let size = u64::from(header.page_count) * header.page_size.bytes() as u64;
        let shortened =
            if (1..self.connection.size()).contains(&size) { self.connection.truncate(size) } else { Ok(()) };
        let commits = self.connection.stats().commits;
        self.waiter.commit_wait = self.wait_of_commit();
        let result = shortened.and_then(|()| self.connection.commit(&mut self.waiter));
        if self.connection.stats().commits > commits || matches!(result, Err(Error::Unknown(_))) {
            crate::unreported::note_commit();
        }

        let may_succeed_at_once = match &result {
            Err(Error::Busy(_)) => self.connection.retries_by_pages(),
            result => matches!(result, Err(Error::Conflict { .. })),
        };
        // Only the statement that is ending would run again.
        if let (true, Some(host)) = (may_succeed_at_once && !is_for_another, &self.host)
            && self.rerun.allows(host, &mut self.waiter)
        {
            self.machine.tracker.expect_rerun();
            return Err(Failure::quiet(ffi::SCHEMA));
        }
        result.map_err(|error| self.commit_failed(error))?;
        self.machine.note_saved(&header);
        self.unsaved_transaction.take_if(|it| *it == self.transaction);
        self.machine.forgo_rollback();
        self.look_for_obstacle();
        Ok(())
    }

    /// Whether the transaction has changed another Pagefold database too.
    ///
    /// `BEGIN IMMEDIATE` opens every database for writing, and changes stay in SQLite's cache until their
    /// file's turn to commit. The only sign of them is an open journal, unless journals are off.
    fn another_is_written(&self) -> bool {
        let Some(host) = &self.host else { return false };
        host.others().filter(|other| other.is_writing()).any(|other| {
            other.ask(|it| (!it.is_blank()).then(|| it.may_lack_journal())).flatten().is_some_and(
                |may_lack_journal| {
                    other.has_journal()
                        || may_lack_journal
                        || self.may_lack_journal()
                        || host.schemas().any(|schema| schema.is_this_file() && !schema.has_journal())
                },
            )
        })
    }

    pub fn may_lack_journal(&self) -> bool {
        let is_deaf = self.is_unguarded && !self.has_heard_all();
        let guess = self.may_lack_journal || self.mailbox.may_lack_journal() || is_deaf;
        guess && self.host.as_ref().and_then(Host::pager).is_none_or(|pager| pager.has_no_journal())
    }

    pub fn note_journal_mode(&mut self, mode: &str) {
        // An attached database may be leaving an OFF that it was given, unseen, along with the others.
        let attached =
            self.host.is_some_and(|host| host.schemas().next().is_some_and(|main| !main.is_this_file()));
        self.may_lack_journal |= attached || "off".starts_with(mode);
    }
}

/// Whether it is a local file whose part of the commit nothing can undo.
fn is_saved(schema: Schema<'_>) -> bool {
    schema.is_local_file() && schema.is_writing() && !schema.can_be_undone()
}

/// Whether this commit has had no journal, and so may hold half of a statement.
fn may_be_half_undone(host: &Host) -> bool {
    host.schema().is_some_and(|it| !it.has_journal())
        && !host.is_between_statements()
        && host.pager().is_none()
}
