//! A Pagefold database as SQLite's pager sees it: locks, reads and writes in, transactions out.
//!
//! | SQLite | means |
//! | --- | --- |
//! | `xLock(SHARED)` | take a snapshot |
//! | `xLock(RESERVED)` | this transaction will write |
//! | `SQLITE_FCNTL_SYNC` | commit, if page 1 has a new change counter; otherwise it ends a rollback |
//! | `SQLITE_FCNTL_COMMIT_PHASETWO` | the application is about to be told that it committed |
//! | `xUnlock(SHARED)` | the write is over, but a cursor may keep the snapshot |
//! | `xUnlock(NONE)` | drop the snapshot |
//!
//! journal/commit-point.md says why.

use std::ffi::c_int;
use std::process;
use std::time::{Duration, Instant};

use pagefold_client::{Connection, Error, Obstacle, Purpose, Writers};
use pagefold_format::header::{self, Header};

use crate::abort::{Abort, CHECK_EVERY_READ, Recovery, forget_savepoints, may_be_flushing};
use crate::attached::Mailbox;
use crate::busy_handler::Waiter;
use crate::cookie::{CookieSkew, User};
use crate::failure::{During, Failure};
use crate::file::Contents;
use crate::host::{Host, Statement};
use crate::leftover::Leftover;
use crate::rerun::Rerun;
use crate::trace::Event;
use crate::tracker::Tracker;
use crate::{exclusive, ffi, obstacle, purpose, sql};

pub const NO_AUTO_VACUUM: &str = "Pagefold does not support auto_vacuum, which makes all writers \
    conflict; free pages take no space here, and `pagefold import` converts a file that has it";
const TWO_DATABASES: &str = "one transaction cannot write two Pagefold databases atomically; nothing \
    was saved, so write each in a transaction of its own";
pub const FORKED: &str = "this transaction began before a fork, and only the parent can commit it";
const NEW_PAGE_SIZE: &str = "sqlite3_serialize began before SQLite knew the page size; call it again";
const OUTLIVED: &str =
    "a statement was left open as its transaction ended beside other writers, and must be reset";
pub const RESERVED: &str =
    "a statement with RETURNING is open outside a transaction, and must be reset first";
const OUTDATED_SCHEMA: &str = "a read failed as a statement was prepared; run the transaction again";
const WAITING_FOR_REPAIR: &str =
    "a statement with RETURNING is being reset, and waits until a page can be read";
const NOT_SAVED: &str = "SQLite ended a commit that Pagefold did not recognize; nothing was saved";
const ALREADY_SAVED: &str = "the last commit is saved, but SQLite has not ended its transaction: \
    either an attached file failed to commit with it, or locking_mode is EXCLUSIVE";

/// A read whose failure SQLite could not pass on waits out an outage of this length.
const LONGEST_OUTAGE: Duration = Duration::from_secs(600);

/// The header's bytes from the change counter on. SQLite reads them as each transaction begins, and
/// keeps its cache if they are as it left them.
const CACHE_CHECK: std::ops::Range<usize> = 24..40;

/// The header's two bytes that ask for a write-ahead log (2) or a rollback journal (1).
const JOURNAL_KIND: std::ops::Range<usize> = 18..20;

/// A write transaction looks this often for a bulk statement that has begun inside it.
const READS_BETWEEN_LOOKS: u32 = 32;

pub struct Database {
    pub connection: Connection,
    /// SQLite introduces its connection just after opening the file.
    pub host: Option<Host>,
    pub waiter: Waiter,
    pub tracker: Tracker,
    pub last_error: String,
    /// Whether it is attached where nothing can refuse `locking_mode=EXCLUSIVE`.
    is_unguarded: bool,
    /// Whether SQLite has yet to be told to call for each page, as it must then.
    needs_every_read: bool,
    /// Whether it has said that it will.
    pub hears_every_read: bool,
    /// Whether it has been told to start no write. An authorizer can prevent either.
    pub is_query_only: bool,
    pub leftover: Leftover,
    mailbox: Mailbox,
    lock: c_int,
    write: Write,
    abort: Abort,
    /// Whether all that has failed in the transaction is a query, so that its pages are still whole.
    has_only_failed_to_read: bool,
    cookie: CookieSkew,
    /// The statement that was heard to start last, until it is heard to end.
    stepping: Option<usize>,
    /// Whether any has been heard to start since the last commit.
    has_heard_start: bool,
    /// Whether a second statement has started since the snapshot was taken.
    is_shared: bool,
    /// Whether a write has just failed to get the database to itself, so that its next try should begin that way.
    wants_exclusive: bool,
    /// The process that began writing. After a `fork` two have the writes, and only one may commit them.
    writer: u32,
    /// The change counter that a rollback would restore.
    counter: u32,
    /// Whether SQLite's cache may hold something that was never saved.
    cache_is_suspect: bool,
    /// Whether this file may have been set to `journal_mode=OFF`.
    may_lack_journal: bool,
    /// Whether `locking_mode` was found EXCLUSIVE, so that this snapshot may have outlived its transaction.
    held_exclusively: bool,
    /// Whether SQLite has had to correct its page size since `PRAGMA page_count` was last prepared.
    has_new_page_size: bool,
    /// Reads since the transaction began, until it is known to be bulk.
    reads: Option<u32>,
    rerun: Rerun,
    /// The statement that has taken a reservation and has yet to give a row, with its count of opcodes by then.
    unanswered: Option<(usize, u32)>,
}

