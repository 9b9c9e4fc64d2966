//! A transaction that can no longer commit, though SQLite still has it open.
//!
//! That happens when a commit is refused, and when a read fails where SQLite might hide the error from the
//! application. Such a transaction has to stay open: if SQLite rolled it back unseen, the application's next
//! statements would each commit by themselves, and its last `commit()` would find nothing to complain of. But
//! nothing more may succeed in it. SQLite answers from its cache without calling the file, so it is *poisoned*
//! with two of SQLite's own settings. journal/failed-operations.md has the reasons.

use pagefold_transaction::Error;

use crate::{Failure, HostView, StatementView, codes, sql};

/// Makes SQLite call `xFetch`, which can fail, for each page that a query reads from its cache.
pub const CHECK_EVERY_READ: &str = "mmap_size = 1";
/// Makes SQLite fail each write as it starts.
pub const FORBID_WRITES: &str = "query_only = 1";
/// Undoes that.
pub const ALLOW_WRITES: &str = "query_only = 0";

const ABANDONED: &str =
    "a transaction that had failed was left open, and has now been rolled back; this statement has not run";

/// What to do to SQLite's transaction, from the trace callback.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Recovery {
    /// Ends a poisoned transaction that the application has left open. The statement that is starting fails with
    /// one of the codes after which SQLite may have rolled back. A busy error would invite a retry of that
    /// statement alone, and so save the second half of a transaction.
    RollBackAndInterrupt,
    /// Ends it before a `COMMIT` or `RELEASE`, which then fails for want of a transaction.
    RollBack,
    /// Opens an empty transaction in place of one that SQLite has rolled back, as the application is about to be told
    /// no more than that one statement was busy.
    Reopen,
    /// Replaces that with another, so that its snapshot does not grow old.
    Renew,
}

impl Recovery {
    /// How to fail the statement that is starting.
    pub(crate) fn before_statement(can_interrupt: bool) -> Self {
        if can_interrupt { Self::RollBackAndInterrupt } else { Self::RollBack }
    }
}

/// Why the open transaction can't commit, and what has been done to SQLite about that.
#[derive(Default)]
pub struct Abort {
    reason: Option<Error>,
    /// Whether all that has failed in the transaction is a query, so that its pages are still whole.
    pub has_only_failed_to_read: bool,
    /// Why SQLite must be shown no more of the transaction, until the file is next used and that becomes the reason.
    pub fatal: Option<Error>,
    /// A failure that the application may not have heard of. It outlasts the transaction.
    unreported: Option<Failure>,
    /// Whether that is the end of a hold, and lasts only until the application ends the empty transaction.
    is_end_unreported: bool,
    /// One that its driver was told of, and may have dropped. A failed transaction tells of that for as long as it is open.
    droppable: Option<Failure>,
    /// Why a transaction was rolled back, for as long as an empty one may be open in its place.
    emptied: Option<Error>,
    /// Whether no end of that empty transaction has been heard.
    is_emptied_open: bool,
    /// Whether queries and changes of rows run in it. It can't commit all the same.
    is_lenient: bool,
    /// Whether a change of rows has started in it since. The driver would have begun a transaction for that.
    has_changed_rows: bool,
    /// Whether the last statement to start in it would not wait for a commit, and so may run only if it changes nothing.
    is_lone_definition: bool,
    has_refused: bool,
    /// Why SQLite has rolled back a transaction inside the statement that is being stepped or reset.
    lost: Option<Error>,
    interrupted: Option<Interrupted>,
    /// Whether the empty transaction is for the second run of that statement, which nothing else would keep from writing.
    is_emptied_read_only: bool,
    /// A write that has just failed its check of the schema, and how often it had been prepared. Its second run is part
    /// of the same step, and SQLite tells only of its end.
    expired: Option<(usize, u32)>,
    /// Whether `COMMIT` or `RELEASE` is running. A module may write then, and the commit should be busy and not read-only.
    is_committing: bool,
    wanted: Poison,
    applied: Poison,
}

/// The statement before which a transaction was rolled back for the application.
///
/// SQLite forgets an interruption if it prepares the statement again, as after a change of schema, and tells of no
/// second start. So the file fails too: for anybody until another statement starts, and then for that second run.
/// That may use other files alone, so it is also given an empty transaction that can neither write nor commit.
struct Interrupted {
    statement: usize,
    reprepares: u32,
    reason: Error,
    failure: Failure,
    is_latest: bool,
}

