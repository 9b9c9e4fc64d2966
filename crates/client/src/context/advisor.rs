//! Fetching pages before SQLite asks for them, keeping a turn, and learning from what a transaction does.

use std::time::Duration;

use pagefold_format::row::Chain;
use pagefold_format::{PageNo, PageSet};
use pagefold_protocol::protection::PagesWanted;
use pagefold_protocol::transaction::{Answer, Fetched, Lookup, Request, Snapshot};
use pagefold_transaction::{Advisor, Event, FileState, Movable, PageSource};

use super::TransactionContext;
use crate::session::ClientSession;
use crate::statement_prefetch::Occasion;
use crate::{Error, Purpose, Writers};

/// One that is only expected to write keeps the others out for no longer than this, while it goes on reading.
const LONGEST_PRELUDE: Duration = Duration::from_millis(400);

impl Advisor for TransactionContext<'_> {
    /// If a page has to be fetched, and others are likely to follow it, fetches them all.
    fn prefetch(&mut self, file: &FileState, number: PageNo) -> Result<(), Error> {
        self.prefetch_with(file, number)
    }

    /// Fetches a page along with the others that the running statement will need, if any are known.
    fn look_ahead(&mut self, file: &FileState, number: PageNo) -> Result<(), Error> {
        let snapshot = file.snapshot().version;
        let mut lookups = self.lookups(file, Occasion::Fetch(number));
        if lookups.is_empty() {
            return Ok(());
        }
        if lookups.iter().all(|lookup| lookup.from != number) {
            lookups.push(Lookup::of_page(number));
        }
        match self.read(&Request::LookUp { snapshot, lookups })? {
            Answer::Pages(pages) => self.keep_ahead(file.snapshot(), pages),
            _ => Err(Error::unexpected_answer()),
        }
    }

    fn keep_turn(&mut self, file: &mut Movable<'_>) {
        self.advice.turn.touch();
        if file.is_writing() {
            self.keep_protected(file);
        }
        let is_only_expected_to_write = self.session.writers == Writers::One
            && matches!(self.advice.purpose, Some(Purpose::Unsure { .. }))
            && !self.reservation.is_held
            && !file.is_writing();
        if is_only_expected_to_write && self.advice.turn.has_been_alone_for(LONGEST_PRELUDE) {
            self.release_turn();
        }
        self.renew_turn();
    }

    fn before_staging(&mut self, file: &mut Movable<'_>) {
        self.advice.turn.is_large = true;
        self.advice.turn.stay();
        self.protect(file, None);
    }

    fn is_alone(&self) -> bool {
        self.advice.turn.is_alone
    }

    fn places_for(&mut self, file: &FileState, own: &PageSet, count: u32) -> Result<PageSet, Error> {
        self.ask_for_places(file, own, count)
    }

    fn more_places(&mut self, file: &FileState, holds: &PageSet, count: u32) -> Result<PageSet, Error> {
        let wanted =
            PagesWanted { snapshot: file.snapshot().version, own: holds.clone(), count, is_more: true };
        match self.session.remote.ask(&Request::SetAside(wanted))? {
            // They go with a reset connection or a change of owner, and others have taken them since.
            Answer::FreePages(pages) if pages.is_empty() => {
                self.advice.turn.protection.has_lost_places = true;
                Ok(pages)
            }
            Answer::FreePages(pages) => Ok(pages - holds),
            _ => Err(Error::unexpected_answer()),
        }
    }

    fn fetch_ahead(&mut self, snapshot: Snapshot, numbers: &[PageNo]) -> Result<(), Error> {
        self.renew_turn();
        let lacking = numbers.iter().filter(|number| self.cached(snapshot.version, **number).is_none());
        self.fetch_early(snapshot, lacking.copied().map(Chain::single).collect())
    }

    fn observe(&mut self, event: Event<'_>) {
        let Self { session, advice, .. } = self;
        match event {
            Event::Wanted(number) => session.predictor.approach(number),
            Event::CacheHit => session.stats.cache_hits += 1,
            Event::Read(number, page) => {
                session.predictor.add(number, page);
                session.stats.prefetch_hits += u64::from(advice.ahead.note_read(number));
            }
            Event::ReadForRows(number, page) => session.predictor.add(number, page),
            Event::UnvisitedPage => session.stats.unvisited_pages += 1,
            Event::Answered { statement, was_alone } => {
                session.prediction(statement, |it| it.learn_conduct(was_alone))
            }
            Event::AtWork => self.renew_turn(),
            Event::Moved(version) => {
                session.remote.pin_snapshot(Some(version));
                session.stats.snapshot_moves += 1;
            }
            Event::Lost(tree) => advice.turn.note_loss(tree),
            Event::RowsFailed => advice.rows.learn_from_failure(session),
            Event::NeedsExactView => session.wants_exact_view = true,
        }
    }
}

impl TransactionContext<'_> {
    pub(super) fn renew_turn(&mut self) {
        if self.advice.turn.is_due_to_renew() {
            self.session.remote.tell(&Request::Renew);
        }
    }

    pub(super) fn lookups(&mut self, file: &FileState, occasion: Occasion) -> Vec<Lookup> {
        self.session.lookups(occasion, file.snapshot().version, file.read_set(), self.advice.turn.escalated())
    }

    /// Learns from the transaction that is ending which pages its statements' values lead to.
    pub fn study(&mut self, file: &FileState) {
        let ClientSession { statement_prefetcher, process, .. } = &mut *self.session;
        statement_prefetcher.study(&process.key_models, file.read_set(), self.advice.turn.touched());
    }

    /// Takes the pages that lookups have led to.
    pub fn keep_ahead(&mut self, snapshot: Snapshot, pages: Vec<(PageNo, Fetched)>) -> Result<(), Error> {
        if self.advice.ahead.foreseen.len() > Self::pages_in_a_batch(snapshot) {
            self.advice.ahead.foreseen.clear();
        }
        self.session.stats.foreseen += pages.len() as u64;
        for (number, fetched) in pages {
            self.session.receive_page(snapshot, number, fetched.clone())?;
            self.advice.ahead.foreseen.insert(number, fetched);
        }
        Ok(())
    }
}
