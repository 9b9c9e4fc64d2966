//! `xLock` and `xUnlock`: taking a snapshot, beginning a write, and ending either.

use std::ffi::c_int;
use std::time::Instant;

use pagefold_callbacks::{During, EXCLUSIVE_MODE_REFUSED, Failure, HostView, StatementView};
use pagefold_client::{Error, Purpose, Statements, Writers, process_id};
use pagefold_format::header;

use super::{Database, MEASURES, TWO_DATABASES};
use crate::host::{Host, Statement};
use crate::leftover::Leftover;
use crate::locking::{LONGEST_RENEWAL, Named, READ_ONLY};
use crate::tracker::StatementAccounts;
use crate::{ffi, purpose};

const SHIM: &str =
    "Pagefold cannot keep its promises under a VFS shim; open the database with vfs=pagefold itself";

const SCHEMA_KEEPS_CHANGING: &str = "another writer went on changing the schema for longer than the busy timeout allows; \
    nothing was saved, so try again";

/// Far more pages than any padding has.
const PAGE_LIMIT_MARGIN: u64 = 1 << 16;

impl Database {
    pub fn lock(&mut self, level: c_int) -> Result<(), Failure> {
        self.listen_again();
        if !self.machine.is_writing() {
            self.check_hearing()?;
        }
        if let Some(host) = &self.host {
            let is_lost = || host.has_own_trace() && !host.is_heard();
            self.machine.check_unheard_use(host, level > ffi::LOCK_SHARED, is_lost)?;
        }
        if level > ffi::LOCK_SHARED || !self.machine.may_ignore_report(self.host.as_ref()) {
            self.machine.report_late(self.host.as_ref())?;
        }
        if let Some(host) = self.host.filter(|_| level == ffi::LOCK_EXCLUSIVE && self.machine.is_writing()) {
            self.before_writing_out(&host).map_err(|error| {
                let failure = self.machine.write_out_failed(&host, error);
                self.note_unsaved(failure)
            })?;
        }
        if !self.machine.is_locked() {
            self.begin()?;
            self.machine.note_lock(ffi::LOCK_SHARED);
            if !self.connection.is_in_past() {
                crate::unreported::note_read(self.connection.database());
            }
        }
        if level >= ffi::LOCK_RESERVED && !self.machine.is_writing() {
            if self.named() == Named::ReadOnly {
                return Err(Failure::new(ffi::READONLY, READ_ONLY));
            }
            if self.would_doom_an_answer() {
                // This code fails the one statement, and rolls nothing back.
                return Err(Failure::new(ffi::ERROR, TWO_DATABASES));
            }
            self.begin_write().map_err(|error| {
                // The error alone would be given as a finding.
                self.host.filter(Host::is_checking_index).inspect(Host::interrupt);
                self.machine.lock_failed(self.host.as_ref(), &error)
            })?;
        }
        self.machine.note_lock(level);
        Ok(())
    }

    fn begin(&mut self) -> Result<(), Failure> {
        if self.host.is_some_and(|host| host.schema().is_none()) {
            return Err(Failure::new(ffi::CANTOPEN, SHIM));
        }
        if self.host.is_some_and(|host| host.locks_exclusively()) {
            return Err(Failure::new(ffi::IOERR_LOCK, EXCLUSIVE_MODE_REFUSED));
        }
        self.machine.before_snapshot(self.host.as_ref())?;
        self.choose_writers();
        let mut purpose = Purpose::Read;
        if let Some(host) = self.host {
            self.leftover = Leftover::at_snapshot(&host);
            self.listen_for_pragmas(&host);
            if !self.connection.is_read_only() && self.named() != Named::ReadOnly {
                purpose = self.purpose(&host);
            }
        }
        // `VACUUM` begins a transaction of its own, and has no list of trees.
        let is_migration = purpose == Purpose::Bulk
            && self.host.is_some_and(|host| !host.autocommit() && host.trees().is_some());
        self.connection.expect_migration(is_migration);
        self.reads = (purpose != Purpose::Bulk || is_migration).then_some(0);
        if purpose != Purpose::Read && self.may_measure_unseen() {
            self.connection.want_exact_view();
        }
        self.taken_for = self.writing_step();
        if self.taken_for.is_some() {
            self.connection.want_newest();
        }

        self.waiter.renew();
        self.back_off()?;
        let asked = Instant::now();
        let begun = self.take_fitting_snapshot(purpose);
        if begun.is_err() {
            // SQLite tries again while its busy handler says so, and that counts only the time it has slept.
            self.waiter.allows(asked.elapsed());
        }
        begun.map_err(|error| {
            let failure = self.machine.lock_failed(self.host.as_ref(), &error);
            // With any other code SQLite would go on to say "no such table", by a schema that may be old.
            match purpose == Purpose::Read && self.host.is_some_and(|host| host.may_keep_stale_error()) {
                true => Failure { code: ffi::IOERR_NOMEM, ..failure },
                false => failure,
            }
        })?;
        if self.connection.take_doubt() {
            self.machine.doubt_schema(self.host.as_ref());
        }
        if self.named() == Named::Yielding {
            self.connection.renew_lock_until(Some(Instant::now() + LONGEST_RENEWAL));
        }
        self.insist_if_locked();
        self.mailbox.set_padded(self.connection.is_padded());
        let writer = self.host.as_ref().filter(|_| purpose != Purpose::Read);
        let second_run = || writer.and_then(|it| self.machine.second_run(it).filter(|_| !it.has_own_trace()));
        self.rerun.begin(writer, self.machine.stepping().or_else(second_run), asked);
        // Not before there is a snapshot. A pragma starts the busy handler's count afresh, so SQLite would ask for ever.
        self.needs_every_read |= self.is_unguarded || self.connection.tracks_rows() && !self.hears_every_read;
        self.is_shared = false;
        self.vouch_for_sequences(purpose);
        self.host.inspect(|host| self.look_for_made_up_answer(host));
        Ok(())
    }

