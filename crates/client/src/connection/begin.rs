//! Beginning a transaction: which version it reads, and in which view.

use std::time::{Duration, Instant};

use pagefold_format::{PageNo, Version};
use pagefold_protocol::rows::ValidationMode;
use pagefold_protocol::transaction::{
    AbortReason, Answer, LockHints, Lookup, Request, Snapshot, WriterHints,
};
use pagefold_transaction::{ReadSet, Start};

use super::exclusive::ALONE;
use super::{Connection, State};
use crate::advice::{Opening, Prelude, TransactionAdvice};
use crate::cache::Moment;
use crate::statement_prefetch::Occasion;
use crate::write_predictor::Caution;
use crate::{At, BusyHandler, Error, Purpose, Writers};

/// It waits for nobody, and among other writers is shown a view that can move when it takes the lock.
const TENTATIVE: WriterHints = WriterHints { losses: 0, alone: false, tentative: true };

/// A transaction that may only read waits no longer than this for a change of the schema.
const LONGEST_WAIT_FOR_SCHEMA: Duration = Duration::from_millis(500);

const MIGRATION_HEADROOM: u32 = 1024;
const HEADROOM_FACTOR: u32 = 32;
const MOST_HEADROOM_PAGES: u32 = 1 << 15;
const MOST_HEADROOM_BYTES: usize = 256 << 20;
/// In a file of twice as many, an overflow page can look like a page of a tree, and its link can't be told.
const MOST_PAGES_TO_RELOCATE: u32 = 1 << 24;

impl Connection {
    /// Lets a reader take a snapshot that is up to this old, and so make no round trip. It still sees every
    /// commit of this process.
    pub fn accept_staleness(&mut self, staleness: Duration) {
        self.staleness = staleness;
    }

    /// Has the next snapshot be the newest, since it is for a write.
    pub fn want_newest(&mut self) {
        self.session.wants_newest = true;
    }

    /// Tells that the write which is beginning has itself taken such a snapshot, just now.
    pub fn note_current(&mut self) {
        if let Some((_, context)) = self.active() {
            context.reservation.is_current = true;
        }
    }

    /// Takes a snapshot.
    pub fn begin(&mut self, purpose: Purpose, busy_handler: &mut dyn BusyHandler) -> Result<(), Error> {
        self.follow_fork()?;
        let opening = if let State::Idle(_, opening) = &mut self.state { opening.take() } else { None };
        self.end();
        // Not every transaction asks the owner.
        self.session.remote.lineage().check()?;
        if self.fixed {
            self.activate(Start::reader(self.latest()), TransactionAdvice::new(Purpose::Read, None, None));
            return Ok(());
        }
        let unsettled = self.session.process.unsettled.of(self.session.remote.database());
        for attempt in &unsettled {
            match self.session.await_turn(&attempt.question(), false, busy_handler) {
                // The owner bars it before it searches the history, which may have expired or be damaged.
                Ok(_) | Err(Error::NotFound(_) | Error::Damaged(_)) => self.session.wants_newest = true,
                Err(error) => return Err(error),
            }
        }
        self.begin_in_present(purpose, opening, busy_handler)?;
        self.session.process.unsettled.forget(&unsettled);
        Ok(())
    }