/// How far a transaction's writing has come.
enum Write {
    Nothing,
    /// Writes are buffered, page 1 among them if there is a header.
    Buffered(Option<Header>),
    Saved,
}

impl Database {
    pub fn new(connection: Connection) -> Self {
        Self {
            connection,
            host: None,
            waiter: Waiter::default(),
            tracker: Tracker::default(),
            last_error: String::new(),
            is_unguarded: false,
            needs_every_read: false,
            hears_every_read: false,
            is_query_only: false,
            leftover: Leftover::default(),
            mailbox: Mailbox::default(),
            lock: ffi::LOCK_NONE,
            write: Write::Nothing,
            abort: Abort::default(),
            has_only_failed_to_read: false,
            cookie: CookieSkew::default(),
            stepping: None,
            has_heard_start: false,
            is_shared: false,
            wants_exclusive: false,
            writer: 0,
            counter: 0,
            cache_is_suspect: false,
            may_lack_journal: false,
            held_exclusively: false,
            has_new_page_size: false,
            reads: None,
            rerun: Rerun::default(),
            unanswered: None,
        }
    }

    /// Takes the news of a statement. What is returned comes back to the file, and so is for the caller to do.
    pub fn hear(&mut self, event: Event, statement: Statement<'_>) -> Option<Recovery> {
        let host = self.host?;
        self.has_heard_start |= matches!(event, Event::Start | Event::NestedStart);
        match event {
            Event::End => {
                let was_stepping = self.stepping.take_if(|id| *id == statement.id()).is_some();
                return self.abort.note_end(statement, was_stepping);
            }
            Event::Row => {}
            Event::NestedStart => self.is_shared |= self.stepping != Some(statement.id()),
            Event::Start => {
                self.stepping = Some(statement.id());
                self.is_shared = true;
                if self.lock >= ffi::LOCK_RESERVED && statement.writes() {
                    self.look_for_bulk();
                }
                // With `:memory:` for a main database there is no file to hear of it from.
                self.may_lack_journal |= self.is_unguarded && statement.is_pragma("journal_mode");
                let failure = self.abort.note_start(&host, statement)?;
                self.failed(failure);
                return Some(Recovery::before_statement(&host));
            }
        }
        None
    }

    /// SQLite has rolled back as the trace callback reset a statement.
    pub fn note_rollback_at_reset(&mut self, error: Error) {
        self.abort.note_rollback_at_reset(error);
    }

    /// [`Recovery::Reopen`] has been done.
    pub fn note_reopened(&mut self) {
        self.abort.note_reopened(self.is_locked());
    }

    pub fn is_locked(&self) -> bool {
        self.lock != ffi::LOCK_NONE
    }

    pub fn lock(&mut self, level: c_int) -> Result<(), Failure> {
        self.report_late()?;
        if self.lock == ffi::LOCK_NONE {
            self.begin()?;
            self.lock = ffi::LOCK_SHARED;
        }
        if level >= ffi::LOCK_RESERVED && self.lock < ffi::LOCK_RESERVED {
            self.begin_write().map_err(|error| self.lock_failed(&error))?;
        }
        self.lock = self.lock.max(level);
        Ok(())
    }

    fn begin(&mut self) -> Result<(), Failure> {
        let mut purpose = Purpose::Read;
        if let Some(host) = self.host {
            if host.locks_exclusively() {
                return Err(Failure::new(ffi::IOERR_LOCK, exclusive::REFUSED));
            }
            self.abort.end_emptied(&host)?;
            self.leftover = Leftover::at_snapshot(&host);
            self.listen_for_pragmas(&host);
            if !self.connection.is_read_only() {
                let is_retry = std::mem::take(&mut self.wants_exclusive)
                    && (purpose::needs_exclusive(&host)
                        || purpose::asks_for_lock(&host, self.connection.writers()));
                purpose = if is_retry { Purpose::Exclusive } else { purpose::guess(&host) };
            }
            self.cache_is_suspect |= self.cookie.begin(|| User::of(&host));
        }
        self.reads = (purpose != Purpose::Bulk).then_some(0);
        self.counter = 0;
        self.waiter.renew();
        let asked = Instant::now();
        let begun = self.take_snapshot(purpose);
        if begun.is_err() {
            // SQLite tries again while its busy handler says so, and that counts only the time it has slept.
            self.waiter.allows(asked.elapsed());
        }
        begun.map_err(|error| self.lock_failed(&error))?;
        self.mailbox.set_padded(self.connection.is_padded());
        self.rerun.begin(self.host.as_ref().filter(|_| purpose != Purpose::Read), asked);
        self.needs_every_read |= self.connection.tracks_rows() && !self.hears_every_read;
        self.is_shared = false;
        Ok(())
    }

