//! What serves an open transaction: the cache, the owner, and advice.

mod advisor;
mod commit;
mod index_build;
mod needs;
mod prefetch;
mod protection;
mod statement;
mod upload;

use pagefold_format::{Page, PageNo, PageSet, Version};
use pagefold_protocol::At;
use pagefold_protocol::transaction::{AdvisoryLock, Answer, Fetched, Request, Snapshot, Want};
use pagefold_transaction::{FileState, Movable, PageSource};

use crate::advice::{TransactionAdvice, Turn};
use crate::session::ClientSession;
use crate::statement_prefetch::Occasion;
use crate::{BusyHandler, Error};

/// What the owner has promised a transaction.
#[derive(Default)]
pub struct Reservation {
    /// Whether it has the exclusive lock, or a predicate lock.
    pub is_held: bool,
    /// Whether the owner has found its reads current since its write began, or has given it its snapshot for that write.
    pub is_current: bool,
    /// Whether its commit must fail if it has lost the lock to another writer.
    pub is_insisted_on: bool,
    /// What the owner said as it granted the lock.
    pub is_database_full: bool,
    /// How long SQLite may make the file under that lock.
    pub longest_file: Option<u64>,
}

/// A connection without its transaction, for the length of one call.
pub struct TransactionContext<'a> {
    pub session: &'a mut ClientSession,
    pub advice: &'a mut TransactionAdvice,
    pub reservation: &'a mut Reservation,
    /// Without one, a read does not wait long for a page lock.
    pub busy_handler: Option<&'a mut dyn BusyHandler>,
}

impl TransactionContext<'_> {
    /// As [`ClientSession::await_turn`].
    pub fn await_turn(
        &mut self,
        file: &FileState,
        request: &Request,
        busy_handler: &mut dyn BusyHandler,
    ) -> Result<Answer, Error> {
        let answer = self.session.await_turn(request, !file.view().is_exact(), busy_handler);
        self.advice.turn.note_answer();
        self.advice.ahead.requests += 1;
        answer
    }

    /// The owner has granted a reservation, which the heartbeat keeps until the transaction ends.
    pub fn keep_reservation(&mut self, has_rows: bool) {
        (self.reservation.is_held, self.advice.turn.is_alone) = (true, true);
        self.advice.turn.note_request();
        // Nobody can get ahead of it now, so there is nothing to lock.
        if !has_rows {
            self.advice.turn.stay();
        }
    }

    /// The owner has let go of all that the transaction held.
    fn finish_turn(&mut self) {
        if self.session.process.is_current() {
            self.session.remote.stop_keeping_alive();
            self.learn_size();
        }
        let Turn { protection, is_large, .. } = &self.advice.turn;
        self.session.stats.locked_trees += u64::from(protection.asked.is_some());
        self.session.stats.locked_database += u64::from(protection.is_whole && *is_large);
        (self.advice.turn, *self.reservation) = (Turn::default(), Reservation::default());
    }

    /// Tells the owner that the transaction has stopped writing without a commit.
    pub fn release_turn(&mut self) {
        if let Some(farewell) = self.advice.turn.farewell().filter(|_| self.session.process.is_current()) {
            self.session.remote.tell(&farewell);
        }
        self.finish_turn();
    }

    /// Waits for a turn. The owner may move the snapshot forward, or find that the transaction has lost.
    fn advisory_lock(
        &mut self,
        file: &mut Movable<'_>,
        want: Want,
        busy_handler: &mut dyn BusyHandler,
    ) -> Result<Option<Fetched>, Error> {
        let lookups = match want {
            Want::Page { route, .. } => self.lookups(file, Occasion::AdvisoryLock(route.page)),
            Want::Admission => self.lookups(file, Occasion::AdvisoryLock(PageNo::FIRST)),
            Want::Protection => Vec::new(),
        };
        let turn = &mut self.advice.turn;
        // A page of its own rows that has changed would be taken for a loss, though it may yet commit those as rows.
        let ceiling = file
            .ceiling_with_ranges()
            .filter(|_| !matches!(want, Want::Protection))
            .unwrap_or(file.ceiling());
        let advisory_lock = AdvisoryLock {
            want,
            snapshot: file.snapshot().version,
            reads: file.read_set().reads().clone(),
            ceiling: if turn.can_move() { ceiling } else { 0 },
            seen: self.session.seen(),
            class: turn.class(),
            losses: turn.losses(),
        };
        turn.note_request();
        let answer = self.await_turn(file, &Request::AdvisoryLock(advisory_lock, lookups), busy_handler);
        // The cluster has been fenced. The commit says so, since a read can only fail with an I/O error.
        if matches!(answer, Err(Error::ReadOnly)) {
            self.advice.turn.stay();
            return Ok(None);
        }
        match answer? {
            Answer::Granted { moved, page, piggybacked_pages, escalated_locks } => {
                if let Some((snapshot, changes)) = moved {
                    self.session.advance(&changes);
                    file.move_to(snapshot, self)?;
                    if file.snapshot().version != snapshot.version {
                        return Ok(None);
                    }
                }
                self.advice
                    .turn
                    .note_grant(escalated_locks, piggybacked_pages.iter().map(|(number, _)| *number));
                self.keep_ahead(file.snapshot(), piggybacked_pages)?;
                Ok(page)
            }
            Answer::Lost(loss) => {
                file.lose(loss, self);
                Ok(None)
            }
            _ => Err(Error::unexpected_answer()),
        }
    }

    fn acquire_page_lock(
        &mut self,
        file: &mut Movable<'_>,
        number: PageNo,
        busy_handler: &mut dyn BusyHandler,
    ) -> Result<Option<Page>, Error> {
        if !self.advice.turn.may_lock(file, number) {
            return Ok(None);
        }
        if self.advice.turn.needs_admission(number) && file.ceiling_with_ranges().is_some() {
            self.advisory_lock(file, Want::Admission, busy_handler)?;
            return self.acquire_page_lock(file, number, busy_handler);
        }
        if !self.advice.turn.is_writer(file.is_writing()) {
            return Ok(None);
        }
        let is_cached = match self.cached(file.snapshot().version, number) {
            Some((written, page)) if !self.advice.turn.is_worth_locking(number, written, &page) => {
                self.session.stats.cache_hits += 1;
                return Ok(Some(page));
            }
            cached => cached.is_some(),
        };
        let want = Want::Page { route: file.read_set().route(number), is_cached };
        let fetched = self.advisory_lock(file, want, busy_handler)?;
        fetched.map(|fetched| self.session.receive_page(file.snapshot(), number, fetched)).transpose()
    }

    fn read(&mut self, request: &Request) -> Result<Answer, Error> {
        self.advice.ahead.requests += 1;
        self.session.read(request, self.busy_handler.as_deref_mut())
    }

    fn newest_snapshot(&mut self) -> Result<Snapshot, Error> {
        let seen = self.session.seen();
        let request = Request::Begin { at: At::Latest, seen, writer_hints: None, lookups: Vec::new() };
        match self.session.remote.ask(&request)? {
            Answer::Begun { snapshot, .. } => Ok(snapshot),
            _ => Err(Error::unexpected_answer()),
        }
    }

    fn ask_for_page(&mut self, snapshot: Version, page: PageNo) -> Result<Option<Fetched>, Error> {
        match self.read(&Request::Fetch { snapshot, page })? {
            Answer::Page(fetched) => Ok(fetched),
            _ => Err(Error::unexpected_answer()),
        }
    }
}