    fn begin_in_present(
        &mut self,
        purpose: Purpose,
        opening: Option<Box<Opening>>,
        busy_handler: &mut dyn BusyHandler,
    ) -> Result<(), Error> {
        let (purpose, writer_hints) = self.standing_for(purpose);
        if !std::mem::take(&mut self.session.wants_newest)
            && writer_hints.is_none()
            && !self.staleness.is_zero()
            && !self.is_unproven
            && let Some((snapshot, epoch)) =
                self.session.process.cache.head(self.session.remote.lineage(), self.staleness)
        {
            self.session.epoch = epoch;
            self.start(snapshot, purpose, None, None, None);
            return Ok(());
        }
        let is_locking = purpose.is_exclusive() && writer_hints.is_some();
        let may_use_rows = self.session.writers == Writers::Many && !is_locking;
        let seen = self.session.seen();
        if let Some((writer_hints, seen)) =
            writer_hints.zip(seen).filter(|_| !self.is_unproven && may_use_rows)
        {
            return match self.begin_writing(purpose, writer_hints, seen, opening, busy_handler) {
                // It may only want to read, and a reader is never kept out.
                Err(error) if error == Error::no_turn() && matches!(purpose, Purpose::Unsure { .. }) => {
                    self.begin_writing(purpose, TENTATIVE, seen, None, busy_handler)
                }
                Ok(()) if matches!(&self.state, State::Active(it) if it.advice.turn.is_exposed_to_schema_change()) => {
                    self.begin_between_schema_changes(purpose, writer_hints, seen, busy_handler)
                }
                result => result,
            };
        }
        let was_new = seen.is_none() || self.is_unproven;
        let take_snapshot = |this: &mut Self, busy_handler: &mut dyn BusyHandler| match is_locking {
            true => this.begin_locked(purpose, busy_handler),
            false => this.take_snapshot(At::Latest, purpose, writer_hints, busy_handler),
        };
        match take_snapshot(self, busy_handler) {
            Err(Error::NotFound(_)) if self.is_unproven => {
                self.session.find_or_create(busy_handler)?;
                self.read_only |= !self.session.remote.is_writable();
                self.is_unproven = false;
                take_snapshot(self, busy_handler)?;
            }
            // It may only want to read, and a reader is never kept out.
            Err(error) if error == Error::no_turn() && matches!(purpose, Purpose::Unsure { .. }) => {
                self.take_snapshot(At::Latest, purpose, Some(TENTATIVE), busy_handler)?;
            }
            result => result?,
        }
        self.is_unproven = false;
        // A connection's first request can't ask for rows. Among other writers, those are worth a second one.
        if was_new
            && may_use_rows
            && matches!(&self.state, State::Active(active) if active.advice.turn.can_move() || active.advice.is_of_unknown_kind && writer_hints.is_some() && self.session.seen().is_some())
        {
            self.session.remote.pin_snapshot(None);
            self.deactivate();
            return self.begin(purpose, busy_handler);
        }
        Ok(())
    }

    /// Begins again through the entry queue, so that the next change of the schema lets it finish first.
    fn begin_between_schema_changes(
        &mut self,
        purpose: Purpose,
        hints: WriterHints,
        seen: Version,
        busy_handler: &mut dyn BusyHandler,
    ) -> Result<(), Error> {
        let (seen, until) = (self.session.seen().unwrap_or(seen), Instant::now() + LONGEST_WAIT_FOR_SCHEMA);
        let mut briefly = || (Instant::now() < until).then(|| busy_handler.more())?;
        // Like any request to begin, this one ends what the last has been granted.
        self.session.remote.pin_snapshot(None);
        self.deactivate();
        match self.begin_writing(purpose, WriterHints { tentative: false, ..hints }, seen, None, &mut briefly)
        {
            Err(Error::Busy(_)) => self.begin_writing(purpose, hints, seen, None, busy_handler),
            result => result,
        }
    }

    /// What a transaction is to begin as, and what it tells the owner unless it begins as a reader.
    fn standing_for(&mut self, purpose: Purpose) -> (Purpose, Option<WriterHints>) {
        let (purpose, writer_hints) = match (self.session.writers, purpose) {
            // It may only read, which is not worth another's lock.
            (_, Purpose::Unsure { .. }) if self.session.remote.is_offered_lock() => {
                (purpose, Some(TENTATIVE))
            }
            (Writers::Many, Purpose::Unsure { statement, .. })
                if !self.staleness.is_zero()
                    && self.session.process.write_predictor.only_reads(statement) =>
            {
                (purpose, None)
            }
            (Writers::Many, _) => {
                (purpose, self.session.retry_state.begin(purpose, &self.session.process.write_predictor))
            }
            (Writers::One, Purpose::Read) => (purpose, None),
            // That is only advice, so one that goes on to read at its leisure holds nobody up for long.
            (Writers::One, Purpose::Unsure { statement, .. })
                if self.session.process.write_predictor.is_likely_overtaken(statement) =>
            {
                (purpose, Some(ALONE))
            }
            (Writers::One, Purpose::Unsure { statement, .. }) => {
                self.session.wants_exact_view |= self.session.process.write_predictor.may_inspect(statement);
                (purpose, Some(TENTATIVE))
            }
            (Writers::One, _) => (Purpose::LOCKED, Some(WriterHints::default())),
        };
        (purpose, writer_hints.filter(|_| !self.read_only))
    }