    /// A statement that must not meet a conflict asks for a predicate lock if it can, and else for the whole database.
    fn take_snapshot(&mut self, purpose: Purpose) -> Result<(), Error> {
        if let Some(statement) = self.tracker.opening().filter(|_| purpose == Purpose::Exclusive) {
            self.take_snapshot(Purpose::Write)?;
            let is_predicate_locked = self.connection.ask_for_predicate_lock(statement, &mut self.waiter);
            if is_predicate_locked == Ok(true) {
                return Ok(());
            }
            self.connection.end();
            self.tracker.forget_run(&mut self.connection);
            is_predicate_locked?;
        }
        self.connection.begin(purpose, &mut self.waiter)?;
        if let Some(host) = &self.host {
            self.tracker.note_snapshot(host, purpose, &mut self.connection, &mut self.waiter);
        }
        Ok(())
    }

    /// Sees to it that an attached database hears of the pragmas that SQLite shows only to the main one.
    fn listen_for_pragmas(&mut self, host: &Host) {
        let Some(main_file) = host.other_main_file() else { return };
        self.is_unguarded = !host.forbid_exclusive_mode();
        self.needs_every_read = self.is_unguarded;
        self.mailbox.follow(main_file);
        // One that can't hear of an integrity check must always be ready for it.
        if self.mailbox.take_check() || self.is_unguarded {
            self.connection.want_exact_view();
        }
    }

    fn begin_write(&mut self) -> Result<(), Error> {
        self.abort.reason().cloned().map_or(Ok(()), Err)?;
        self.leftover.check()?;
        let (host, writers) = (self.host.as_ref(), self.connection.writers());
        let needs_lock = host.is_some_and(purpose::needs_exclusive);
        if needs_lock
            || writers == Writers::One
            || host.is_some_and(|host| purpose::asks_for_lock(host, writers))
        {
            self.connection.make_exclusive(&mut self.waiter).inspect_err(|_| self.wants_exclusive = true)?;
            // One that could not report a failure is better saved without the lock, if it can be.
            match needs_lock {
                true => self.connection.check_room()?,
                false => self.connection.insist_on_lock(),
            }
        }
        self.connection.begin_write()?;
        let reserver = self.host.filter(|_| needs_lock).and_then(|host| {
            let statement = host.running().find(|it| it.answers_before_it_ends() && it.sql().is_some())?;
            Some((statement.id(), statement.steps()))
        });
        (self.writer, self.unanswered) = (process::id(), reserver);
        self.look_for_bulk();
        Ok(())
    }

    /// Tells the client once that statement has given a row. SQLite adds to its count only as a step returns.
    fn look_for_first_row(&mut self) {
        let Some(((id, steps), host)) = self.unanswered.zip(self.host) else { return };
        if host.running().any(|it| it.id() == id && (it.may_be_at_a_row() || it.steps() != steps)) {
            self.unanswered = None;
            self.connection.owe_commit();
        }
    }

    /// Whether a predicate-locked statement has begun to write, so that no other may.
    fn is_reserved(&self) -> bool {
        self.connection.is_predicate_locked() && self.lock >= ffi::LOCK_RESERVED
    }

    /// Stops a statement whose predicate lock won't do, before its first row. SQLite runs it again, and it then takes the
    /// whole database.
    fn run_again(&mut self) -> Failure {
        self.connection.give_up_predicate_lock();
        self.host.inspect(|host| self.rerun.insist(host));
        Failure::quiet(ffi::SCHEMA)
    }

    fn lock_failed(&mut self, error: &Error) -> Failure {
        let failure = Failure::of(error, During::Lock);
        if failure.code == ffi::IOERR_LOCK && self.host.is_some_and(|host| host.may_hide_errors()) {
            self.cookie.force_reload();
            return Failure::of(error, During::Nested);
        }
        failure
    }

    /// Whether a read should be tried again, because SQLite would make a wrong answer or a silent loss of its failure.
    ///
    /// `sqlite3_serialize` puts zeros for the page, and an integrity check calls it damaged. A full-text index may
    /// read as a statement with `RETURNING` is reset, and SQLite then rolls back the whole transaction.
    fn must_wait_out(&self, error: &Error) -> bool {
        let Some(host) = &self.host else { return false };
        let has_written = self.lock >= ffi::LOCK_RESERVED && !host.autocommit();
        let is_resetting =
            || has_written && self.being_reset(host).any(|it| it.sql().is_some()) && !host.is_interrupted();
        matches!(error, Error::Unavailable(_) | Error::Busy(_))
            && (is_serializing(host) || host.is_checking_integrity() || is_resetting())
    }

