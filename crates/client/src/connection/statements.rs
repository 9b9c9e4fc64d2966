//! Statements that are validated by their rows. Most of this is passed on to the transaction, if there is one.

use pagefold_bytecode::Environment;
use pagefold_protocol::rows::GrantedLocks;
use pagefold_protocol::transaction::{Answer, HeldLock, Request};
use pagefold_transaction::{RowTransaction, Transaction};

use super::{Connection, State};
use crate::advice::{Opening, TransactionAdvice};
use crate::context::{Reservation, TransactionContext};
use crate::{BusyHandler, Error, FallbackReason, Purpose, StatementInfo};

/// A statement that has written more pages than this might next time have too many changes to go as rows.
const MOST_PAGES: u64 = 32;

impl Connection {
    /// Whether the next transaction that writes is likely to be validated by rows.
    pub fn expects_rows(&self) -> bool {
        self.session.own_terms(self.session.last_validation_mode).is_some() && !self.session.retries_by_pages
    }

    /// Whether it may well be, since the owner has yet to say.
    pub fn hopes_for_rows(&self) -> bool {
        !self.session.knows_validation_mode && self.session.writers == crate::Writers::Many
    }

    /// Whether a transaction that begins for this purpose would be taken for a writer's.
    pub fn may_write(&self, purpose: Purpose) -> bool {
        let Some(session) = self.own_session().filter(|_| !self.read_only) else { return false };
        session
            .retry_state
            .clone()
            .begin(purpose, &session.process.write_predictor)
            .is_some_and(|it| !it.alone)
    }

    /// Whether the open transaction may yet turn out to be either a reader or a writer.
    pub fn is_unsure(&self) -> bool {
        matches!(&self.state, State::Active(it) if it.advice.prelude.is_some())
    }

    /// Tells of such a one's next statement. If no write has lately followed that, it lets the writers go on.
    pub fn note_unsure_statement(&mut self, fingerprint: u64, writes: bool) {
        let Some((_, TransactionContext { session, advice, reservation, .. })) = self.active() else {
            return;
        };
        let predictor = &session.process.write_predictor;
        if let Some(prelude) = advice.prelude.take_if(|_| writes) {
            return prelude.end_in_write(predictor);
        }
        let is_reader = advice.prelude.as_mut().is_some_and(|it| it.shows_reader(fingerprint, predictor));
        if is_reader && advice.turn.can_move() && !reservation.is_held && session.process.is_current() {
            advice.is_taken_for_reader = true;
            advice.rows.forget_locks();
            advice.turn.stand_aside().inspect(|farewell| session.remote.tell(farewell));
        }
    }

    /// Whether the open transaction's next statement may be validated by rows.
    pub fn tracks_rows(&self) -> bool {
        self.transaction().is_some_and(Transaction::tracks_rows)
    }

    /// Whether the pages that SQLite now uses are accounted for as rows.
    pub fn is_in_statement(&self) -> bool {
        self.rows().is_some_and(RowTransaction::is_in_statement)
    }

    /// Whether the last transaction failed because it was validated by rows, so that the next is not.
    pub fn retries_by_pages(&self) -> bool {
        self.session.retries_by_pages
    }

    /// Fails if SQLite must be shown no more of the transaction. Call it before SQLite uses any page.
    pub fn check_readable(&mut self) -> Result<(), Error> {
        self.active().map_or(Ok(()), |(transaction, mut context)| transaction.check_readable(&mut context))
    }

    /// Fails if a write that has changed no page has seen what its snapshot does not hold, or rests on too old a one.
    pub fn check_as_reader(&mut self) -> Result<(), Error> {
        self.follow_fork()?;
        let Some((transaction, mut context)) = self.active() else { return Ok(()) };
        context.check_unchanging(transaction).inspect_err(|error| context.note_failure(transaction, error))
    }

    /// Whether SQLite's cache may hold rows that never were. A write could use them without coming to the file.
    pub fn has_inconsistent_cache(&self) -> bool {
        self.transaction().is_some_and(Transaction::has_inconsistent_cache)
    }

