//! One file's state, and what each of SQLite's calls does to it.
//!
//! | SQLite | means |
//! | --- | --- |
//! | `xLock(SHARED)` | take a snapshot |
//! | `xLock(RESERVED)` | this transaction will write |
//! | `xLock(EXCLUSIVE)` | pages are about to be written; at a commit, no file has committed yet |
//! | `SQLITE_FCNTL_SYNC` | commit, if page 1 has a new change counter; otherwise it ends a rollback |
//! | `SQLITE_FCNTL_COMMIT_PHASETWO` | the application is about to be told that it committed |
//! | `xUnlock(SHARED)` | the write is over, but a cursor may keep the snapshot |
//! | `xUnlock(NONE)` | drop the snapshot |
//!
//! journal/commit-point.md says why.

use std::ffi::c_int;

use pagefold_format::header::Header;
use pagefold_transaction::Error;

use crate::abort::{
    Abort, Recovery, is_making_savepoint, is_releasing_outermost, may_be_flushing, must_forget_savepoints,
};
use crate::answers::Answers;
use crate::beginner::{Beginner, OwnBegin};
use crate::cookie::{CookieSkew, User};
use crate::nesting::Nesting;
use crate::stalled::Stalled;
use crate::{Account, During, Event, Failure, HostView, StatementView, Tracker, codes, sql};

/// What is said when `locking_mode` is EXCLUSIVE.
pub const EXCLUSIVE_MODE_REFUSED: &str = "locking_mode=EXCLUSIVE would hide transactions from Pagefold and never see \
    other writers' commits; leave it NORMAL, or set it for a local database by name before attaching";
/// What a child process is told of its parent's transaction.
pub const FORKED: &str = "this transaction began before a fork, and only the parent can commit it";
const OUTLIVED: &str =
    "a statement was left open as its transaction ended beside other writers, and must be reset";
const OUTDATED_SCHEMA: &str = "a read failed as a statement was prepared; run the transaction again";
const ROLLED_BACK: &str = "an earlier error has undone the whole transaction; roll back";
const NOT_SAVED: &str = "SQLite ended a commit that Pagefold did not recognize; nothing was saved";
const ALREADY_SAVED: &str = "the last commit is saved, but SQLite has not ended its transaction: \
    either an attached file failed to commit with it, or locking_mode is EXCLUSIVE";

/// The header's bytes from the change counter on. SQLite reads them as each transaction begins, and
/// keeps its cache if they are as it left them.
const CACHE_CHECK: std::ops::Range<usize> = 24..40;

/// All that is remembered of SQLite's use of one file. It has no host until SQLite has introduced its connection.
pub struct Machine<H: HostView> {
    /// Which statement is running, and whether it can be validated by its rows.
    pub tracker: Tracker<H>,
    lock: c_int,
    write: Write,
    abort: Abort,
    cookie: CookieSkew,
    /// The statement that was heard to start last, until it is heard to end.
    stepping: Option<usize>,
    /// A commit that began unheard, and whose end will be heard all the same.
    relayed_commit: Option<usize>,
    /// A `BEGIN` or a commit that began unheard in an empty transaction. It must fail, and end that.
    unheard_ending: Option<usize>,
    stalled: Stalled,
    answers: Answers,
    /// Whether a transaction has met a failure since the application last began one.
    is_rollback_owed: bool,
    /// Who has begun that one.
    beginner: Beginner,
    /// Whether that one's driver would never commit again if its `ROLLBACK` failed.
    needs_late_rollback: bool,
    /// Whether such a driver has yet to end it.
    is_thought_open: bool,
    /// Whether a statement has since started outside any transaction. It may have been a `SAVEPOINT`.
    has_left_transaction: bool,
    nesting: Nesting,
    /// An inner `RELEASE` that is starting in an empty transaction, and has been given its savepoint.
    harmless_release: Option<usize>,
    /// Whether SQLite has been told of a failure since the application last started a statement.
    has_told_failure: bool,
    /// Whether that was one for which SQLite may roll back. Any other rollback is the statement's own, as by `OR ROLLBACK`.
    has_told_loss: bool,
    /// Whether an inner `RELEASE` has failed. SQLite drops the savepoint before it lets its modules write.
    has_lost_savepoint: bool,
    /// What a write or a commit has failed with, if SQLite then rolls back.
    refusal: Option<Failure>,
    /// Whether a cursor has kept a cache that is of no one version.
    is_outlived: bool,
    /// Whether SQLite has come to the second phase of its commit.
    is_past_commit_point: bool,
    /// The change counter that a rollback would restore.
    counter: u32,
    /// Whether SQLite's cache may hold something that was never saved.
    cache_is_suspect: bool,
    /// Why this snapshot may have outlived its transaction, as it does if `locking_mode` is EXCLUSIVE.
    doubt: Option<&'static str>,
    /// Present if the write began outside a transaction. It has the statement and its count of opcodes, if there was only one.
    first_writer: Option<Option<(usize, u32)>>,
    /// The connection's count of changed rows at that time.
    changes_before: i64,
}

/// How far a transaction's writing has come.
enum Write {
    Nothing,
    /// Writes are buffered, page 1 among them if there is a header.
    Buffered(Option<Header>),
    Saved,
}

/// What to do about a page that SQLite can't have.
#[derive(Debug)]
pub struct RefusedRead {
    /// What to tell it.
    pub failure: Failure,
    /// Whether to interrupt it too. An integrity check would otherwise call a page damaged that it was only refused.
    pub interrupts: bool,
}

impl From<Failure> for RefusedRead {
    fn from(failure: Failure) -> Self {
        Self { failure, interrupts: false }
    }
}

impl<H: HostView> Default for Machine<H> {
    fn default() -> Self {
        Self {
            tracker: Tracker::default(),
            lock: codes::LOCK_NONE,
            write: Write::Nothing,
            abort: Abort::default(),
            cookie: CookieSkew::default(),
            stepping: None,
            relayed_commit: None,
            unheard_ending: None,
            stalled: Stalled::default(),
            answers: Answers::default(),
            is_rollback_owed: false,
            beginner: Beginner::default(),
            needs_late_rollback: false,
            is_thought_open: false,
            has_left_transaction: false,
            nesting: Nesting::default(),
            harmless_release: None,
            has_told_failure: false,
            has_told_loss: false,
            has_lost_savepoint: false,
            refusal: None,
            is_outlived: false,
            is_past_commit_point: false,
            counter: 0,
            cache_is_suspect: false,
            doubt: None,
            first_writer: None,
            changes_before: 0,
        }
    }
}

/// The trace callback.
impl<H: HostView> Machine<H> {
    /// The statement that was heard to start last, until it is heard to end.
    pub fn stepping(&self) -> Option<usize> {
        self.stepping
    }