    pub(super) fn take_snapshot(
        &mut self,
        at: At,
        purpose: Purpose,
        writer_hints: Option<WriterHints>,
        busy_handler: &mut dyn BusyHandler,
    ) -> Result<(), Error> {
        let database = self.session.remote.database();
        let seen = self.session.seen();
        // A writer may have to wait for its pages, and they may change meanwhile.
        let lookups = match seen.filter(|_| writer_hints.is_none_or(|writer_hints| writer_hints.tentative)) {
            Some(seen) => self.first_lookups(seen),
            None if seen.is_none() && self.fetches_roots_as_needed() => vec![Lookup::of_page(PageNo::FIRST)],
            None => Vec::new(),
        };
        let request = Request::Begin { at, seen, writer_hints, lookups };
        let asked = Moment::now(database);
        let answer = match writer_hints {
            Some(_) => self.await_start(&request, busy_handler)?,
            None => self.session.await_turn(&request, false, busy_handler)?,
        };
        match answer {
            Answer::Begun { snapshot, epoch, changes, lock_hints, first_pages, found } => {
                if at == At::Latest {
                    self.session.confirm(snapshot, epoch, &changes, asked);
                } else {
                    self.session.advance(&changes);
                    self.session.epoch = epoch;
                }
                self.start(snapshot, purpose, writer_hints, lock_hints, None);
                self.require_active()?.1.keep_ahead(snapshot, found)?;
                first_pages.into_iter().try_for_each(|(number, page)| {
                    self.session.receive_page(snapshot, number, page).map(drop)
                })
            }
            Answer::Lost(AbortReason::NoTurn) => Err(Error::no_turn()),
            _ => Err(Error::unexpected_answer()),
        }
    }

    /// Takes a writer's snapshot, along with what its first statement is thought to need.
    fn begin_writing(
        &mut self,
        purpose: Purpose,
        writer_hints: WriterHints,
        seen: Version,
        opening: Option<Box<Opening>>,
        busy_handler: &mut dyn BusyHandler,
    ) -> Result<(), Error> {
        let database = self.session.remote.database();
        let needs = Box::new(opening.as_ref().map(|opening| opening.needs.clone()).unwrap_or_default());
        let is_enrolled = !needs.ids.is_empty() || needs.keys.iter().any(|need| need.lock.is_some());
        // One that is likely to be alone waits for no page, and so may as well have them now.
        let is_unhindered = writer_hints.tentative || !self.expects_rows() && !self.was_concurrent();
        let lookups = if is_unhindered && opening.is_none() { self.first_lookups(seen) } else { Vec::new() };
        let asked = Moment::now(database);
        let answer =
            self.await_start(&Request::BeginWriting { seen, writer_hints, lookups, needs }, busy_handler)?;
        let Answer::BegunWriting { snapshot, epoch, changes, lock_hints, validation_mode, pages, grant } =
            answer
        else {
            return Err(if let Answer::Lost(_) = answer {
                Error::no_turn()
            } else {
                Error::unexpected_answer()
            });
        };
        self.session.confirm(snapshot, epoch, &changes, asked);
        self.session.learn_terms(validation_mode);
        let may_use_rows = !std::mem::take(&mut self.session.retries_by_pages);
        self.start(
            snapshot,
            purpose,
            Some(writer_hints),
            lock_hints,
            self.session.own_terms(validation_mode).filter(|_| may_use_rows),
        );
        let (_, mut context) = self.require_active()?;
        if is_enrolled {
            context.advice.turn.note_request();
        }
        context.advice.rows.opening = opening.map(|opening| Opening { grant, ..*opening });
        context.keep_ahead(snapshot, pages)
    }