    /// Whether a read must not fail at all: a module is reading as a write is reset, and the trace callback is not
    /// doing that reset. SQLite would roll back, nothing of ours would run afterwards, and `commit()` would succeed.
    ///
    /// It does fail if the database or its snapshot is gone, or if the application has interrupted it, after which SQLite is
    /// known to roll back. The connection's next use then fails too.
    fn must_not_fail(&self, error: &Error) -> bool {
        let is_at_risk = self.lock >= ffi::LOCK_RESERVED
            && !self.tracker.is_resetting()
            && !matches!(error, Error::NotFound(_));
        let Some(host) = self.host.filter(|host| is_at_risk && !host.autocommit()) else { return false };
        let Some(reset) = self.being_reset(&host).find(|it| it.sql().is_some()) else { return false };
        let others = || host.running().filter(|it| it.id() != reset.id() && !it.is_waiting_query());
        others().next().is_some()
            && others().all(|it| it.sql().is_none() || it.looks_like_a_modules())
            && !host.is_interrupted()
    }

    /// The statements that have given the application a result, and may now be ending where it does not listen.
    fn being_reset<'a>(&self, host: &'a Host) -> impl Iterator<Item = Statement<'a>> + use<'a> {
        let stepping = self.stepping;
        host.running().filter(move |it| {
            it.answers_before_it_ends() && it.may_be_at_a_row() && stepping != Some(it.id())
        })
    }

    /// Tells SQLite of a failed read, in a way that leaves nothing resting on it.
    fn read_failed(&mut self, error: &Error) -> Failure {
        let Some(host) = self.host else { return Failure::of(error, During::Open) };
        if is_serializing(&host) {
            let message = format!("sqlite3_serialize left out a page: {error}");
            self.abort.report_later(Failure::new(ffi::IOERR_READ, message));
        }
        stop_integrity_check(&host, error);
        let (is_hidden, has_written) = (host.may_hide_errors(), self.lock >= ffi::LOCK_RESERVED);
        if is_hidden {
            self.cookie.force_reload();
        }
        // A reader that is told busy can still read other pages. A writer is left with half of a statement.
        let must_poison = if matches!(error, Error::Busy(_)) { has_written } else { is_hidden };
        if must_poison {
            let is_query = !host.running().any(|it| it.writes() || it.commits());
            self.has_only_failed_to_read = is_query && self.abort.reason().is_none();
            self.abort.poison(error.clone(), has_written);
            return self.nested_failure(error);
        }
        Failure::of(error, if host.is_writing_elsewhere() { During::Copy } else { During::Read })
    }

    /// After a busy error the application takes its transaction to be open, so that must be so.
    ///
    /// If a module reads as the transaction commits, SQLite keeps it open for a plain busy error alone. If it reads as
    /// a write ends, SQLite rolls back whatever the code, and only the trace callback could make up for that.
    fn nested_failure(&self, error: &Error) -> Failure {
        let failure = Failure::of(error, During::Nested);
        let Some(host) = self.host.filter(|_| failure.code == ffi::BUSY_SNAPSHOT) else { return failure };
        if host.running().any(Statement::commits) {
            Failure { code: ffi::BUSY, ..failure }
        } else if may_be_flushing(&host) && !self.abort.will_hear_write_end(&host, self.stepping) {
            Failure::new(ffi::ABORT_ROLLBACK, format!("the transaction has failed as a whole: {error}"))
        } else {
            failure
        }
    }

    /// Fails with what the application has yet to hear of, until that is sure to reach it.
    fn report_late(&mut self) -> Result<(), Failure> {
        let Some(failure) = self.abort.unreported(self.host.as_ref()).cloned() else { return Ok(()) };
        // The application's statement takes the first lock itself, before any module's runs inside it.
        let is_nested = |host: Host| host.running().nth(1).is_some() || is_serializing(&host);
        let is_connecting = |host: Host| host.only_running().is_some_and(Statement::looks_like_a_modules);
        if self.host.is_some_and(|host| self.lock != ffi::LOCK_NONE && is_nested(host) || is_connecting(host))
        {
            self.cookie.force_reload();
            return Err(Failure { code: ffi::BUSY_SNAPSHOT, ..failure });
        }
        self.abort.mark_reported();
        Err(failure)
    }

    /// Fails a transaction that can't be shown the cookie which would have the modules' memory dropped.
    fn note_table_read(&mut self) -> Result<(), Failure> {
        // The statements that load the schema have no text, and check no cookie.
        let has_checked = |it: Statement<'_>| it.sql().is_some() && !it.is_waiting_query();
        let host = self.host.filter(|host| self.cookie.is_unseen() && host.running().any(has_checked));
        if host.is_some_and(|host| !self.cookie.allows_table_read(User::of(&host))) {
            self.abort.defer(Error::Busy(OUTDATED_SCHEMA.into()));
            return self.check_read();
        }
        Ok(())
    }

    /// Stops a `sqlite3_serialize` that would copy pages by the wrong size, given bytes from the file's start.
    ///
    /// It takes the size before it reads anything, and until then SQLite may only have guessed.
    fn watch_page_size(&mut self, bytes: &[u8]) -> Result<(), Failure> {
        if self.has_new_page_size && self.host.is_some_and(|host| host.serializer().is_some()) {
            return Err(Failure::new(ffi::ERROR, NEW_PAGE_SIZE));
        }
        let header = Header::parse(bytes).filter(|_| bytes.len() > header::LENGTH);
        self.has_new_page_size |= header.is_some_and(|header| header.page_size.bytes() != bytes.len());
        Ok(())
    }

    /// `PRAGMA page_count` is being prepared, perhaps by `sqlite3_serialize`.
    pub fn before_page_count(&mut self) -> Result<(), Failure> {
        self.has_new_page_size = false;
        self.before_inspection()
    }

    /// Something is being prepared that would swallow a failed read, and can still be stopped.
    pub fn before_inspection(&mut self) -> Result<(), Failure> {
        if self.lock == ffi::LOCK_NONE { Ok(()) } else { self.check_read() }
    }

    /// SQLite is about to use a page for a query or a blob, be it one from its own cache.
    pub fn fetch(&mut self) -> Result<(), Failure> {
        if let Some(host) = &self.host {
            self.tracker.note_fetch(host, &mut self.connection);
        }
        self.check_read()
    }

    fn heed_tracker(&mut self) {
        let checked = self.leftover.check().and(self.connection.check_readable()).and_then(|()| {
            self.host.as_ref().map_or(Ok(()), |host| self.tracker.check_read(host, &self.connection))
        });
        if let Some(error) = self.tracker.take_fatal().or(checked.err()) {
            self.has_only_failed_to_read = false;
            self.abort.defer(error);
        }
    }

    /// Fails if SQLite must not use a page.
    fn check_read(&mut self) -> Result<(), Failure> {
        self.report_late()?;
        if self.host.is_some_and(|host| self.tracker.is_kept_out(&host, &mut self.connection)) {
            // This code fails the one statement, and rolls nothing back.
            return Err(Failure::new(ffi::BUSY_SNAPSHOT, RESERVED));
        }
        self.heed_tracker();
        // A module may have ignored a failure as the check was prepared. Only an interruption could stop it now, and
        // beside an open cursor that would last.
        let is_excused =
            self.has_only_failed_to_read && self.host.is_some_and(|it| it.is_checking_integrity());
        if let Some(reason) = self.abort.reason().filter(|_| !is_excused).cloned() {
            // The transaction stays as it is. It is for the application to roll back, or else `hear` does.
            self.abort.poison(reason.clone(), self.lock >= ffi::LOCK_RESERVED);
            self.cookie.force_reload();
            self.host.inspect(|host| stop_integrity_check(host, &reason));
            return Err(self.nested_failure(&reason));
        }
        self.refuse_exclusive_mode(ffi::IOERR_READ)
    }

    /// Fails from when `locking_mode` is found EXCLUSIVE until SQLite lets go of the snapshot.
    fn refuse_exclusive_mode(&mut self, code: c_int) -> Result<(), Failure> {
        if self.held_exclusively
            || self.is_unguarded && self.host.is_some_and(|host| host.locks_exclusively())
        {
            self.held_exclusively = true;
            return Err(Failure::new(code, exclusive::REFUSED));
        }
        Ok(())
    }

    fn look_for_bulk(&mut self) {
        if self.reads.is_some() && self.host.as_ref().is_some_and(purpose::is_bulk) {
            self.reads = None;
            self.connection.expect_bulk();
        }
    }

    pub fn unlock(&mut self, level: c_int) {
        if self.lock <= level {
            return;
        }
        self.cache_is_suspect |= matches!(self.write, Write::Buffered(_));
        self.look_for_unasked_rollback();
        self.tracker.note_unlock(&mut self.connection);
        // A rollback has put pages from the journal into SQLite's cache, where an open cursor would find them.
        let is_mixed = self.tracker.take_fatal().is_some()
            || self.connection.has_outlived_journal()
            || self.connection.has_committed_rows();
        match level {
            ffi::LOCK_NONE => {
                self.connection.end();
                self.tracker.note_idle();
            }
            _ => self.connection.rollback(),
        }
        if let Some(host) = self.host.filter(|_| level != ffi::LOCK_NONE) {
            self.leftover.note_write_end(&host);
        }
        (self.write, self.unanswered) = (Write::Nothing, None);
        self.held_exclusively &= level != ffi::LOCK_NONE;
        self.lock = level;
        self.abort.clear();
        self.has_only_failed_to_read = false;
        if is_mixed && level != ffi::LOCK_NONE {
            self.abort.defer(Error::Busy(OUTLIVED.into()));
            self.needs_every_read |= !self.hears_every_read;
        }
        self.mailbox.set_padded(level != ffi::LOCK_NONE && self.connection.is_padded());
        self.waiter.renew();
    }

    /// Sees to it that the application hears, if a failed transaction is ending at the end of one of its statements.
    fn look_for_unasked_rollback(&mut self) {
        let has_failed = self.lock >= ffi::LOCK_RESERVED && self.abort.reason().is_some();
        let Some(host) = self.host.filter(|_| has_failed) else { return };
        if host.running().any(Statement::rolls_back) {
            return;
        }
        let is_in_transaction = !host.autocommit() && host.running().any(Statement::writes);
        if is_in_transaction || self.being_reset(&host).next().is_some() {
            let will_hear =
                self.tracker.is_resetting() || self.abort.will_hear_write_end(&host, self.stepping);
            self.abort.note_unasked_rollback(is_in_transaction && will_hear);
        }
    }

    /// SQLite has written all that it has, for a commit or for a rollback.
    pub fn sync(&mut self) -> Result<(), Failure> {
        match self.write {
            Write::Buffered(Some(header)) if header.change_counter != self.counter => {
                self.commit(header).inspect_err(|failure| forget_savepoints(self.host, failure))
            }
            // Only a failed rollback makes SQLite empty its cache, from which it would go on answering.
            _ if self.held_exclusively => Err(Failure::new(ffi::IOERR_WRITE, exclusive::REFUSED)),
            _ => Ok(()),
        }
    }

    fn commit(&mut self, header: Header) -> Result<(), Failure> {
        self.refuse_exclusive_mode(ffi::IOERR_WRITE)?;
        if self.writer != process::id() {
            return Err(Failure::new(ffi::ERROR, FORKED));
        }
        if let Some(host) = &self.host {
            let answered = host.running().find(|it| it.answers_before_it_ends()).and_then(Statement::sql);
            if let Some(text) = answered {
                self.connection.learn_of_early_answer(sql::fingerprint(text), !self.is_shared);
            }
            // A blob has no rows, and what was written to it is owed from here on.
            if self.connection.is_predicate_locked() || host.running().any(Statement::answers_before_it_ends)
            {
                self.connection.owe_commit();
            }
            self.tracker.note_commit(host, &mut self.connection);
        }
        self.heed_tracker();
        if let Some(reason) = self.abort.reason().cloned() {
            return Err(self.commit_failed(reason));
        }
        if header.auto_vacuum {
            return Err(Failure::new(ffi::ERROR, NO_AUTO_VACUUM));
        }
        if self.another_is_written() {
            return Err(Failure::new(ffi::ERROR, TWO_DATABASES));
        }
        // SQLite shortens a file only after its commit point.
        let size = u64::from(header.page_count) * header.page_size.bytes() as u64;
        let shortened =
            if (1..self.connection.size()).contains(&size) { self.connection.truncate(size) } else { Ok(()) };
        let result = shortened.and_then(|()| self.connection.commit(&mut self.waiter));

        let may_succeed_at_once = match &result {
            Err(Error::Busy(_)) => self.connection.retries_by_pages(),
            result => matches!(result, Err(Error::Conflict { .. })),
        };
        if let (true, Some(host)) = (may_succeed_at_once, &self.host)
            && self.rerun.allows(host, &mut self.waiter)
        {
            self.tracker.is_rerun = true;
            return Err(Failure::quiet(ffi::SCHEMA));
        }
        result.map_err(|error| self.commit_failed(error))?;
        self.counter = header.change_counter;
        self.write = Write::Saved;
        self.look_for_obstacle();
        Ok(())
    }

    /// Reports the obstacles that only a commit shows, if rows were to be had.
    ///
    /// SQLite does not tell whose trace callback it has, so silence is the only sign of another. A backup and a blob are
    /// always silent.
    fn look_for_obstacle(&mut self) {
        let is_silent = !std::mem::take(&mut self.has_heard_start);
        let Some(host) = self.host.filter(|_| self.connection.expects_rows()) else { return };
        let is_committing = |it: Statement<'_>| it.sql().is_some() && (it.writes() || it.commits());
        if host.other_main_file().is_some() {
            obstacle::report(Obstacle::Attached, &host, &mut self.connection);
        } else if is_silent && host.running().any(is_committing) {
            obstacle::report(Obstacle::TraceCallback, &host, &mut self.connection);
        }
    }

    /// Tells SQLite of a failed commit, in a way that reaches the application.
    fn commit_failed(&mut self, error: Error) -> Failure {
        let failure = Failure::of(&error, During::Commit);
        let Some(host) = self.host else { return failure };
        if host.is_between_statements() && failure.code == ffi::BUSY {
            // A backup takes any other busy error to mean that it should repeat this very commit.
            return Failure { code: ffi::BUSY_SNAPSHOT, ..failure };
        }
        // With a predicate lock, what we have heard can't be trusted: the trace callback may since have been replaced.
        if self.being_reset(&host).next().is_some() || self.connection.is_predicate_locked() {
            let message = format!("a statement that had seemed to succeed failed as it was reset: {error}");
            self.abort.report_later(Failure::new(ffi::IOERR_LOCK, message));
        }
        // After a busy error from `COMMIT` or `RELEASE`, SQLite keeps the transaction open.
        if failure.code == ffi::BUSY && !host.running().any(Statement::writes) {
            self.abort.poison(error, true);
        } else if host.running().filter_map(Statement::verb).any(|verb| sql::is_any(verb, &["release"])) {
            // Without the trace callback, a `COMMIT` of the empty transaction can't be told from a rollback.
            // Beside an open cursor, its statements take no snapshot and can't be interrupted.
            if self.stepping.is_none() || host.only_running().is_none() {
                let message = format!("the last transaction's RELEASE failed: {error}");
                self.abort.report_later(Failure::new(ffi::IOERR_LOCK, message));
            }
            self.abort.note_failed_release(error);
        }
        failure
    }

    /// Whether the transaction has changed another Pagefold database too.
    ///
    /// `BEGIN IMMEDIATE` opens every database for writing, and changes stay in SQLite's cache until their
    /// file's turn to commit. The only sign of them is an open journal, unless journals are off.
    fn another_is_written(&self) -> bool {
        let Some(host) = &self.host else { return false };
        host.others().filter(|other| other.is_writing()).any(|other| {
            other.ask(Self::may_lack_journal).is_some_and(|may_lack_journal| {
                other.has_journal()
                    || may_lack_journal
                    || self.may_lack_journal()
                    || host.schemas().any(|schema| schema.is_this_file() && !schema.has_journal())
            })
        })
    }

    fn may_lack_journal(&self) -> bool {
        let is_deaf = self.is_unguarded && self.stepping.is_none();
        self.may_lack_journal || self.mailbox.may_lack_journal() || is_deaf
    }

    pub fn note_journal_mode(&mut self, mode: &str) {
        // An attached database may be leaving an OFF that it was given, unseen, along with the others.
        let attached =
            self.host.is_some_and(|host| host.schemas().next().is_some_and(|main| !main.is_this_file()));
        self.may_lack_journal |= attached || "off".starts_with(mode);
    }

    /// The last chance to keep SQLite from reporting a commit that was not made.
    /// No known path gets here with writes, but a faked commit is the worst thing that a VFS can do.
    pub fn confirm(&mut self) -> Result<(), Failure> {
        let verdict = match self.write {
            // A statement that failed unseen may be why there is nothing to save.
            Write::Nothing if let Some(reason) = self.abort.reason() => {
                Err(Failure::of(reason, During::Write))
            }
            // It is too late to keep the transaction open, which is what SQLite would try after a plain busy error.
            Write::Nothing => {
                self.connection.check_as_reader().map_err(|error| Failure::of(&error, During::Nested))
            }
            Write::Saved => Ok(()),
            Write::Buffered(_) => Err(Failure::new(ffi::IOERR_WRITE, NOT_SAVED)),
        };
        verdict.inspect(|()| self.leftover.note_commit())
    }

    /// Buffers a change to the file. `header` is what it leaves in page 1, if it touches that.
    fn change(
        &mut self,
        header: Option<Option<Header>>,
        change: impl FnOnce(&mut Connection) -> Result<(), Error>,
    ) -> Result<(), Failure> {
        let before = match self.write {
            Write::Nothing => None,
            Write::Buffered(header) => header,
            Write::Saved => return Err(Failure::new(ffi::IOERR_WRITE, ALREADY_SAVED)),
        };
        self.write = Write::Buffered(header.unwrap_or(before));
        self.has_only_failed_to_read = false;
        if self.writer != process::id() {
            // Even a rollback would write to the temporary file that holds the parent's pages.
            self.abort.defer(Error::Invalid(FORKED.into()));
        }
        if self.abort.reason().is_some() {
            return Ok(());
        }
        self.look_for_first_row();
        match change(&mut self.connection) {
            Err(error @ (Error::Conflict { .. } | Error::Busy(_) | Error::Unavailable(_))) => {
                self.abort.defer(error);
                Ok(())
            }
            Err(error) => Err(Failure::of(&error, During::Write)),
            Ok(()) => self.check_playback(),
        }
    }

    /// Fails a `ROLLBACK TO` that leaves outdated pages in SQLite's cache. This may be the last chance to say busy: if the
    /// cache can't be emptied, the next write is stopped by `query_only`, whose error no application retries.
    fn check_playback(&mut self) -> Result<(), Failure> {
        let is_playback = |host: Host| host.running().any(Statement::rolls_back_to_savepoint);
        if !self.connection.has_inconsistent_cache() || !self.host.is_some_and(is_playback) {
            return Ok(());
        }
        self.connection.check_readable().map_err(|error| {
            self.abort.poison(error.clone(), true);
            Failure::of(&error, During::Nested)
        })
    }
}