    /// Holds back a write that keeps finding a new schema, for as long as the busy handler allows.
    fn back_off(&mut self) -> Result<(), Failure> {
        let writer = self.host.as_ref().and_then(Host::only_writer);
        let Some(wait) = writer.and_then(|it| self.backoff.take_wait(it)) else { return Ok(()) };
        let Some(pause) = wait.pause else {
            self.waiter.note_spent(wait.so_far);
            return Ok(());
        };
        let asked = Instant::now();
        let allowed = self.waiter.allows_of(wait.so_far + pause);
        let pause = allowed.checked_sub(wait.so_far).filter(|it| *it >= pause || !wait.may_be_last);
        let pause = pause.ok_or(Failure::new(ffi::BUSY, SCHEMA_KEEPS_CHANGING))?;
        // The handler may really have slept.
        std::thread::sleep(pause.saturating_sub(asked.elapsed()));
        Ok(())
    }

    /// What the transaction that is beginning is for. It begins under the lock if an earlier one could not get that later.
    fn purpose(&mut self, host: &Host) -> Purpose {
        let (guess, is_asked_for) =
            (purpose::guess(host), purpose::asks_for_lock(host, self.connection.writers()));
        let is_write = host.running().any(Statement::writes);
        let takes_lock =
            std::mem::take(&mut self.wants_exclusive) && (is_write || purpose::needs_exclusive(host));
        // A transaction that begins with a pragma may go on to write too.
        let may_write = guess != Purpose::Read || !host.autocommit() && !host.is_between_statements();
        if !(takes_lock || may_write && self.must_not_lose(host)) {
            let may_prepare_write = guess == Purpose::Read
                && !self.may_have_measure
                && self.connection.writers() == Writers::Many;
            return may_prepare_write.then(|| purpose::of_preparation(host)).flatten().unwrap_or(guess);
        }
        Purpose::Exclusive { is_asked_for }
    }

    /// What the transaction has asked for. A blob or a backup that comes after its end is not heard to start.
    pub(super) fn named(&self) -> Named {
        if self.is_in_transaction() { self.named } else { Named::Nothing }
    }

    fn is_in_transaction(&self) -> bool {
        self.host.is_some_and(|host| !host.autocommit() || host.running().any(Statement::begins))
    }

    /// Whether the transaction has to take the lock, because neither the application nor we would run it again.
    fn must_not_lose(&self, host: &Host) -> bool {
        self.named().must_not_lose() && !self.rerun.is_in_prospect(host, self.machine.stepping())
    }

    /// A transaction that counts on the lock is told if it loses that. One that yields it, and a lone statement, go on.
    fn insist_if_locked(&mut self) {
        if self.named.must_not_lose() && self.connection.has_reservation() && self.is_in_transaction() {
            match self.named {
                Named::Yielding => self.connection.allow_ending(),
                _ => self.connection.insist_on_lock(),
            }
        }
    }