    /// Whether SQLite's cache may hold the row that marks the running statement's rowid allocation. No other must find it
    /// there.
    pub fn has_cached_mark(&self) -> bool {
        self.rows().is_some_and(RowTransaction::has_cached_mark)
    }

    /// Whether emptying SQLite's cache would let a rollback to a savepoint be followed, or make it consistent.
    pub fn wants_empty_cache(&self) -> bool {
        self.transaction().is_some_and(Transaction::wants_empty_cache)
    }

    /// Tells that SQLite is about to be asked to write out its cache.
    pub fn begin_cache_flush(&mut self) {
        if let Some((transaction, _)) = self.active() {
            transaction.begin_cache_flush();
        }
    }

    /// Tells that this is over, and whether it has kept only page 1.
    pub fn end_cache_flush(&mut self, is_empty: bool) {
        if let Some((transaction, _)) = self.active() {
            transaction.end_cache_flush(is_empty);
        }
    }

    /// For tests of the commit's check: takes the last change off the list.
    pub fn lose_last_change(&mut self) {
        if let Some((transaction, _)) = self.active() {
            transaction.lose_last_change();
        }
    }

    /// Whether SQLite's journal holds pages that would not fit the rest, were it to put them back.
    pub fn has_outlived_journal(&self) -> bool {
        self.rows().is_some_and(RowTransaction::has_outlived_journal)
    }

    /// Guesses what the statement that is about to begin a transaction needs, so that one request can do both.
    pub fn foresee(
        &mut self,
        statement: StatementInfo<'_>,
        purpose: Purpose,
        environment: &mut impl Environment,
    ) {
        let Ok(()) = self.follow_fork() else { return };
        let Self { session, state: State::Idle(idle, opening), .. } = self else { return };
        let Some((validation_mode, seen)) =
            session.own_terms(session.last_validation_mode).zip(session.seen())
        else {
            return;
        };
        let fingerprint = statement.fingerprint;
        // The statement may be known to lead to a write after `BEGIN IMMEDIATE`, and would then wait for a lock.
        if session.process.write_predictor.is_unknown(purpose)
            || !session.prediction(fingerprint, |prediction| prediction.should_try_rows())
        {
            return;
        }
        let (advice, reservation) = (&mut TransactionAdvice::default(), &mut Reservation::default());
        let mut context = TransactionContext { session, advice, reservation, busy_handler: None };
        let needs = context.guess_needs(&mut idle.preview(seen, validation_mode), statement, environment);
        *opening = needs.map(|needs| Opening { fingerprint, needs, grant: GrantedLocks::default() }.into());
    }

    /// Gets ready for a statement that is to be validated by its rows. SQLite's cache must be empty.
    pub fn begin_statement(
        &mut self,
        statement: StatementInfo<'_>,
        environment: &mut impl Environment,
        busy_handler: &mut dyn BusyHandler,
    ) -> Result<(), FallbackReason> {
        self.follow_fork()?;
        let (transaction, mut context) = self.active().ok_or(FallbackReason::Lost)?;
        context.begin_statement(transaction, statement, environment, busy_handler)
    }

    /// Takes what that statement has done, once SQLite has written it all out. `steps` is its count of opcodes,
    /// unless it is committing.
    pub fn end_statement(&mut self, steps: Option<u32>) -> Result<(), FallbackReason> {
        let was_running = self.is_in_statement();
        let ended = self
            .active()
            .map_or(Ok(()), |(transaction, mut context)| transaction.end_statement(steps, &mut context));
        if ended.is_ok() && was_running {
            self.session.stats.row_statements += 1;
            self.session.fallbacks.note_success();
        }
        ended
    }

    /// Says that it has stopped before it used any page.
    pub fn cancel_statement(&mut self) -> Result<(), FallbackReason> {
        self.active().map_or(Ok(()), |(transaction, mut context)| transaction.cancel_statement(&mut context))
    }

    /// Has that statement validated by its pages after all.
    pub fn abandon_statement(&mut self) {
        if let Some((transaction, mut context)) = self.active() {
            transaction.abandon_statement(&mut context);
        }
    }

    /// Tells that the connection is being used for something else while that statement is open.
    pub fn note_overlap(&mut self) {
        if let Some((transaction, mut context)) = self.active() {
            transaction.rows().inspect(|rows| rows.note_overlap(&mut context));
        }
    }