impl Contents for Database {
    fn read(&mut self, buffer: &mut [u8], offset: u64) -> Result<usize, Failure> {
        if self.lock != ffi::LOCK_NONE {
            self.check_read()?;
        }
        if let Some(reads) = &mut self.reads {
            *reads = reads.wrapping_add(1);
            if *reads % READS_BETWEEN_LOOKS == 0 && self.lock >= ffi::LOCK_RESERVED {
                self.look_for_bulk();
            }
        }
        self.look_for_first_row();
        let (began, was_predicate_locked) = (Instant::now(), self.connection.is_predicate_locked());
        if self.is_reserved() && !(self.hears_every_read && self.is_query_only) {
            self.connection.note_overlap();
            return Err(self.run_again());
        }
        let found = loop {
            match self.connection.read(buffer, offset, &mut self.waiter) {
                Ok(found) => break found,
                Err(_) if was_predicate_locked && !self.connection.is_predicate_locked() => {
                    return Err(self.run_again());
                }
                Err(error) if began.elapsed() < LONGEST_OUTAGE && self.must_wait_out(&error) => {
                    std::thread::sleep(Duration::from_millis(20));
                }
                // Only a page that the cluster has refused can come later, be it for overload.
                Err(error) if self.must_not_fail(&error) && self.connection.check_readable().is_ok() => {
                    self.host
                        .inspect(|host| host.log(ffi::IOERR_READ, &format!("{WAITING_FOR_REPAIR}: {error}")));
                    std::thread::sleep(
                        began.elapsed().clamp(Duration::from_millis(1), Duration::from_secs(1)),
                    );
                }
                Err(error) => {
                    // A busy handler may be what hears of this, and it counts only the time that it has slept.
                    if offset < header::LENGTH as u64 {
                        self.waiter.allows(began.elapsed());
                    }
                    return Err(self.read_failed(&error));
                }
            }
        };
        if offset < header::LENGTH as u64 {
            self.watch_page_size(&buffer[..found])?;
        }
        if let Some(host) =
            self.host.filter(|_| offset == 0 && found > header::LENGTH && self.connection.tracks_rows())
        {
            self.tracker.note_first_page(&host);
        }
        self.cookie.apply(&mut buffer[..found], offset);
        if offset >= buffer.len() as u64 && buffer.len() > header::LENGTH {
            self.note_table_read()?;
        }

        if let Write::Nothing = self.write
            && let Some(at) = (CACHE_CHECK.start as u64).checked_sub(offset)
            && let Some(counter) = buffer.get(at as usize..).and_then(<[u8]>::first_chunk)
        {
            self.counter = u32::from_be_bytes(*counter);
            if at == 0 && buffer.len() == CACHE_CHECK.len() && std::mem::take(&mut self.cache_is_suspect) {
                // No file has these bytes, which say that every one of its pages is free.
                buffer.fill(0xfe);
            }
        }
        Ok(found)
    }