    /// Whether SQLite could take a padded file's length or free list for the true ones, where that can't be refused. A
    /// file is shown a pragma only as it is prepared, and is told nothing of a limit that is reached.
    fn may_measure_unseen(&mut self) -> bool {
        // An attached file is not shown a pragma that names no database.
        let host = self.host.filter(|host| self.may_have_measure || host.other_main_file().is_some());
        let Some(host) = host else { return self.is_near_page_limit() };
        let mut measures =
            host.prepared().filter(|it| MEASURES.iter().any(|name| it.is_pragma(name))).peekable();
        // One that is still being prepared has no text yet. Only a module runs statements meanwhile.
        let is_applications =
            || host.only_running().is_some_and(|it| it.writes() && !it.looks_like_a_modules());
        self.may_have_measure &= measures.peek().is_some() || !is_applications();
        measures.any(|it| !it.is_expired()) || self.is_near_page_limit()
    }

    /// Whether the padding could be what takes the file past `max_page_count`. Many programs set that to its maximum.
    pub fn is_near_page_limit(&self) -> bool {
        self.page_limit
            .is_some_and(|limit| limit < 2 * u64::from(self.connection.page_count()) + PAGE_LIMIT_MARGIN)
    }

    /// Decides how the transaction that is about to begin will write.
    ///
    /// Under `writers=one`, a lone statement runs beside others if it can be run again unnoticed.
    pub(super) fn choose_writers(&mut self) {
        self.rerun.is_spared_lock = self.writer_rule.chosen() == Writers::One
            && self.host.is_some_and(|host| self.rerun.would_go_unnoticed(&host, self.machine.stepping()));
        self.connection.set_spared_lock(self.rerun.is_spared_lock);
        self.apply_writer_rule();
    }

    fn apply_writer_rule(&mut self) {
        let is_concurrent = self.rerun.is_spared_lock || self.named() == Named::Concurrent;
        self.connection.set_writers(self.writer_rule.writers(is_concurrent, self.host.as_ref()));
    }

    /// Only a snapshot's own page 1 says whether it has pointer maps. A writer that had not counted on them begins again.
    fn take_fitting_snapshot(&mut self, purpose: Purpose) -> Result<(), Error> {
        let is_expected = self.writer_rule.has_pointer_maps;
        if is_expected && purpose != Purpose::Read {
            self.connection.want_exact_view();
        }
        self.take_snapshot(purpose)?;
        if is_expected || purpose == Purpose::Read {
            return Ok(());
        }
        let mut start = [0; header::LENGTH];
        let read = self.connection.read(&mut start, 0, &mut self.waiter);
        self.writer_rule.note_header(&start);
        if read.is_ok() && !self.writer_rule.has_pointer_maps {
            return Ok(());
        }
        self.connection.end();
        self.accounts().forget_run(false);
        read?;
        self.apply_writer_rule();
        self.connection.want_newest();
        self.take_fitting_snapshot(purpose)
    }

    /// A statement that must not meet a conflict asks for a predicate lock if it can, and else for the whole database.
    fn take_snapshot(&mut self, purpose: Purpose) -> Result<(), Error> {
        let opening = self.machine.tracker.opening().map(|compiled| compiled.fingerprint);
        // No predicate lock is given inside a transaction, and to ask for one would mean standing in line twice.
        if let Some(statement) = opening.filter(|_| purpose.is_exclusive() && !self.is_in_transaction()) {
            self.take_snapshot(Purpose::Write)?;
            let is_predicate_locked = self.connection.ask_for_predicate_lock(statement, &mut self.waiter);
            if is_predicate_locked == Ok(true) {
                return Ok(());
            }
            self.connection.end();
            let answers_early = self.host.as_ref().is_some_and(purpose::needs_exclusive);
            self.accounts().forget_run(answers_early);
            is_predicate_locked?;
        }
        self.connection.begin(purpose, &mut self.waiter)?;
        if let Some(host) = &self.host {
            let Self { machine, dry_runs, connection, waiter, .. } = self;
            StatementAccounts { machine, dry_runs, connection }.note_snapshot(host, purpose, waiter);
        }
        Ok(())
    }

    /// Sees to it that an attached database hears of the pragmas that SQLite shows only to the main one.
    fn listen_for_pragmas(&mut self, host: &Host) {
        let Some(main_file) = host.other_main_file() else { return };
        self.is_unguarded = !host.forbid_exclusive_mode();
        self.mailbox.follow(main_file);
        // One that can't hear of an integrity check must always be ready for it.
        if self.mailbox.take_check() || self.is_unguarded {
            self.connection.want_exact_view();
        }
    }