    /// The trace callback has been away, so that statement may have ended unheard, and so may a transaction.
    /// That can't be if the statement which is running `is_first` to go unheard.
    pub fn note_unheard_spell(&mut self, host: &H, is_first: bool) {
        (self.stepping, self.relayed_commit, self.unheard_ending) = (None, None, None);
        self.has_told_failure &= !is_first;
        self.has_told_loss &= !is_first;
        self.abort.note_unheard_spell(host);
        self.answers.catch_up(host);
        if host.running().any(shows_failure_was_heard) {
            self.abort.note_heard();
        }
        let has_failed = self.has_failed();
        match self.has_stand_in(host) {
            true => self.nesting.note_spell_in_stand_in(host),
            false => self.nesting.note_unheard_spell(host, has_failed, is_first || self.is_writing()),
        }
        let is_boundary = |it: &H::Statement<'_>| it.begins() || it.commits() || it.rolls_back();
        if let Some(statement) = host.running().find(is_boundary) {
            self.nesting.note_start(host, statement, has_failed);
            let is_ending = self.has_stand_in(host) && !self.nesting.goes_on() && !statement.rolls_back();
            self.unheard_ending = is_ending.then(|| statement.id());
        }
    }

    /// It is back, and will be told of the end of each running statement.
    pub fn note_relay(&mut self, host: &H) {
        self.relayed_commit = host.running().find(|it| it.commits()).map(StatementView::id);
    }

    /// The one running statement, if it is a write that was heard to fail its check of the schema. SQLite has prepared it
    /// again, and tells of no second start.
    pub fn second_run(&self, host: &H) -> Option<usize> {
        host.only_running().filter(|it| self.abort.is_second_run(*it)).map(StatementView::id)
    }

    /// A statement is starting. If it must not run, this says why, and how to stop it.
    pub fn note_start(&mut self, host: &H, statement: H::Statement<'_>) -> Option<(Failure, Recovery)> {
        self.stepping = Some(statement.id());
        self.answers.note_start(host, statement);
        self.is_rollback_owed = self.is_rollback_owed && !(host.autocommit() && statement.begins());
        // Another file could commit before any call to this one that can stop it. And each repeat of a commit that has
        // got as far as the sync leaves a super-journal behind.
        let is_unsafe = match self.sync() {
            _ if self.lock == codes::LOCK_RESERVED => |_: &H| false,
            Ok(Some(_)) => H::writes_local_file,
            _ => H::has_other_writer,
        };
        let is_harmless = self.harmless_release.take_if(|id| *id == statement.id()).is_some();
        let failure = self.abort.note_start(host, statement, || is_unsafe(host)).filter(|_| !is_harmless)?;
        Some((failure, Recovery::before_statement(self.abort.can_interrupt(host))))
    }

    /// One is starting that has been made to fail, and so needs no other stopping.
    pub fn note_failing_start(&mut self, statement: H::Statement<'_>) {
        self.stepping = Some(statement.id());
    }