impl Interrupted {
    fn is_run_again<'a>(&self, statement: impl StatementView<'a>) -> bool {
        statement.id() == self.statement && statement.reprepares() > self.reprepares
    }

    fn may_be_run_again<'a>(&self, ending: impl StatementView<'a>) -> bool {
        ending.id() == self.statement && ending.is_expired() && !ending.is_running()
    }

    fn is_due(&self, host: &impl HostView) -> bool {
        self.is_latest || host.running().any(|statement| self.is_run_again(statement))
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Poison {
    reads: bool,
    writes: bool,
}

impl Abort {
    pub fn reason(&self) -> Option<&Error> {
        self.reason.as_ref()
    }

    /// Notes a failure that the transaction will hear of at its next read, or at its commit.
    pub fn defer(&mut self, reason: Error) {
        self.reason.get_or_insert(reason);
    }

    /// Notes a failure after which the application may carry on. One that has not written need not be poisoned against
    /// its writes, since the first would ask for a lock.
    pub fn poison(&mut self, reason: Error, has_written: bool) {
        self.defer(reason);
        self.is_committing = false;
        self.wanted = Poison { reads: true, writes: self.wanted.writes || has_written };
    }

    /// An empty transaction stands in for one that has failed. SQLite leaves one too: after any error but a busy one from the
    /// outermost `RELEASE`, it rolls back and yet stays out of autocommit mode.
    pub fn note_emptied(&mut self, reason: Error) {
        (self.emptied, self.is_emptied_open, self.is_lenient) = (Some(reason), true, false);
    }

    /// Whether a statement has been refused for an earlier failure, since a transaction was last begun.
    pub fn has_refused(&self) -> bool {
        self.has_refused
    }

    /// The application is beginning one.
    pub fn forget_refusal(&mut self) {
        self.has_refused = false;
    }

    /// Lets queries and changes of rows run in the empty transaction, so that the application can come to its commit.
    pub fn relent(&mut self) {
        (self.is_lenient, self.has_changed_rows) = (true, false);
    }

    pub fn end_leniency(&mut self) {
        self.is_lenient = false;
    }

    /// Why the open transaction must not commit, if statements run in it all the same.
    pub fn lenient_reason(&self) -> Option<&Error> {
        self.emptied.as_ref().filter(|_| self.is_lenient && !self.is_emptied_read_only)
    }

    /// Whether any transaction that is open is such a one.
    pub fn is_standing_in(&self) -> bool {
        self.emptied.is_some()
    }

    /// Statements have gone unheard. If one has ended that empty transaction, it may have been a `COMMIT` that succeeded.
    pub fn note_unheard_spell(&mut self, host: &impl HostView) {
        if self.lenient_reason().is_some() && host.is_committing() {
            return;
        }
        self.is_lenient &= host.running().all(|it| waits_for_commit(it, self.has_changed_rows));
        self.emptied.take_if(|_| !self.is_emptied_open);
        if let Some(reason) = self.emptied.take_if(|_| host.autocommit()) {
            let message = format!("the last transaction had failed, and nothing of it was saved: {reason}");
            self.unreported.get_or_insert(Failure::new(codes::IOERR_LOCK, message));
        }
    }

    /// SQLite is rolling back a transaction that has written, because it could not end a statement. It does so whatever
    /// the code was, and a reset may tell nobody.
    pub fn note_unasked_rollback(&mut self, can_reopen: bool) {
        let Some(reason) = &self.reason else { return };
        let message = format!("a transaction was rolled back as a statement ended or was reset: {reason}");
        self.is_end_unreported = self.unreported.is_none() && can_reopen && *reason == Error::Ended;
        self.unreported.get_or_insert(Failure { message, ..abandoned(reason) });
        self.lost = can_reopen.then(|| reason.clone());
    }

    /// The same, as found after a reset. `reason` serves if no request has failed, as after an interruption.
    pub fn note_rollback_at_reset(&mut self, reason: Error) {
        let reason = self.lost.get_or_insert(reason);
        self.unreported.get_or_insert_with(|| abandoned(reason));
    }

    /// The same for a statement whose own error tells of it, such as `COMMIT`.
    pub fn note_reported_rollback(&mut self, reason: Error) {
        self.lost = Some(reason);
    }

    /// [`Recovery::Reopen`] has been done, and the empty transaction takes over the telling. But if a cursor has kept
    /// the snapshot, no statement would ask for one, so reads and writes must go on failing.
    pub fn note_reopened(&mut self, has_snapshot: bool) {
        (self.emptied, self.is_emptied_open, self.is_lenient) = (self.lost.take(), true, false);
        self.unreported.take_if(|_| !has_snapshot);
        self.is_end_unreported &= has_snapshot;
    }

    /// Fails a statement that takes a snapshot in what may be that empty transaction, and so has SQLite end it.
    /// With the trace callback it has been ended before.
    pub fn end_emptied(&mut self, host: &impl HostView) -> Result<(), Failure> {
        if self.lenient_reason().is_some() && !host.autocommit() {
            return Ok(());
        }
        match self.emptied.take().filter(|_| !host.autocommit()) {
            Some(reason) => {
                (self.has_refused, self.droppable) = (true, None);
                Err(Failure { code: codes::IOERR_LOCK, ..abandoned(&reason) })
            }
            None => Ok(()),
        }
    }

    /// The transaction has been rolled back.
    pub fn clear(&mut self) {
        (self.reason, self.has_only_failed_to_read, self.is_committing) = (None, false, false);
        self.wanted = Poison::default();
    }

    /// Has the application's next use of the database fail in this way.
    pub fn report_later(&mut self, failure: Failure) {
        (self.unreported, self.is_end_unreported) = (Some(failure), false);
    }

    /// The same, unless the application first shows that it has heard.
    pub fn report_unless_heard(&mut self, failure: Failure) {
        self.droppable = Some(failure);
    }

    pub fn note_heard(&mut self) {
        self.droppable = None;
    }

    /// Whether the open transaction has failed, and the application may have been told so.
    pub fn refuses_statements(&self) -> bool {
        self.reason.is_some() && self.wanted.reads || self.emptied.is_some()
    }

    /// What the statements that are running must fail with.
    pub fn unreported(&self, host: Option<&impl HostView>) -> Option<&Failure> {
        let due = || self.interrupted.as_ref().filter(|it| host.is_some_and(|host| it.is_due(host)));
        // Some drivers never get over a `BEGIN` that fails.
        let is_due = |_: &&Failure| {
            !self.refuses_statements() && !host.is_some_and(|host| host.running().any(StatementView::begins))
        };
        self.unreported.as_ref().or_else(|| Some(&due()?.failure)).or(self.droppable.as_ref().filter(is_due))
    }

    /// Whether there is any such failure, or an empty transaction to end.
    pub fn has_report(&self) -> bool {
        self.unreported.is_some()
            || self.droppable.is_some()
            || self.interrupted.is_some()
            || self.emptied.is_some()
    }

    /// Whether it is the end of a hold, which must never look busy.
    pub fn is_end_unreported(&self) -> bool {
        self.is_end_unreported
    }

    pub fn mark_reported(&mut self) {
        // An I/O error also makes SQLite end the empty transaction.
        self.emptied.take_if(|_| self.unreported.as_ref().is_some_and(|it| it.code == codes::IOERR_LOCK));
        (self.unreported, self.droppable, self.is_end_unreported) = (None, None, false);
        self.interrupted = None;
        self.lost = None;
    }

    /// The pragmas that bring SQLite into line. They come back to the file, so it is for the caller to run
    /// them, once it has let go of that.
    ///
    /// A transaction that has not failed is poisoned too: against writes while it `is_reserved` for one statement, and
    /// altogether while SQLite's cache `is_inconsistent`.
    pub fn take_pragmas(&mut self, is_reserved: bool, is_inconsistent: bool) -> Vec<&'static str> {
        self.is_emptied_read_only &= self.lost.is_some() || self.emptied.is_some();
        self.is_lone_definition &= self.emptied.is_some();
        let now = Poison {
            reads: self.wanted.reads
                || self.unreported.is_some()
                || self.droppable.is_some()
                || is_inconsistent
                || self.applied.reads && self.reason.is_some(),
            writes: self.wanted.writes && !self.is_committing
                || self.is_emptied_read_only
                || self.is_lone_definition
                || is_reserved
                || is_inconsistent,
        };
        let was = std::mem::replace(&mut self.applied, now);
        let mut pragmas = Vec::new();
        if was.reads != now.reads {
            pragmas.push(if now.reads { CHECK_EVERY_READ } else { "mmap_size = 0" });
        }
        if was.writes != now.writes {
            pragmas.push(if now.writes { FORBID_WRITES } else { ALLOW_WRITES });
        }
        pragmas
    }

    /// Whether those were to keep SQLite from starting a write.
    pub fn forbids_writes(&self) -> bool {
        self.applied.writes
    }

    /// SQLite has not taken one of those.
    pub fn put_back_pragma(&mut self, pragma: &str) {
        self.applied.writes &= pragma != FORBID_WRITES;
    }

    /// Whether the statement that is starting can be interrupted. That would last until any other has been reset, as the blob
    /// that FTS5 keeps is by the rollback. Only the end of a hold is worth the risk that it is the application's.
    pub fn can_interrupt(&self, host: &impl HostView) -> bool {
        host.only_running().is_some()
            || self.reason == Some(Error::Ended) && host.running().filter(|it| !it.is_blob()).count() == 1
    }

    /// Says why, if a statement that is starting shows that the application is not going to roll back. The caller
    /// must then do [`Recovery::before_statement`].
    ///
    /// Beside an open cursor, the only statement that is stopped is a commit that would succeed: that of an empty
    /// transaction, of one whose hold has been ended, or one that `commits_unasked`.
    pub fn note_start<'a>(
        &mut self,
        host: &impl HostView,
        starting: impl StatementView<'a>,
        commits_unasked: impl FnOnce() -> bool,
    ) -> Option<Failure> {
        let ends_emptied = starting.rolls_back() && !starting.rolls_back_to_savepoint()
            || starting.has_verb(&["commit", "end"]) && self.emptied.is_some();
        if self.is_end_unreported && ends_emptied && !host.autocommit() {
            (self.unreported, self.is_end_unreported) = (None, false);
        }
        // A module's statement runs alone while it is being connected, and the module may ignore what becomes of it.
        let has_failed = self.reason.is_some() || self.emptied.is_some() || self.interrupted.is_some();
        if !has_failed || starting.looks_like_a_modules() {
            return None;
        }
        self.interrupted.take_if(|it| it.statement == starting.id() || starting.writes());
        self.interrupted.iter_mut().for_each(|it| it.is_latest = false);
        self.emptied.take_if(|_| host.autocommit());
        let waits = waits_for_commit(starting, self.has_changed_rows);
        self.is_lenient &= self.emptied.is_some() && (waits || is_conditional_definition(starting));
        self.is_lone_definition = self.is_lenient && !waits;
        self.has_changed_rows |= starting.changes_rows();
        let emptied = self.emptied.as_ref().filter(|_| self.lenient_reason().is_none());
        let reason = self.reason.as_ref().filter(|_| self.wanted.reads).or(emptied)?;
        self.is_committing = starting.commits();
        let is = |verbs| starting.verb().is_some_and(|verb| sql::is_any(verb, verbs));
        if host.autocommit()
            || !self.can_interrupt(host) && !starting.commits()
            || starting.rolls_back()
            || starting.commits() && self.emptied.is_none() && *reason != Error::Ended && !commits_unasked()
            || is(&["pragma"]) && !starting.writes()
        {
            return None;
        }
        let failure = abandoned(reason);
        (self.has_refused, self.droppable) = (true, None);
        let may_read = !is(&["begin", "savepoint"]) && !starting.commits();
        self.interrupted = may_read.then(|| Interrupted {
            statement: starting.id(),
            reprepares: starting.reprepares(),
            reason: reason.clone(),
            failure: failure.clone(),
            is_latest: true,
        });
        Some(failure)
    }

    /// A statement has ended or is about to be reset. `was_stepping` unless it ran inside another.
    pub fn note_end<'a>(&mut self, ending: impl StatementView<'a>, was_stepping: bool) -> Option<Recovery> {
        self.is_committing &= !ending.commits();
        self.is_emptied_open =
            self.is_emptied_open && (!ending.rolls_back() || ending.rolls_back_to_savepoint());
        self.is_emptied_read_only = self.is_emptied_read_only && !ending.rolls_back();
        let unheard = self.interrupted.take_if(|it| it.is_run_again(ending));
        if let Some(unheard) = unheard.filter(|_| self.emptied.is_none()) {
            // It has been run again and did not come to this file, and no empty transaction will tell of that.
            self.report_later(unheard.failure);
        }
        if let Some(it) = self.interrupted.as_ref().filter(|it| was_stepping && it.may_be_run_again(ending)) {
            (self.lost, self.is_emptied_read_only) = (Some(it.reason.clone()), true);
            return Some(Recovery::Reopen);
        }
        if !ending.writes() && !ending.commits() || !was_stepping && !self.is_second_run(ending) {
            return None;
        }
        self.expired = ending.is_expired().then(|| (ending.id(), ending.reprepares()));
        self.lost.as_ref().map(|_| Recovery::Reopen)
    }

    pub fn is_second_run<'a>(&self, statement: impl StatementView<'a>) -> bool {
        self.expired.is_some_and(|(id, before)| id == statement.id() && statement.reprepares() > before)
    }

    /// Whether a write is being stepped whose end the trace callback will hear, and so can do [`Recovery::Reopen`].
    pub fn will_hear_write_end(&self, host: &impl HostView, stepping: Option<usize>) -> bool {
        host.running().any(|it| it.writes() && (stepping == Some(it.id()) || self.is_second_run(it)))
    }
}