    /// Has the open transaction take the lock and keep it, at once if it has a snapshot.
    pub fn take_lock(&mut self) -> Result<(), Error> {
        if self.named() == Named::ReadOnly {
            return Ok(());
        }
        self.named = Named::Locked;
        if !self.machine.is_locked() {
            return Ok(());
        }
        self.machine.check()?;
        self.connection.renew_lock_until(None);
        let taken = self.connection.make_exclusive(false, &mut self.waiter);
        self.insist_if_locked();
        self.mailbox.set_padded(self.connection.is_padded());
        taken
    }

    /// Makes the transaction a writer, under the lock if it must be. Says whether that is because it could not report a conflict.
    fn become_writer(&mut self) -> Result<bool, Error> {
        if self.named() == Named::Yielding {
            self.connection.renew_lock_until(None);
        }
        self.apply_writer_rule();
        let (host, writers) = (self.host.as_ref(), self.connection.writers());
        // A write that joins one which has stopped halfway can be refused only by the trace callback.
        let is_heard = |host: &Host| {
            host.only_writer().map(Statement::id) == self.machine.stepping() || self.rerun.is_repeating()
        };
        let needs_lock = host.is_some_and(|host| {
            purpose::needs_exclusive(host) || !is_heard(host) && purpose::may_stop_halfway(host)
        });
        let is_asked_for =
            writers == Writers::One || host.is_some_and(|host| purpose::asks_for_lock(host, writers));
        let must_not_lose = host.is_some_and(|host| self.must_not_lose(host));
        if needs_lock || is_asked_for || must_not_lose {
            self.connection
                .make_exclusive(is_asked_for, &mut self.waiter)
                .inspect_err(|_| self.wants_exclusive = true)?;
            // One that could not report a failure is better saved without the lock, if it can be.
            match needs_lock {
                true => self.connection.check_room()?,
                false if is_asked_for => self.connection.insist_on_lock(),
                false => self.insist_if_locked(),
            }
        } else if !self.connection.is_padded() && self.connection.can_refit() {
            // Only a commit that directly follows its snapshot lets the cursor beside it go on to another write.
            self.connection.make_exclusive(false, &mut self.waiter)?;
        }
        self.mailbox.set_padded(self.connection.is_padded());
        if !self.host.is_some_and(|host| host.running().any(Statement::begins)) {
            self.connection.note_unannounced_write();
        }
        self.connection.begin_write().map(|()| needs_lock)
    }

    /// A real write may be starting. If a check has opened the file for writing already, SQLite asks for no lock, so this does.
    pub(super) fn follow_check(&mut self, starting: Option<Statement<'_>>) {
        if std::mem::take(&mut self.is_only_checking)
            && let Err(error) = self.become_writer()
        {
            // As at `xLock`, only the statement fails, and the next one asks again.
            if let (Error::Busy(_), Some((host, statement))) = (&error, self.host.zip(starting))
                && self.make_fail(&host, statement, Failure::of(&error, During::Commit))
            {
                self.is_only_checking = true;
                return;
            }
            // Otherwise it comes to the file for its first page, and is busy there. But a cursor might hold all of them.
            self.host.inspect(Host::release_memory);
            let is_cursor = |it: Statement<'_>| it.is_waiting_query() && !it.looks_like_a_modules();
            match self.host.is_some_and(|host| host.running().any(is_cursor)) {
                true => self.machine.fail(error),
                false => self.machine.heed(Err(error)),
            }
        }
    }

    fn begin_write(&mut self) -> Result<(), Error> {
        self.machine.check()?;
        self.leftover.check()?;
        // Outside a transaction such a write ends before any other can begin. Inside one, the next has to be heard.
        self.is_only_checking = self.host.is_some_and(|host| {
            host.is_checking_index() && (host.autocommit() || self.machine.stepping().is_some())
        });
        let needs_lock = !self.is_only_checking && self.become_writer()?;
        let host = self.host.as_ref();
        // With no journal, a statement that fails would leave half of its work to be committed.
        host.and_then(Host::pager).inspect(|it| it.leave_off_mode());
        self.had_journal = host.and_then(Host::schema).is_some_and(|it| it.has_journal());
        if self.taken_for.take().is_some_and(|step| Some(step) == self.writing_step()) {
            self.connection.note_current();
        }
        host.inspect(|host| self.machine.note_write_start(host));
        if host.is_some_and(|host| host.only_writer().is_some()) {
            // It has started, so the application has allowed writes, be it by a pragma that another file was shown.
            self.guards.note_query_only(false, false);
        }
        let reserver = self.host.filter(|_| needs_lock).and_then(|host| {
            let statement = host.running().find(|it| it.answers_before_it_ends() && it.sql().is_some())?;
            Some((statement.id(), statement.steps()))
        });
        (self.writer, self.unanswered) = (process_id(), reserver);
        self.look_for_bulk();
        Ok(())
    }