    /// The statements that were busy and had better be reset, now that the application is `starting` another.
    /// `is_reserved` says that one of its Pagefold databases is open for writing.
    pub fn stalled<'a>(
        &mut self,
        host: &'a H,
        starting: H::Statement<'_>,
        is_reserved: bool,
    ) -> Vec<H::Statement<'a>> {
        let mut stalled = self.stalled.beside(host, starting.id());
        // The next write would join one that has reserved a Pagefold database, and take no lock of its own.
        stalled.retain(|it| !(it.writes() && host.autocommit() && is_reserved));
        stalled
    }

    /// A step has failed or ended, or a statement is about to be reset.
    pub fn look_for_stall(&mut self, host: &H, statement: H::Statement<'_>) {
        // The reset of a write would roll back what another has left for it to commit.
        if !(statement.writes() && host.autocommit() && host.only_writer().is_none()) {
            self.stalled.note_end(statement);
        }
    }

    /// SQLite is being told of a failure, which may end the application's transaction.
    pub fn note_failure(&mut self, host: &H, failure: &Failure) {
        self.has_told_failure = true;
        // SQLite asks again for a lock that is busy, or fails just the statement.
        self.has_told_loss |= failure.code & 0xff != codes::BUSY || self.is_writing();
        self.is_rollback_owed |= !host.autocommit() || host.is_committing();
        self.has_lost_savepoint |= !host.autocommit() && host.running().any(|it| it.has_verb(&["release"]));
    }

    /// Whether the application is stepping a statement that has given it a row.
    pub fn is_past_first_row(&self, host: &H) -> bool {
        self.answers.is_past_first_row(host)
    }

    /// The driver may drop that failure. Unless the application shows that it has heard, its next use fails too.
    pub fn note_droppable(&mut self, failure: &Failure, what: &str) {
        // A conflict is never an I/O error, and a busy error would be retried.
        let is_conflict = matches!(failure.code & 0xff, codes::BUSY | codes::INTERRUPT);
        let code = if is_conflict { codes::INTERRUPT } else { codes::IOERR_LOCK };
        self.abort.report_unless_heard(Failure::new(code, format!("{what}: {}", failure.message)));
    }

    /// A write is being interrupted since `query_only` can't stop it. SQLite then rolls the whole transaction back.
    pub fn note_interrupted_write(&mut self) {
        self.has_told_loss = true;
    }

    /// Whether an empty transaction is open in place of one that has failed.
    pub fn has_stand_in(&self, host: &H) -> bool {
        self.abort.is_standing_in() && !host.autocommit()
    }

    /// Whether the open transaction has had no `COMMIT` or `ROLLBACK`. Only by those is its owner sure to hear of a failure.
    pub fn awaits_its_owner(&self) -> bool {
        self.nesting.has_opened()
    }

    /// Whether to end a failed transaction before a `BEGIN`, which shows that the application is done with it. Or before a
    /// `ROLLBACK TO` that might not find its savepoint, and is then a late one.
    pub fn ends_before(&self, host: &H, statement: H::Statement<'_>) -> bool {
        if statement.begins() {
            // Otherwise it may be another task's, and the owner's `COMMIT` would succeed in the new transaction.
            let is_given_up = self.abort.refuses_statements() && !self.awaits_its_owner();
            return is_given_up && !host.autocommit() && host.only_running().is_some();
        }
        (self.has_lost_savepoint && self.abort.reason().is_some() || self.abort.is_standing_in())
            && self.is_rollback_owed
            && !host.autocommit()
            && statement.rolls_back_to_savepoint()
            && !host.running().any(StatementView::writes)
    }

    /// The application begins a transaction. Some drivers believe that they are in it until a `COMMIT` or `ROLLBACK` succeeds.
    pub fn note_driver(&mut self, needs_late_rollback: bool) {
        (self.needs_late_rollback, self.is_thought_open) = (needs_late_rollback, needs_late_rollback);
        self.has_left_transaction = false;
    }

    /// A statement is starting outside a transaction. It may be this `kind` of a driver's own `BEGIN`.
    pub fn note_opening(&mut self, host: &H, statement: H::Statement<'_>, kind: Option<OwnBegin>) {
        self.beginner = Beginner::of(host, statement, kind);
        self.abort.forget_refusal();
    }

    /// Any other of its statements is starting.
    pub fn follow_driver(&mut self, host: &H, statement: H::Statement<'_>) {
        if self.beginner.note_start(host, statement) == Some(OwnBegin::AfterEnd) {
            // Until a `ROLLBACK` has succeeded it would begin nothing, and each of its writes would be saved alone.
            self.note_driver(true);
        }
        if !self.is_thought_open {
            return;
        }
        self.has_left_transaction |= host.autocommit();
        let rolls_back = statement.rolls_back() && !statement.rolls_back_to_savepoint();
        if rolls_back || host.autocommit() && !self.is_rollback_owed {
            self.is_thought_open = false;
        } else if statement.has_verb(&["commit", "end"]) && !self.has_left_transaction && self.check().is_ok()
        {
            // It has got over any failure so far.
            self.is_rollback_owed = false;
        }
    }

    /// Refuses a write that would be saved by itself, though its driver is going to roll back and be told that it has.
    pub fn check_rolled_back(&self, host: &H) -> Result<(), Failure> {
        let is_outside = || self.has_left_transaction || host.autocommit();
        let is_lone_write = || is_outside() && host.running().any(|it| it.writes() && !it.begins());
        if self.is_thought_open && self.is_rollback_owed && is_lone_write() {
            return Err(Failure::new(
                codes::ABORT_ROLLBACK,
                "a failure has ended the transaction; roll back before the next write",
            ));
        }
        Ok(())
    }

    /// A later write has been saved. A `ROLLBACK` that succeeded now would pass for having undone that.
    pub fn forgo_rollback(&mut self) {
        self.is_rollback_owed &= self.needs_late_rollback;
    }

    /// The SQL to run before the application's own `ROLLBACK` of a transaction that such a failure has ended already.
    ///
    /// That must find an empty one to roll back. A driver whose `ROLLBACK` fails may believe for ever that it is inside a
    /// transaction, and never commit again. What is left open by `ROLLBACK TO` can't commit.
    ///
    /// An inner `RELEASE` in that is given a savepoint too. If it failed, Django would roll back and raise nothing.
    pub fn stand_in(&mut self, host: &H, statement: H::Statement<'_>) -> Option<Vec<u8>> {
        if shows_failure_was_heard(statement) {
            self.abort.note_heard();
        }
        if !host.autocommit() && !self.has_failed() {
            let is_writing = self.is_writing();
            self.nesting.look_for_unheard_opening(|| is_writing || host.has_other_writer());
        }
        self.nesting.note_start(host, statement, self.has_failed());
        let is_inner = self.nesting.is_releasing_inner() && self.has_stand_in(host);
        let is_late = self.is_rollback_owed && host.autocommit() && statement.rolls_back();
        (self.harmless_release, self.has_told_failure, self.has_told_loss) = (None, false, false);
        // It would undo a write that is open, and may have given its row.
        if !(is_late || is_inner) || host.running().any(StatementView::writes) {
            return None;
        }
        if is_inner {
            self.harmless_release = Some(statement.id());
            return Some([b"SAVEPOINT ", sql::savepoint(statement.sql()?)?].concat());
        }
        let Some(name) = sql::savepoint(statement.sql()?) else { return Some(b"BEGIN".into()) };
        self.abort.note_emptied(Error::Busy(ROLLED_BACK.into()));
        Some([b"BEGIN; SAVEPOINT ", name].concat())
    }

    /// Whether the open transaction has failed, or stands in for one that has.
    pub fn has_failed(&self) -> bool {
        self.abort.reason().is_some() || self.abort.is_standing_in()
    }

    /// One of the application's statements has ended, and may have taken the failed transaction with it. An empty one
    /// then takes its place until the application ends it. `was_stopped` if the statement was made to fail as it started.
    pub fn keep_stand_in(
        &mut self,
        host: &H,
        ended: H::Statement<'_>,
        was_stopped: bool,
    ) -> Option<Recovery> {
        // A module may write as a savepoint is made.
        let failed_midway = self.has_told_failure && self.has_failed();
        let was_refused = || was_stopped || failed_midway || host.running().any(StatementView::writes);
        self.nesting.look_for_loss(ended, !host.autocommit(), self.has_told_loss);
        self.nesting.note_end(ended, !host.autocommit(), self.has_failed(), was_refused);
        self.nesting.count_savepoints(self.has_stand_in(host).then_some(host));
        if self.unheard_ending.take_if(|id| *id == ended.id()).is_some() && self.has_stand_in(host) {
            return host.is_between_statements().then_some(Recovery::RollBack);
        }
        if self.abort.lenient_reason().is_some() && !host.autocommit() {
            let is_idle = self.is_locked() && !self.is_writing() && host.running().next().is_none();
            return is_idle.then_some(Recovery::Renew);
        }
        let is_due = self.nesting.goes_on()
            && host.autocommit()
            && host.running().all(StatementView::is_waiting_query);
        is_due.then(|| {
            self.abort.note_reported_rollback(Error::Busy(ROLLED_BACK.into()));
            Recovery::Reopen
        })
    }

    /// Whether the statement that has just been found unheard must be interrupted.
    pub fn has_unheard_ending(&self) -> bool {
        self.unheard_ending.is_some()
    }

    /// Refuses a blob, a backup that `writes`, or a statement that `is_lost` to the trace callback, in the empty transaction.
    /// None of them is heard to end, so that has to stay open.
    pub fn check_unheard_use(
        &self,
        host: &H,
        writes: bool,
        is_lost: impl FnOnce() -> bool,
    ) -> Result<(), Failure> {
        let is_unheard = || match host.is_between_statements() {
            true => writes,
            false => host.only_running().is_some_and(StatementView::is_blob) || is_lost(),
        };
        match self.nesting.goes_on() && self.has_stand_in(host) && is_unheard() {
            true => Err(Failure::new(codes::ABORT_ROLLBACK, ROLLED_BACK)),
            false => Ok(()),
        }
    }

    /// A statement has ended that [`Self::note_end`] has had an empty transaction opened for.
    pub fn note_loss(&mut self, ended: H::Statement<'_>) {
        self.nesting.look_for_loss(ended, false, true);
    }

    /// Something has been refused that is no use of a page, such as a pragma. If a write has asked for it, SQLite may
    /// undo only part of that write, so the whole transaction fails.
    pub fn note_refusal(&mut self, host: &H, failure: &Failure) {
        let is_midway = |it: H::Statement<'_>| it.writes() && !it.may_be_at_a_row();
        if failure.code & 0xff == codes::BUSY && host.running().any(is_midway) {
            self.fail(Error::Busy(failure.message.clone()));
        }
    }

    /// Fails a transaction that may have written, here or elsewhere, until it is rolled back.
    pub fn fail(&mut self, error: Error) {
        if self.is_locked() {
            self.abort.has_only_failed_to_read = false;
            // Each statement of an ended holder is stopped. A reader's next write would be called read-only instead.
            let forbids_writes = error != Error::Ended || self.is_writing();
            self.abort.poison(error, forbids_writes);
        }
    }

    /// A statement has ended, or is about to be reset.
    pub fn note_end(&mut self, statement: H::Statement<'_>) -> Option<Recovery> {
        // `query_only` fails a module's write with no call to the file.
        let may_be_refused = self.forbids_writes() && statement.writes();
        self.answers.note_end(statement);
        let was_stepping = self.stepping.take_if(|id| *id == statement.id()).is_some();
        self.has_told_failure |= may_be_refused;
        // The application's own write is refused before it has done anything, and so loses no transaction.
        self.has_told_loss |= may_be_refused && !was_stepping;
        let was_relayed = self.relayed_commit.take_if(|id| *id == statement.id()).is_some();
        self.abort.note_end(statement, was_stepping || was_relayed)
    }

    /// A statement has failed as the trace callback reset it. The application's own reset will succeed, so its
    /// transaction has to tell of this.
    pub fn note_failed_reset(&mut self, host: &H) -> Option<Recovery> {
        let error = Error::Busy("a statement failed as it was reset".into());
        if host.autocommit() {
            self.abort.note_rollback_at_reset(error);
            return Some(Recovery::Reopen);
        }
        self.abort.fatal = Some(error);
        None
    }

    /// A `BEGIN` that the application takes to have succeeded has not. [`Recovery::Reopen`] is due.
    pub fn note_failed_begin(&mut self) {
        self.abort.note_reported_rollback(Error::Busy("the transaction could not begin".into()));
    }

    /// [`Recovery::Reopen`] has been done.
    ///
    /// A driver that begins by itself would stay in that for good, if its application gives up at each error and never rolls
    /// back. So only one statement is refused. Later ones run, and their commit fails.
    pub fn note_reopened(&mut self) {
        let has_refused = self.abort.has_refused();
        self.abort.note_reopened(self.is_locked());
        self.nesting.count_savepoints(None::<&H>);
        if has_refused && self.nesting.goes_on() && self.beginner.begins_before_changes() {
            self.abort.relent();
        }
        // Its `BEGIN` was not the application's.
        self.is_rollback_owed = true;
    }

    /// Whether the open transaction would be followed by such a one, if it failed.
    pub fn may_become_lenient(&self) -> bool {
        self.beginner.begins_before_changes()
    }

    /// Whether it is such a one.
    pub fn is_lenient(&self) -> bool {
        self.abort.lenient_reason().is_some()
    }

    /// The statement that is starting must be refused there all the same.
    pub fn end_leniency(&mut self) {
        self.abort.end_leniency();
    }

    /// [`Recovery::Renew`] has been done.
    pub fn note_renewed(&mut self) {
        self.abort.note_emptied(Error::Busy(ROLLED_BACK.into()));
        self.abort.relent();
    }

    /// The client has found that SQLite must be shown no more of this transaction.
    pub fn note_fatal(&mut self, error: Error) {
        self.abort.fatal = Some(error);
    }

    /// The client's transaction has ended before SQLite knew of it.
    pub fn forget_transaction(&mut self) {
        self.tracker.forget_run();
        self.abort.fatal = None;
    }

    /// The pragmas that bring SQLite into line. A transaction that has not failed is poisoned too: against writes while it
    /// `is_reserved` for one statement, and altogether while SQLite's cache `is_inconsistent`.
    pub fn take_pragmas(&mut self, is_reserved: bool, is_inconsistent: bool) -> Vec<&'static str> {
        self.abort.take_pragmas(is_reserved, is_inconsistent)
    }

    /// Whether those were to keep SQLite from starting a write.
    pub fn forbids_writes(&self) -> bool {
        self.abort.forbids_writes()
    }

    /// SQLite has not taken one of those.
    pub fn put_back_pragma(&mut self, pragma: &str) {
        self.abort.put_back_pragma(pragma);
    }
}