    fn write(&mut self, bytes: &[u8], offset: u64) -> Result<(), Failure> {
        let true_bytes = self.cookie.undo(bytes, offset);
        let bytes = true_bytes.as_deref().unwrap_or(bytes);
        let header = (offset < header::LENGTH as u64).then(|| Header::parse(bytes));
        if header.flatten().is_some_and(|header| header.wal) {
            // A backup from a file in WAL mode copies its header, and nobody could open the copy.
            let mut page = bytes.to_vec();
            page[JOURNAL_KIND].fill(1);
            self.cache_is_suspect = true;
            return self.change(header, |connection| connection.write(&page, offset));
        }
        self.change(header, |connection| connection.write(bytes, offset))
    }

    fn truncate(&mut self, size: u64) -> Result<(), Failure> {
        if matches!(self.write, Write::Saved) && size >= self.connection.size() {
            return Ok(());
        }
        self.change((size == 0).then_some(None), |connection| connection.truncate(size))
    }

    fn size(&mut self) -> Result<u64, Failure> {
        Ok(self.connection.size())
    }

    fn failed(&mut self, failure: Failure) {
        self.last_error = failure.message;
    }

    fn take_pragmas(&mut self) -> Option<(Host, Vec<&'static str>)> {
        // A write needs no call to the file for a page in SQLite's cache, so it has to be stopped as it starts.
        let is_reserved = self.is_reserved() || self.connection.has_cached_mark();
        let mut pragmas = self.abort.take_pragmas(is_reserved, self.connection.has_inconsistent_cache());
        if std::mem::take(&mut self.needs_every_read) || self.is_unguarded && !pragmas.is_empty() {
            pragmas.push(CHECK_EVERY_READ);
        }
        self.host.filter(|_| !pragmas.is_empty()).map(|host| (host, pragmas))
    }

    fn put_back_pragma(&mut self, pragma: &'static str) {
        self.needs_every_read |= pragma == CHECK_EVERY_READ;
        self.abort.put_back_pragma(pragma);
    }
}

/// Fails an integrity check that is running, which would otherwise call a page damaged that it was only refused.
fn stop_integrity_check(host: &Host, error: &Error) {
    if !matches!(error, Error::Damaged(_)) && host.is_checking_integrity() {
        host.interrupt();
    }
}

/// Whether pages are being read for `sqlite3_serialize`.
fn is_serializing(host: &Host) -> bool {
    host.serializer().is_some_and(Statement::may_be_at_a_row)
}