    /// Notes that a statement is validated by its pages, where it might have been by its rows. The owner is told
    /// `statement`, which must have no values in it.
    pub fn note_fallback(&mut self, statement: &str, reason: &str) {
        self.session.stats.page_statements += 1;
        self.session.fallbacks.note(statement, reason);
    }

    /// Why that last happened.
    pub fn last_fallback(&self) -> &str {
        self.session.fallbacks.last_reason()
    }

    /// Has the transaction's writes go as pages.
    pub fn go_as_pages(&mut self) {
        if let Some((transaction, mut context)) = self.active() {
            transaction.go_as_pages(&mut context);
        }
    }

    /// Whether the transaction has committed, and SQLite's page 1 may not be that of the version which it made.
    pub fn is_post_commit(&self) -> bool {
        self.transaction().is_some_and(Transaction::is_post_commit)
    }

    /// Whether it has, and a query could be busy halfway.
    pub fn may_refuse_reads(&self) -> bool {
        self.transaction().is_some_and(Transaction::may_refuse_reads)
    }

    /// Says that the transaction has been told something that any commit may change. It commits only if none comes between.
    pub fn note_read_all(&mut self) {
        if let Some((transaction, _)) = self.active_or_inherited() {
            transaction.note_read_all();
        }
    }

    /// For how long to wait out an outage whose error the application might not hear.
    pub fn longest_outage(&self) -> std::time::Duration {
        crate::busy::longest_outage(&self.session.process.network)
    }

    /// Whether that page then has another cookie for the schema.
    pub fn has_other_cookie(&self) -> bool {
        self.transaction().is_some_and(Transaction::has_other_cookie)
    }

    /// Whether the other pages in SQLite's cache are not known to have the rows of that version.
    pub fn has_unproved_cache(&self) -> bool {
        self.transaction().is_some_and(Transaction::has_unproved_cache)
    }

    /// Whether a statement with this fingerprint should ask for a predicate lock, rather than for the whole database.
    pub fn expects_predicate_lock(&self, statement: u64) -> bool {
        self.expects_rows()
            && self.own_session().is_some_and(|session| session.prediction(statement, |it| it.is_proven()))
    }

    /// Learns from a statement that is about to commit after it has handed out rows.
    pub fn learn_of_early_answer(&self, statement: u64, was_alone: bool) {
        let Some(session) = self.own_session().filter(|_| !self.is_predicate_locked()) else { return };
        let is_plain = was_alone && self.file().is_none_or(|file| file.written_count() <= MOST_PAGES);
        session.prediction(statement, |it| it.learn_conduct(is_plain));
    }

    /// Has the owner promise that the statement that has just been planned will meet no conflict. Returns whether it
    /// has. If not, the transaction must begin again.
    pub fn ask_for_predicate_lock(
        &mut self,
        statement: u64,
        busy_handler: &mut dyn BusyHandler,
    ) -> Result<bool, Error> {
        let (transaction, mut context) = self.require_active()?;
        let Some(wanted) = transaction.predicate_lock(&mut context)? else {
            context.session.prediction(statement, |it| it.doubt());
            return Ok(false);
        };
        context.advice.turn.note_request();
        let request = Request::PredicateLock(wanted.into());
        match context.await_turn(transaction.file(), &request, busy_handler)? {
            Answer::PredicateLocked => {
                context.session.remote.keep_reclaiming(HeldLock::PREDICATE, Some(request));
                transaction.set_predicate_locked(true);
                context.keep_reservation(true);
                Ok(true)
            }
            Answer::Lost(_) => Ok(false),
            _ => Err(Error::unexpected_answer()),
        }
    }

    /// Whether the open transaction has been promised that.
    pub fn is_predicate_locked(&self) -> bool {
        self.rows().is_some_and(RowTransaction::is_predicate_locked)
    }

    /// Goes on as any other transaction, whose commit may be refused.
    pub fn give_up_predicate_lock(&mut self) {
        if let Some((transaction, _)) = self.active() {
            transaction.set_predicate_locked(false);
        }
    }
}