/// Locks.
impl<H: HostView> Machine<H> {
    /// Whether SQLite has a snapshot.
    pub fn is_locked(&self) -> bool {
        self.lock != codes::LOCK_NONE
    }

    /// Whether it has said that it will write.
    pub fn is_writing(&self) -> bool {
        self.lock >= codes::LOCK_RESERVED
    }

    /// Whether an earlier failure has left something for the next lock to report.
    pub fn has_report(&self) -> bool {
        self.abort.has_report()
    }

    /// Fails with what the application has yet to hear of, until that is sure to reach it.
    pub fn report_late(&mut self, host: Option<&H>) -> Result<(), Failure> {
        host.map_or(Ok(()), |host| self.check_rolled_back(host))?;
        let Some(failure) = self.abort.unreported(host).cloned() else { return Ok(()) };
        // The application's statement takes the first lock itself, before any module's runs inside it.
        let is_nested = |host: &H| host.running().nth(1).is_some() || host.is_serializing();
        let is_connecting = |host: &H| host.only_running().is_some_and(StatementView::looks_like_a_modules);
        let is_housekeeping =
            |host: &H| host.is_loading_schema() || host.running().any(|it| it.is_pragma("journal_mode"));
        if self.may_ignore_report(host) && host.is_some_and(is_housekeeping) {
            return Ok(());
        }
        if host.is_some_and(|host| self.lock != codes::LOCK_NONE && is_nested(host) || is_connecting(host)) {
            self.cookie.force_reload();
            let code = if self.abort.is_end_unreported() { failure.code } else { codes::BUSY_SNAPSHOT };
            return Err(Failure { code, ..failure });
        }
        self.abort.mark_reported();
        Err(failure)
    }