impl PageSource for TransactionContext<'_> {
    fn cached(&self, version: Version, number: PageNo) -> Option<(Version, Page)> {
        let ClientSession { process, remote, .. } = &*self.session;
        self.advice
            .ahead
            .get(number, version)
            .or_else(|| process.cache.get(remote.lineage(), number, version))
    }

    fn fetch(&mut self, snapshot: Snapshot, number: PageNo) -> Result<Option<(Version, Page)>, Error> {
        let Some(fetched) = self.ask_for_page(snapshot.version, number)? else { return Ok(None) };
        Ok(Some((fetched.written, self.session.receive_page(snapshot, number, fetched)?)))
    }

    fn last_written(&mut self, version: Version, number: PageNo) -> Result<Option<Version>, Error> {
        match self.session.process.cache.get(self.session.remote.lineage(), number, version) {
            Some((written, _)) => Ok(Some(written)),
            None => Ok(self.ask_for_page(version, number)?.map(|fetched| fetched.written)),
        }
    }

    fn free_pages(&mut self, version: Version) -> Result<PageSet, Error> {
        match self.session.remote.ask(&Request::FreePages(version))? {
            Answer::FreePages(pages) => Ok(pages),
            _ => Err(Error::unexpected_answer()),
        }
    }

    fn lock_page(&mut self, file: &mut Movable<'_>, number: PageNo) -> Result<Option<Page>, Error> {
        self.protect_before(file, number);
        let Some(busy_handler) = self.busy_handler.take() else {
            return self.acquire_page_lock(file, number, &mut || None);
        };
        let page = self.acquire_page_lock(file, number, busy_handler);
        self.busy_handler = Some(busy_handler);
        page
    }
}