/// Whether a driver that begins transactions by itself would never save the statement's work without a `COMMIT`.
fn waits_for_commit<'a>(statement: impl StatementView<'a>, has_begun: bool) -> bool {
    statement.changes_rows()
        || has_begun && statement.has_verb(&["with", "create", "drop", "alter"])
        || !statement.writes() && statement.has_verb(&["select", "with", "values", "pragma"])
}

/// Whether it has `IF EXISTS` or `IF NOT EXISTS`, and so as a rule finds nothing to do.
fn is_conditional_definition<'a>(statement: impl StatementView<'a>) -> bool {
    statement.has_verb(&["create", "drop"])
        && sql::tokens(statement.sql().unwrap_or_default()).take(4).any(|word| sql::is_any(word, &["if"]))
}

/// Whether a read may be a module's as a write of an open transaction ends. SQLite rolls back if that fails.
///
/// Nothing tells the end from the middle, so this holds for any statement that runs inside or beside such a write.
/// While `SAVEPOINT` runs, any write is a module's own.
pub fn may_be_flushing(host: &impl HostView) -> bool {
    !host.autocommit()
        && !is_making_savepoint(host)
        && host.running().any(|it| it.writes() && it.sql().is_some())
        && host.running().filter(|it| !it.is_waiting_query()).nth(1).is_some()
}