    /// Whether a snapshot and its page 1 are wanted only to check or load the schema, or to change `journal_mode`.
    ///
    /// SQLite may ignore a failure there, so a report would be lost, and an old schema be trusted.
    pub fn may_ignore_report(&self, host: Option<&H>) -> bool {
        let would_report = |it: H::Statement<'_>| match it.sql() {
            None => it.is_blob(),
            Some(_) => !it.may_be_at_a_row() && !self.stalled.contains(it) && !it.is_pragma("journal_mode"),
        };
        self.abort.has_report() && host.is_some_and(|host| !host.running().any(would_report))
    }

    /// SQLite is about to be given a snapshot. Fails if that would be for an empty transaction in place of a failed one.
    pub fn before_snapshot(&mut self, host: Option<&H>) -> Result<(), Failure> {
        if let Some(host) = host {
            if !self.may_ignore_report(Some(host)) {
                self.abort.end_emptied(host)?;
            }
            self.cache_is_suspect |= self.cookie.begin(|| User::of(host));
        }
        self.counter = 0;
        Ok(())
    }

    /// The snapshot that SQLite is being given may have another schema under the same cookie.
    pub fn doubt_schema(&mut self, host: Option<&H>) {
        self.cookie.force_reload();
        self.cache_is_suspect |= self.cookie.begin(|| host.map_or(User::Application, User::of));
    }

    /// Fails if the transaction has.
    pub fn check(&self) -> Result<(), Error> {
        self.abort.reason().cloned().map_or(Ok(()), Err)
    }

    /// SQLite has been given a lock.
    pub fn note_lock(&mut self, level: c_int) {
        self.lock = self.lock.max(level);
    }

    /// SQLite is about to be let write.
    pub fn note_write_start(&mut self, host: &H) {
        // `BEGIN IMMEDIATE` opens the file before it leaves autocommit mode.
        let is_lone = host.autocommit() && !host.only_writer().is_some_and(StatementView::begins);
        self.first_writer = is_lone.then(|| host.only_writer().map(|it| (it.id(), it.steps())));
        self.changes_before = host.total_changes();
    }

    /// Whether what is being committed may hold the work of a statement that has ended with success, outside a transaction.
    ///
    /// It can't if one step of one statement has done it all. SQLite adds to the count of opcodes as a step returns.
    pub fn commits_for_another(&self, host: &H) -> bool {
        let Some((first, last)) = self.first_writer.filter(|_| host.autocommit()).zip(host.only_writer())
        else {
            return false;
        };
        first.is_none_or(|(id, steps)| {
            id != last.id() || steps != last.steps() && !last.answers_before_it_ends()
        })
    }

    /// Tells SQLite that it can't have a lock.
    pub fn lock_failed(&mut self, host: Option<&H>, error: &Error) -> Failure {
        let failure = Failure::of(error, During::Lock);
        if failure.code == codes::IOERR_LOCK && host.is_some_and(|host| host.may_hide_errors()) {
            self.cookie.force_reload();
            return Failure::of(error, During::Nested);
        }
        failure
    }

    /// Whether SQLite has more than this lock.
    pub fn is_above(&self, level: c_int) -> bool {
        self.lock > level
    }

    /// SQLite is giving up its write, or its snapshot too, and the client has yet to hear of that.
    pub fn before_unlock(&mut self, host: Option<&H>) -> Option<Account> {
        self.cache_is_suspect |= matches!(self.write, Write::Buffered(_));
        self.look_for_unasked_rollback(host);
        host.inspect(|host| self.look_for_rollback_of_another(host));
        self.tracker.spoil().then_some(Account::Abandon)
    }

    /// Whether that is a failed `RELEASE`, whose savepoint has yet to be dropped as for [`crate::must_forget_savepoints`].
    pub fn leaves_savepoint(&self, host: &H, has_other_files: bool) -> bool {
        let has_failed = self.is_writing() && self.abort.reason().is_some();
        // Past its commit point SQLite may ignore the failure, and go on to use the savepoint.
        has_failed && is_releasing_outermost(host) && !(self.is_past_commit_point && has_other_files)
    }

    /// Now it has. `is_mixed` says that SQLite's cache holds pages that are of no one version, as when a rollback has put
    /// them there from the journal. Returns whether an open cursor must be kept from those.
    pub fn note_unlock(&mut self, level: c_int, is_mixed: bool) -> bool {
        let is_outlived = (self.abort.fatal.take().is_some() || is_mixed) && level != codes::LOCK_NONE;
        if level == codes::LOCK_NONE {
            self.tracker.note_idle();
        }
        (self.write, self.first_writer) = (Write::Nothing, None);
        (self.refusal, self.is_past_commit_point, self.has_lost_savepoint) = (None, false, false);
        self.doubt.take_if(|_| level == codes::LOCK_NONE);
        self.lock = level;
        self.abort.clear();
        self.is_outlived = is_outlived;
        if is_outlived {
            self.abort.defer(Error::Busy(OUTLIVED.into()));
        }
        is_outlived
    }

    /// Sees to it that the application hears, if a failed transaction is ending at the end of one of its statements.
    fn look_for_unasked_rollback(&mut self, host: Option<&H>) {
        let reason = self.abort.reason().filter(|_| self.is_writing()).cloned();
        let Some((host, reason)) = host.zip(reason) else { return };
        if host.running().any(StatementView::rolls_back) {
            return;
        }
        // It may have failed in a module's flush, or with nothing to save.
        self.look_for_failed_release(host, reason.clone());
        self.look_for_busy_rollback(host, reason);
        let is_in_transaction = !host.autocommit() && host.running().any(StatementView::writes);
        if is_in_transaction || self.being_reset(host).next().is_some() {
            let will_hear =
                self.tracker.is_resetting() || self.abort.will_hear_write_end(host, self.stepping);
            self.abort.note_unasked_rollback(is_in_transaction && will_hear);
        }
    }

    /// The same if `COMMIT` rolls back though no call to this file has told it to. FTS5 may keep the code of a failed flush and
    /// give it again then. That can be `SQLITE_BUSY_SNAPSHOT`, after which the application counts on an open transaction.
    fn look_for_busy_rollback(&mut self, host: &H, reason: Error) {
        let is_unasked = self.refusal.is_none() && !self.is_past_commit_point;
        let may_be_busy = Failure::of(&reason, During::Nested).code == codes::BUSY_SNAPSHOT;
        let is_heard = host.running().any(|it| it.commits() && self.stepping == Some(it.id()));
        if is_unasked && may_be_busy && is_heard && host.is_committing() && !is_releasing_outermost(host) {
            self.abort.note_reported_rollback(reason);
        }
    }

    /// The same if SQLite rolls back a write that had ended with success, along with one that it ran beside.
    fn look_for_rollback_of_another(&mut self, host: &H) {
        let is_rollback = !self.is_past_commit_point && self.refusal.is_none() && host.autocommit();
        if is_rollback && self.commits_for_another(host) && self.is_joined(host) {
            let message =
                "a write that had seemed to succeed was rolled back with another that had not been reset";
            self.abort.report_later(Failure::new(codes::IOERR_LOCK, message));
        }
    }

    /// Whether a second statement is known to have written since the first began to.
    fn is_joined(&self, host: &H) -> bool {
        let is_first = |(id, _)| host.only_writer().is_some_and(|it| it.id() == id);
        !self.first_writer.flatten().is_some_and(is_first) || host.total_changes() != self.changes_before
    }

    /// Fails from when `locking_mode` is found EXCLUSIVE until SQLite lets go of the snapshot.
    pub fn refuse_exclusive_mode(
        &mut self,
        code: c_int,
        is_exclusive: impl FnOnce() -> bool,
    ) -> Result<(), Failure> {
        self.doubt = self.doubt.or_else(|| is_exclusive().then_some(EXCLUSIVE_MODE_REFUSED));
        self.doubt.map_or(Ok(()), |why| Err(Failure::new(code, why)))
    }

    /// Does the same for another reason.
    pub fn doubt_snapshot(&mut self, why: &'static str) {
        self.doubt.get_or_insert(why);
    }

    /// Why a statement must not start on such a snapshot. SQLite could answer it from page 1, with no call to the file.
    pub fn doubt_of(&self, starting: H::Statement<'_>) -> Option<Failure> {
        let is_harmless =
            || starting.commits() || starting.rolls_back() || starting.is_pragma("pagefold_error");
        self.doubt.filter(|_| !is_harmless()).map(|why| Failure::new(codes::INTERRUPT, why))
    }
}