    /// Tells one call of `sqlite3_step` on a write from any other. SQLite adds to the count of opcodes as it returns.
    fn writing_step(&self) -> Option<(usize, u32)> {
        self.host.as_ref()?.only_writer().map(|it| (it.id(), it.steps()))
    }

    /// Tells the client once that statement has given a row. SQLite adds to its count only as a step returns.
    pub(super) fn look_for_first_row(&mut self) {
        let Some(((id, steps), host)) = self.unanswered.zip(self.host) else { return };
        if host.running().any(|it| it.id() == id && (it.may_be_at_a_row() || it.steps() != steps)) {
            self.unanswered = None;
            self.connection.owe_commit();
        }
    }

    pub(super) fn look_for_bulk(&mut self) {
        if self.reads.is_some() && self.host.as_ref().is_some_and(purpose::is_bulk) {
            self.reads = None;
            self.connection.expect_bulk();
        }
    }

    pub fn unlock(&mut self, level: c_int) {
        if !self.machine.is_above(level) {
            return;
        }
        let host = self.host;
        self.accounts().before_unlock(host.as_ref());
        host.filter(|host| self.machine.leaves_savepoint(host, host.others().next().is_some()))
            .inspect(|host| host.execute(c"BEGIN"));
        let is_mixed = self.connection.has_outlived_journal()
            || self.connection.has_unproved_cache()
            || self.connection.is_in_doubt();
        if is_mixed && level != ffi::LOCK_NONE {
            // The next use of a page then comes to the file, even if SQLite can't be made to call for those in its cache.
            host.filter(|host| host.running().nth(1).is_some()).inspect(Host::release_memory);
        }
        let has_emptied_cache = level == ffi::LOCK_NONE && self.empty_cache_at_end();
        match level {
            ffi::LOCK_NONE => self.connection.end(),
            _ => self.connection.rollback(),
        }
        if level == ffi::LOCK_NONE {
            let may_have_asked =
                std::mem::take(&mut self.may_have_asked_version) || !host.is_some_and(|it| it.is_heard());
            let has_modules_forget = || {
                has_emptied_cache
                    && !self.is_version_watched
                    && host.is_some_and(|it| it.change_data_version())
            };
            if self.may_keep_by_version && may_have_asked && !has_modules_forget() {
                self.connection.keep_reads();
            } else if has_emptied_cache {
                self.connection.forget_reads();
            }
        }
        if let Some(host) = self.host.filter(|_| level != ffi::LOCK_NONE) {
            self.leftover.note_write_end(&host, self.machine.stepping());
        }
        (self.unanswered, self.is_joined, self.image) = (None, false, None);
        (self.first_refused, self.waits_for_second_phase, self.is_only_checking) = (None, false, false);
        self.needs_every_read |= self.machine.note_unlock(level, is_mixed) && !self.hears_every_read;
        self.mailbox.set_padded(level != ffi::LOCK_NONE && self.connection.is_padded());
        self.waiter.renew();
    }

    /// Has SQLite forget its pages as a transaction ends, where that is due. Says whether nothing of them is known to be left.
    ///
    /// The next transaction is not told which pages SQLite takes from its cache, and so would depend on them all. Any query may
    /// turn out to be a loop that writes.
    fn empty_cache_at_end(&self) -> bool {
        let Some(host) = self.host else { return false };
        let may_loop = !self.connection.is_read_only() && host.obstacle().is_none();
        if host.others().next().is_some() {
            // SQLite gives one size for all of a connection's caches. No page of this file is in use, so it frees all or none.
            return may_loop && host.other_main_file().is_none() && {
                let before = host.cache_size();
                host.release_memory();
                host.cache_size() < before
            };
        }
        if may_loop || !self.connection.is_cache_worth_keeping() {
            host.release_memory();
        }
        // An empty cache counts one page as scratch space.
        may_loop && (host.cache_size() as usize) < 2 * self.connection.page_size().bytes()
    }

    /// Whether a write here would join one to another Pagefold database, whose commit can't report that this is refused.
    fn would_doom_an_answer(&self) -> bool {
        self.host.is_some_and(|host| {
            host.others().any(|other| other.is_writing() && other.ask(|_| ()).is_some())
                && host.may_commit_late()
                && !host.running().any(Statement::begins)
        })
    }
}