/// Whether to run `BEGIN` now, so that the outermost `RELEASE` can't be repeated, if its commit is failing in a way that rolls back.
///
/// SQLite would keep the savepoint, and releasing it again would succeed without a call to any file. While it commits it
/// is in autocommit mode, where `BEGIN` does nothing but drop all savepoints and leave that mode, as it is about to anyway.
pub fn must_forget_savepoints(host: &impl HostView, failure: &Failure) -> bool {
    failure.code != codes::BUSY && is_releasing_outermost(host)
}

pub(crate) fn is_making_savepoint(host: &impl HostView) -> bool {
    host.running().filter_map(StatementView::verb).any(|verb| sql::is_any(verb, &["savepoint"]))
}

pub(crate) fn is_releasing_outermost(host: &impl HostView) -> bool {
    host.is_committing()
        && host.running().filter_map(StatementView::verb).any(|verb| sql::is_any(verb, &["release"]))
}

fn abandoned(reason: &Error) -> Failure {
    // A conflict is never an I/O error.
    let is_conflict = matches!(reason, Error::Conflict { .. } | Error::Busy(_) | Error::Ended);
    Failure::new(
        if is_conflict { codes::INTERRUPT } else { codes::IOERR_LOCK },
        format!("{ABANDONED}: {reason}"),
    )
}