/// Reads.
impl<H: HostView> Machine<H> {
    /// Takes the verdict of the client and the tracker on whether SQLite may be shown more of the transaction.
    pub fn heed(&mut self, checked: Result<(), Error>) {
        if let Some(error) = self.abort.fatal.take().or(checked.err()) {
            self.abort.has_only_failed_to_read = false;
            self.abort.defer(error);
        }
    }

    /// Fails if SQLite must not use a page, because the transaction has failed.
    pub fn check_read(&mut self, host: Option<&H>) -> Result<(), RefusedRead> {
        // A module may have ignored a failure as the check was prepared. Only an interruption could stop it now, and
        // beside an open cursor that would last.
        let is_excused =
            self.abort.has_only_failed_to_read && host.is_some_and(|it| it.is_checking_integrity());
        // No cursor can have changed the schema, and SQLite 3.55 can't drop half of one beside them. So in a transaction
        // that has failed, it is the statement's own reads that are refused.
        let is_spared = |it: &H| match self.is_outlived {
            true => it.is_loading_schema(),
            false => self.abort.reason().is_some() && would_keep_half_a_schema(it),
        };
        if host.is_some_and(is_spared) {
            self.cookie.force_reload();
            return Ok(());
        }
        if let Some(reason) = self.abort.reason().filter(|_| !is_excused).cloned() {
            // The transaction stays as it is. It is for the application to roll back, or else the trace callback does.
            self.abort.poison(reason.clone(), self.lock >= codes::LOCK_RESERVED);
            self.cookie.force_reload();
            let interrupts = host.is_some_and(|host| stops_integrity_check(host, &reason));
            return Err(RefusedRead { failure: self.nested_failure(host, &reason), interrupts });
        }
        Ok(())
    }

    /// Whether a read should be tried again, because SQLite would make a wrong answer or a silent loss of its failure.
    ///
    /// `sqlite3_serialize` puts zeros for the page, and an integrity check calls it damaged. A full-text index may
    /// read as a statement with `RETURNING` is reset, and SQLite then rolls back the whole transaction. A newer SQLite
    /// keeps half of a schema for as long as a cursor is open, and calls the database corrupt meanwhile.
    pub fn must_wait_out(&self, host: Option<&H>, error: &Error) -> bool {
        let Some(host) = host else { return false };
        let has_written = self.lock >= codes::LOCK_RESERVED && !host.autocommit();
        let is_resetting = || has_written && self.being_reset(host).any(|it| it.sql().is_some());
        matches!(error, Error::Unavailable(_) | Error::Busy(_))
            && (host.is_serializing()
                || (host.is_checking_integrity() || is_resetting() || would_keep_half_a_schema(host))
                    && !host.is_interrupted())
    }

    /// Whether a read must not fail at all: a module is reading as a write is reset, and the trace callback is not
    /// doing that reset. SQLite would roll back, nothing of ours would run afterwards, and `commit()` would succeed.
    ///
    /// It does fail if the database or its snapshot is gone, or if the application has interrupted it, after which SQLite is
    /// known to roll back. The connection's next use then fails too.
    pub fn must_not_fail(&self, host: Option<&H>, error: &Error) -> bool {
        let is_at_risk = self.lock >= codes::LOCK_RESERVED
            && !self.tracker.is_resetting()
            && !matches!(error, Error::NotFound(_));
        let Some(host) = host.filter(|host| is_at_risk && !host.autocommit()) else { return false };
        let Some(reset) = self.being_reset(host).find(|it| it.sql().is_some()) else { return false };
        let others = || host.running().filter(|it| it.id() != reset.id() && !it.is_waiting_query());
        others().next().is_some()
            && others().all(|it| it.sql().is_none() || it.looks_like_a_modules())
            && !host.is_interrupted()
    }