    /// Begins a transaction on what the owner has answered.
    pub(super) fn start(
        &mut self,
        snapshot: Snapshot,
        purpose: Purpose,
        writer_hints: Option<WriterHints>,
        lock_hints: Option<LockHints>,
        validation_mode: Option<ValidationMode>,
    ) {
        let is_exact_by_request =
            writer_hints.is_some() && std::mem::take(&mut self.session.wants_exact_view);
        // A migration that takes long lets the others in again, and must then be able to follow them.
        let may_share = self.expects_migration && validation_mode.is_some() && self.has_plain_pages;
        let lock_hints = match writer_hints.filter(|writer_hints| writer_hints.alone) {
            Some(WriterHints { losses: 0, .. }) if may_share => {
                Some(LockHints { headroom: MIGRATION_HEADROOM, ..LockHints::default() })
            }
            Some(_) => None,
            None => lock_hints,
        };
        let lock_hints = lock_hints.filter(|_| snapshot.shape.page_count > 0 && !is_exact_by_request);
        let validation_mode = validation_mode.filter(|_| lock_hints.is_some());
        // It may well be a report that measures, checks or copies the file. So its rows are followed without padding.
        // But where writers lose, it is more likely to be one of them.
        let (predictor, has_rivals) =
            (&self.session.process.write_predictor, self.session.writers == Writers::Many);
        // To wait with them would take the lock from a function on this thread, which needs it to guard these very reads.
        let is_crowded = has_rivals
            && lock_hints.as_ref().is_some_and(|it| !it.crowded.is_empty())
            && !self.session.remote.is_offered_lock();
        let caution = if is_crowded { predictor.caution(purpose) } else { Caution::default() };
        let is_of_unknown_kind = !is_crowded && predictor.is_unknown(purpose);
        let is_mere_guess = is_of_unknown_kind && has_rivals;
        let lock_hints = lock_hints.filter(|_| !is_mere_guess);
        let headroom = lock_hints.as_ref().map(|lock_hints| self.headroom(snapshot, lock_hints.headroom));
        let start = Start { snapshot, is_reader: purpose == Purpose::Read, headroom, validation_mode };
        let mut advice = TransactionAdvice::new(purpose, writer_hints, lock_hints);
        advice.turn.caution = caution;
        if let (Purpose::Unsure { statement, .. }, Some(WriterHints { losses: 0, alone: false, tentative })) =
            (purpose, writer_hints.filter(|_| has_rivals))
        {
            advice.prelude = Some(Prelude::new(statement));
            advice.is_taken_for_reader = tentative && predictor.expects_reader(statement);
            advice.rows.is_readers = advice.is_taken_for_reader;
        }
        self.activate(start, TransactionAdvice { is_exact_by_request, is_of_unknown_kind, ..advice });
        self.session.remote.pin_snapshot(Some(snapshot.version));
    }

    /// By how many pages to pad a view. What the owner suggests is for a short transaction, and this may be a long one.
    ///
    /// More costs nothing, unless new pages can't be moved out from behind it.
    fn headroom(&self, Snapshot { shape, .. }: Snapshot, suggested: u32) -> u32 {
        let most = MOST_HEADROOM_PAGES.min((MOST_HEADROOM_BYTES / shape.page_size.bytes()) as u32);
        let can_relocate = self.has_plain_pages && shape.page_count < MOST_PAGES_TO_RELOCATE;
        suggested.max(if can_relocate { most.min(suggested.saturating_mul(HEADROOM_FACTOR)) } else { 0 })
    }

    /// Waits for the answer to a request that begins a transaction.
    pub(super) fn await_start(
        &mut self,
        request: &Request,
        busy_handler: &mut dyn BusyHandler,
    ) -> Result<Answer, Error> {
        let was_concurrent = self.was_concurrent();
        self.session.await_turn(request, was_concurrent, busy_handler)
    }

    /// Whether the last transaction ran beside other writers.
    fn was_concurrent(&self) -> bool {
        matches!(&self.state, State::Idle(idle, _) if !idle.view().is_exact())
    }

    /// Whether the process uses a few trees in each of many databases, and gets each root along with the pages below it.
    fn fetches_roots_as_needed(&self) -> bool {
        let process = &self.session.process;
        process.has_many_databases() && process.key_models.has_learned()
    }

    fn first_lookups(&mut self, seen: Version) -> Vec<Lookup> {
        self.session.lookups(Occasion::Begin, seen, &ReadSet::default(), &[])
    }
}