    /// The statements that have given the application a result, and may now be ending where it does not listen.
    fn being_reset<'a>(&self, host: &'a H) -> impl Iterator<Item = H::Statement<'a>> + use<'a, H> {
        let stepping = self.stepping;
        host.running().filter(move |it| {
            it.answers_before_it_ends() && it.may_be_at_a_row() && stepping != Some(it.id())
        })
    }

    /// Tells SQLite of a failed read, in a way that leaves nothing resting on it.
    pub fn read_failed(&mut self, host: Option<&H>, error: &Error) -> RefusedRead {
        let Some(host) = host else { return Failure::of(error, During::Open).into() };
        if host.is_serializing() {
            let message = format!("sqlite3_serialize left out a page: {error}");
            self.abort.report_later(Failure::new(codes::IOERR_READ, message));
        }
        // The interruption lasts for just as long as that half does, and fails each statement before it is called corrupt.
        let interrupts = stops_integrity_check(host, error)
            || !matches!(error, Error::Damaged(_)) && would_keep_half_a_schema(host);
        let (is_hidden, has_written) = (host.may_hide_errors(), self.lock >= codes::LOCK_RESERVED);
        if is_hidden {
            self.cookie.force_reload();
        }
        // A reader that is told busy can still read other pages. A writer is left with half of a statement.
        let must_poison = match error {
            Error::Busy(_) => has_written,
            Error::Ended => true,
            _ => is_hidden,
        };
        if must_poison {
            let is_query = !host.running().any(|it| it.writes() || it.commits());
            self.abort.has_only_failed_to_read = is_query && self.abort.reason().is_none();
            self.abort.poison(error.clone(), has_written);
            return RefusedRead { failure: self.nested_failure(Some(host), error), interrupts };
        }
        let during = if host.is_writing_elsewhere() { During::Copy } else { During::Read };
        RefusedRead { failure: Failure::of(error, during), interrupts }
    }

    /// After a busy error the application takes its transaction to be open, so that must be so.
    ///
    /// If a module reads as the transaction commits, SQLite keeps it open for a plain busy error alone. If it reads as
    /// a write ends, SQLite rolls back whatever the code, and only the trace callback could make up for that.
    fn nested_failure(&self, host: Option<&H>, error: &Error) -> Failure {
        let failure = Failure::of(error, During::Nested);
        let Some(host) = host.filter(|_| failure.code == codes::BUSY_SNAPSHOT) else { return failure };
        // FTS5 may give the code of a failed flush again at the commit, which only a plain busy error leaves open.
        if host.running().any(StatementView::commits) || is_making_savepoint(host) {
            Failure { code: codes::BUSY, ..failure }
        } else if may_be_flushing(host)
            && !self.is_starting_query(host)
            && !self.abort.will_hear_write_end(host, self.stepping)
        {
            Failure::new(codes::ABORT_ROLLBACK, format!("the transaction has failed as a whole: {error}"))
        } else {
            failure
        }
    }

    /// Whether a query that was heard to start has yet to give a row. Any write beside it is then waiting, and not ending.
    fn is_starting_query(&self, host: &H) -> bool {
        let is_it =
            |it: H::Statement<'_>| self.stepping == Some(it.id()) && !it.writes() && !it.may_be_at_a_row();
        host.running().any(is_it) && host.running().all(|it| is_it(it) || it.may_be_at_a_row())
    }

    /// Alters bytes that were read at `offset`, so that SQLite's modules forget what they may have failed to read.
    pub fn skew_cookie(&self, bytes: &mut [u8], offset: u64) {
        self.cookie.apply(bytes, offset);
    }

    /// Whether `PRAGMA schema_version` would meet such a cookie in the snapshot that SQLite has.
    pub fn refuses_cookie_query(&mut self) -> bool {
        self.is_locked() && self.cookie.refuses_query()
    }

    /// Whether to have SQLite drop its schema now, in place of showing it such a cookie. No statement may be using that.
    pub fn wants_schema_dropped(&self, host: &H, event: Event, statement: H::Statement<'_>) -> bool {
        let is_query = || event == Event::Start && statement.is_pragma("schema_version");
        !self.is_locked()
            && self.cookie.should_end(is_query)
            && host.running().all(|it| it.id() == statement.id() && is_query())
    }

    /// It has.
    pub fn note_schema_dropped(&mut self) {
        self.cookie.end();
        self.cache_is_suspect = true;
    }

    /// SQLite is reading a table. False if that has failed the transaction, which can't be shown the cookie that would have
    /// the modules' memory dropped.
    pub fn note_table_read(&mut self, host: Option<&H>) -> bool {
        // The statements that load the schema have no text, and check no cookie.
        let has_checked = |it: H::Statement<'_>| it.sql().is_some() && !it.is_waiting_query();
        let host = host.filter(|host| self.cookie.is_unseen() && host.running().any(has_checked));

        let is_refused = host.is_some_and(|host| !self.cookie.allows_table_read(User::of(host)));
        if is_refused {
            self.abort.defer(Error::Busy(OUTDATED_SCHEMA.into()));
        }
        !is_refused
    }

    /// Notes the change counter in bytes that were read at `offset`, and spoils it if SQLite must not keep its cache.
    pub fn watch_counter(&mut self, buffer: &mut [u8], offset: u64) {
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
    }
}

/// Writes and commits.
impl<H: HostView> Machine<H> {
    /// The true form of bytes that are written at `offset`, if that is not what they are.
    pub fn unskew_cookie(&self, bytes: &[u8], offset: u64) -> Option<Vec<u8>> {
        self.cookie.undo(bytes, offset)
    }

    /// What is being saved is not quite what SQLite has in its cache.
    pub fn distrust_cache(&mut self) {
        self.cache_is_suspect = true;
    }

    /// Whether the commit has been saved, and SQLite has yet to unlock.
    pub fn is_saved(&self) -> bool {
        matches!(self.write, Write::Saved)
    }

    /// SQLite is changing the file. `header` is what that leaves in page 1, if it touches that. Says whether to buffer it.
    pub fn note_change(&mut self, header: Option<Option<Header>>, is_forked: bool) -> Result<bool, Failure> {
        let before = match self.write {
            Write::Nothing => None,
            Write::Buffered(header) => header,
            Write::Saved => return Err(Failure::new(codes::IOERR_WRITE, ALREADY_SAVED)),
        };
        self.write = Write::Buffered(header.unwrap_or(before));
        self.abort.has_only_failed_to_read = false;
        if is_forked {
            // Even a rollback would write to the temporary file that holds the parent's pages.
            self.abort.defer(Error::Invalid(FORKED.into()));
        }
        Ok(self.abort.reason().is_none())
    }

    /// The client has not taken that change. The write may be part of a rollback, so most failures wait for the commit,
    /// if they `may_wait`. They may not if a row would be handed out meanwhile.
    pub fn change_failed(&mut self, error: Error, may_wait: bool) -> Result<(), Failure> {
        let can_wait =
            matches!(error, Error::Conflict { .. } | Error::Busy(_) | Error::Ended | Error::Unavailable(_));
        if !may_wait || !can_wait {
            return Err(self.refusal.insert(Failure::of(&error, During::Write)).clone());
        }
        self.abort.defer(error);
        Ok(())
    }

    /// SQLite has written all that it has. Returns the header if that is for a commit, and not for a rollback.
    pub fn sync(&self) -> Result<Option<Header>, Failure> {
        match self.write {
            // A rollback plays nothing back if another file's has deleted the super-journal, and then looks like a commit.
            Write::Buffered(Some(header)) if header.change_counter != self.counter => {
                let unheard = || Some(Failure::of(self.abort.lenient_reason()?, During::Write));
                self.refusal.clone().or_else(unheard).map_or(Ok(Some(header)), Err)
            }
            // Only a failed rollback makes SQLite empty its cache, from which it would go on answering.
            _ if let Some(why) = self.doubt => Err(Failure::new(codes::IOERR_WRITE, why)),
            _ => Ok(None),
        }
    }

    /// That commit is durable.
    pub fn note_saved(&mut self, header: &Header) {
        (self.counter, self.write) = (header.change_counter, Write::Saved);
    }

    /// A commit has failed in any way. If the application may not hear of that, its next use of the database fails.
    pub fn note_unsaved(&mut self, host: &H, failure: &Failure, is_predicate_locked: bool) {
        // The cache was only spilling. The transaction stays open, and its commit will fail.
        if failure.code & 0xff == codes::BUSY && !host.autocommit() && self.abort.reason().is_some() {
            return;
        }
        if failure.code != codes::BUSY {
            self.refusal.get_or_insert_with(|| failure.clone());
        }
        if must_forget_savepoints(host, failure) && !self.abort.is_standing_in() {
            self.look_for_failed_release(host, Error::Invalid(failure.message.clone()));
        }
        // With a predicate lock, what we have heard can't be trusted: the trace callback may since have been replaced.
        if self.being_reset(host).next().is_some() || is_predicate_locked || self.commits_for_another(host) {
            let message =
                format!("a statement that had seemed to succeed failed as it was reset: {}", failure.message);
            self.abort.report_later(Failure::new(codes::IOERR_LOCK, message));
        }
    }

    /// A commit is succeeding though it may have lost its lock, since it is too late to fail. The next use does.
    pub fn note_lost_lock(&mut self, error: &Error) {
        let message = format!("the last transaction ended without the lock that it had asked for: {error}");
        self.abort.report_later(Failure::new(codes::IOERR_LOCK, message));
    }

    /// Tells SQLite that it can't write out any page, be that for a commit or because its cache is full.
    pub fn write_out_failed(&mut self, host: &H, error: Error) -> Failure {
        self.abort.defer(error.clone());
        self.commit_failed(Some(host), error)
    }

    /// A commit that was to be busy must roll back instead, with this code.
    pub fn end_at_commit(&mut self, host: &H, code: c_int, why: &str) -> Failure {
        let reason = self.check().err().unwrap_or_else(|| Error::Busy("the commit has failed".into()));
        let failure = Failure::new(code, format!("{why}: {reason}"));
        self.look_for_failed_release(host, reason);
        failure
    }

    /// Tells SQLite of a commit that the client could not make.
    pub fn commit_failed(&mut self, host: Option<&H>, error: Error) -> Failure {
        let failure = Failure::of(&error, During::Commit);
        let Some(host) = host else { return failure };
        if host.is_between_statements() && failure.code == codes::BUSY {
            // A backup takes any other busy error to mean that it should repeat this very commit.
            return Failure { code: codes::BUSY_SNAPSHOT, ..failure };
        }
        // After a busy error from `COMMIT` or `RELEASE`, SQLite keeps the transaction open.
        if failure.code == codes::BUSY && !host.running().any(StatementView::writes) {
            self.abort.poison(error, true);
        } else {
            self.look_for_failed_release(host, error);
        }
        failure
    }

    /// SQLite is rolling back for this reason. If that is at the outermost `RELEASE`, it will stay out of autocommit mode.
    fn look_for_failed_release(&mut self, host: &H, error: Error) {
        let mut verbs = host.running().filter_map(StatementView::verb);
        if !host.autocommit() || !verbs.any(|verb| sql::is_any(verb, &["release"])) {
            return;
        }
        // Without the trace callback, a `COMMIT` of the empty transaction can't be told from a rollback.
        // Beside an open cursor, its statements take no snapshot and can't be interrupted.
        if host.only_running().is_none_or(|release| self.stepping != Some(release.id())) {
            let message = format!("the last transaction's RELEASE failed: {error}");
            self.abort.report_later(Failure::new(codes::IOERR_LOCK, message));
        }
        self.abort.note_emptied(error);
    }

    /// SQLite has ended the transaction, which a busy error from `COMMIT` never means. So the trace callback opens an empty
    /// one, or else the code changes. Unless this file `is_alone`, SQLite may ignore the failure and succeed.
    pub fn confirmation_failed(&mut self, host: Option<&H>, failure: Failure, is_alone: bool) -> Failure {
        let Some(host) = host.filter(|host| failure.code & 0xff == codes::BUSY && host.is_committing())
        else {
            return failure;
        };
        let reason = Error::Busy(failure.message.clone());
        let is_relayed = || host.running().any(|it| Some(it.id()) == self.relayed_commit);
        if is_alone && (self.stepping.is_some() || is_relayed()) {
            // After a `RELEASE`, SQLite leaves one open by itself.
            match is_releasing_outermost(host) {
                true => self.abort.note_emptied(reason),
                false => self.abort.note_reported_rollback(reason),
            }
            return failure;
        }
        if is_alone {
            self.abort.defer(reason);
        }
        Failure { code: codes::INTERRUPT, ..failure }
    }

    /// The last chance to keep SQLite from reporting a commit that was not made.
    /// No known path gets here with writes, but a faked commit is the worst thing that a VFS can do.
    pub fn confirm(&mut self, check_as_reader: impl FnOnce() -> Result<(), Error>) -> Result<(), Failure> {
        self.is_past_commit_point = true;
        match self.write {
            // A statement that failed unseen may be why there is nothing to save.
            Write::Nothing if let Some(reason) = self.abort.reason() => Err(match reason {
                // SQLite has ended the transaction, which a busy error never means.
                Error::Conflict { .. } | Error::Busy(_) | Error::Ended => {
                    Failure::new(codes::INTERRUPT, reason.to_string())
                }
                _ => Failure::of(reason, During::Write),
            }),
            // It is too late to keep the transaction open, which is what SQLite would try after a plain busy error.
            Write::Nothing => check_as_reader().map_err(|error| Failure::of(&error, During::Nested)),
            Write::Saved => Ok(()),
            Write::Buffered(_) => Err(Failure::new(codes::IOERR_WRITE, NOT_SAVED)),
        }
    }
}

fn shows_failure_was_heard<'a>(statement: impl StatementView<'a>) -> bool {
    statement.rolls_back() || statement.is_pragma("pagefold_error")
}

fn stops_integrity_check(host: &impl HostView, error: &Error) -> bool {
    !matches!(error, Error::Damaged(_)) && host.is_checking_integrity()
}

/// Whether the schema is being loaded beside a cursor, in a SQLite that can't drop it again until that is closed.
fn would_keep_half_a_schema(host: &impl HostView) -> bool {
    host.keeps_schema_for_cursors()
        && host.is_loading_schema()
        && host.running().any(|it| it.is_blob() || it.sql().is_some() && it.may_be_at_a_row())
}
