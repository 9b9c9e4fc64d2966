//! Taking turns with other writers. Nothing here affects what may commit.
//!
//! A concurrent writer *locks* a page before it reads it. The owner makes it wait for those ahead of it,
//! and then moves its snapshot forward, if nothing that it has read has changed. If something has, the
//! transaction has lost, but reads on from the snapshot that it had and fails only at its commit: SQLite can't
//! cleanly undo a statement that gets a busy error from a read.

use std::time::{Duration, Instant};

use pagefold_format::btree::{Kind, Node};
use pagefold_format::{Page, PageNo, Version, schema};
use pagefold_protocol::transaction::{
    AbortReason, AdvisoryLock, Answer, Fetched, LockHints, RENEW_AFTER, Request, Want, WriterHints,
};

use crate::net::{Deadline, Outcome};
use crate::statement_prefetch::Occasion;
use crate::{Connection, Error};

/// An answer that comes this soon doesn't trouble the application's busy handler.
const GRACE: Duration = Duration::from_millis(40);
/// How long a concurrent writer polls for an answer before it sleeps, if answers can come that soon.
const STAY_AWAKE: Duration = Duration::from_micros(200);
/// A writer that has read or written this many pages has too much to lose.
const LARGE: usize = 1024;

/// How long the caller will wait for a turn.
pub trait BusyHandler {
    /// Asked once a wait has lasted a while: how much longer from when it returns, or `None` to stop waiting.
    fn more(&mut self) -> Option<Duration>;
}

impl<F: FnMut() -> Option<Duration>> BusyHandler for F {
    fn more(&mut self) -> Option<Duration> {
        self()
    }
}

/// Where a transaction stands with the owner's scheduler.
#[derive(Default)]
pub struct Turn {
    /// When the owner last heard from it, if the owner counts it as a writer.
    heard: Option<Instant>,
    losses: u8,
    /// Present for as long as it should lock pages.
    lock_hints: Option<LockHints>,
    class: Option<PageNo>,
    /// Pages that came with one that it locked.
    handed: Vec<PageNo>,
    /// How many pages it has read or written.
    touched: usize,
    is_protected: bool,
    /// Whether it has a reservation: the exclusive lock, or a predicate lock.
    is_exclusive: bool,
    /// Whether it locks nothing until it writes.
    is_tentative: bool,
    /// The tree in which it lost.
    blamed: Option<PageNo>,
    pub insists_on_lock: bool,
    /// What the owner said as it granted the lock.
    pub is_database_full: bool,
    /// How long SQLite may make the file under that lock.
    pub longest_file: Option<u64>,
    pub is_writing: bool,
    pub is_large: bool,
    pub has_lost: bool,
}

impl Turn {
    pub fn new(writer_hints: Option<WriterHints>, lock_hints: Option<LockHints>) -> Self {
        let WriterHints { losses, alone, tentative } = writer_hints.unwrap_or_default();
        Self {
            heard: writer_hints.filter(|_| !tentative).map(|_| Instant::now()),
            is_tentative: tentative,
            losses,
            lock_hints,
            is_protected: alone,
            ..Self::default()
        }
    }

    pub fn touched(&self) -> usize {
        self.touched
    }

    pub fn losses(&self) -> u8 {
        self.losses
    }

    /// The version after which a leaf counts as lately written, while there are other writers.
    pub fn recent(&self) -> Option<Version> {
        self.lock_hints.as_ref().map(|lock_hints| lock_hints.recent)
    }

    /// From now on the owner counts it as a writer.
    pub fn note_request(&mut self) {
        self.heard.get_or_insert_with(Instant::now);
    }

    /// Whether it should lock this interior page before reading it.
    pub fn is_escalated(&self, page: PageNo) -> bool {
        self.lock_hints.as_ref().is_some_and(|lock_hints| lock_hints.escalated_locks.contains(&page))
    }

    /// Whether the owner has asked writers to lock what they read in a tree.
    pub fn is_crowded(&self, root: PageNo) -> bool {
        let is_writer = !self.is_tentative || self.is_writing;
        is_writer && self.lock_hints.as_ref().is_some_and(|lock_hints| lock_hints.crowded.contains(&root))
    }

    pub fn is_exclusive(&self) -> bool {
        self.is_exclusive
    }

    /// Whether its view was made to fit later snapshots, and still may.
    pub fn can_move(&self) -> bool {
        self.lock_hints.is_some()
    }

    /// From now on the snapshot must not move.
    pub fn stay(&mut self) {
        self.lock_hints = None;
    }

    fn finish(&mut self) {
        *self = Self { is_writing: self.is_writing, has_lost: self.has_lost, ..Self::default() };
    }
}

impl Connection {
    /// Waits for a page's turn if that is worthwhile, and then returns it.
    pub(crate) fn acquire_page_lock(
        &mut self,
        number: PageNo,
        busy_handler: &mut dyn BusyHandler,
    ) -> Result<Option<Page>, Error> {
        let is_new =
            number != PageNo::FIRST && !self.read_set.reads().contains(number.0) && self.read_set.is_short();
        let Some(lock_hints) = self.turn.lock_hints.as_ref().filter(|_| is_new) else { return Ok(None) };
        let (recent, is_escalated) = (lock_hints.recent, self.turn.is_escalated(number));
        if self.turn.class.is_none() {
            self.turn.class = Some(number);
            if lock_hints.crowded.contains(&number) && !self.turn.is_tentative && !self.has_read_rows() {
                self.advisory_lock(Want::Admission, busy_handler)?;
                return self.acquire_page_lock(number, busy_handler);
            }
        }
        if self.turn.is_tentative && !self.turn.is_writing {
            return Ok(None);
        }
        let cached = self.cached(number);
        if let Some((written, page)) = &cached {
            let is_leaf = matches!(Node::guess(number, page).kind(), Kind::Leaf(_));
            if !(is_escalated || is_leaf && *written > recent && !self.turn.handed.contains(&number)) {
                self.stats.cache_hits += 1;
                return Ok(Some(page.clone()));
            }
        }
        let want = Want::Page { route: self.read_set.route(number), is_cached: cached.is_some() };
        match self.advisory_lock(want, busy_handler)? {
            Some(fetched) => self.receive_page(number, fetched).map(Some),
            None => Ok(None),
        }
    }

    /// Counts a page, and keeps the owner from taking a busy writer for a stalled one.
    pub(crate) fn keep_turn(&mut self) {
        self.turn.touched += 1;
        self.turn.is_large |= self.turn.touched > LARGE;
        if self.turn.is_large && self.turn.is_writing {
            self.protect();
        }
        self.renew_turn();
    }

    pub(crate) fn renew_turn(&mut self) {
        if let Some(heard) = self.turn.heard.as_mut().filter(|heard| heard.elapsed() > RENEW_AFTER) {
            *heard = Instant::now();
            self.remote.tell(&Request::Renew);
        }
    }

    /// Asks that nobody else commit before this transaction.
    pub(crate) fn protect(&mut self) {
        if self.failure.is_none() && !std::mem::replace(&mut self.turn.is_protected, true) {
            // If the owner can't be reached, the commit will say so.
            let mut busy_handler = Some(self.process.network.timeout);
            if let Err(error) = self.advisory_lock(Want::Protection, &mut || busy_handler.take()) {
                self.failure = Some(error);
            }
        }
    }

    /// The owner has granted a reservation, which the heartbeat keeps until the transaction ends.
    pub(crate) fn keep_exclusive(&mut self) {
        (self.turn.is_exclusive, self.turn.is_protected) = (true, true);
        self.turn.note_request();
        // Nobody can get ahead of it now, so there is nothing to lock.
        if self.rows.is_none() {
            self.turn.stay();
        }
    }

    /// The owner has let go of all that the transaction held.
    pub(crate) fn finish_turn(&mut self) {
        if self.process.is_current() {
            self.remote.stop_keeping_alive();
        }
        self.turn.finish();
    }

    /// Tells the owner that the transaction has stopped writing without a commit.
    pub(crate) fn release_turn(&mut self) {
        if self.turn.heard.is_some() && self.process.is_current() {
            self.remote.tell(&Request::End { blamed: self.turn.blamed });
        }
        self.finish_turn();
    }

    /// Notes that the transaction can't commit, and says why in the user's terms.
    pub(crate) fn lose(&mut self, loss: AbortReason) -> Error {
        (self.turn.lock_hints, self.turn.heard) = (None, Some(Instant::now()));
        let AbortReason::Stale(page) = loss else { return Error::no_turn() };
        let tree = *self.turn.blamed.insert(self.read_set.route(page).tree);
        let what = match page {
            // It stands for the schema, but also for a file that has outgrown the view, or for changes too old to tell apart.
            PageNo::FIRST => Some("the database".into()),
            _ => schema::describe(tree, |number| self.page_at_hand(number)),
        };
        Error::Conflict { page, what: what.unwrap_or_else(|| format!("page {page}")) }
    }

    /// Sends a request that may have to wait its turn, and that is safe to repeat, until it is answered.
    pub(crate) fn await_turn(
        &mut self,
        request: &Request,
        busy_handler: &mut dyn BusyHandler,
    ) -> Result<Answer, Error> {
        // A reservation is kept from the moment at which it is granted, whenever this thread gets to read of that.
        let is_for_reservation = matches!(request, Request::Lock { .. } | Request::PredicateLock(_));
        if is_for_reservation {
            self.remote.keep_alive()?;
        }
        let mut deadline = self.process.network.deadline();
        let answer = loop {
            let may_retry = match self.await_once(request, busy_handler, &mut deadline) {
                Outcome::Answered(answer) => break Ok(answer),
                Outcome::Again(reason) | Outcome::Lost(reason) => deadline.retry(&reason),
                Outcome::Failed(error) => Err(error),
            };
            if let Err(error) = may_retry.or_else(|error| self.remote.wait_out(error)) {
                break Err(error);
            }
        };
        if is_for_reservation && !matches!(answer, Ok(Answer::Locked { .. } | Answer::PredicateLocked)) {
            self.remote.stop_keeping_alive();
        }
        answer
    }

    /// Sends a request once. When the busy handler gives up, it has the owner answer at once.
    ///
    /// The busy handler bounds the wait for other writers, and the deadline the wait for the cluster. Neither uses up
    /// the other, or a long line would be reported as an outage.
    pub(crate) fn await_once(
        &mut self,
        request: &Request,
        busy_handler: &mut dyn BusyHandler,
        deadline: &mut Deadline,
    ) -> Outcome {
        let mut call = match self.remote.send(request, deadline) {
            Ok(call) => call,
            Err(error) => return Outcome::Failed(error),
        };
        let sent = Instant::now();
        // Others may be queueing behind this writer, and going to sleep costs as much as a nearby server does.
        let is_prompt = matches!(
            request,
            Request::AdvisoryLock(AdvisoryLock { want: Want::Page { .. }, .. }, _) | Request::Begin { .. }
        );
        if is_prompt && self.quickest_answer < STAY_AWAKE && !self.view.is_exact() {
            call.link.watch(STAY_AWAKE);
        }
        // When to ask the busy handler for more time, unless that has run out.
        let mut allowed = Some(sent + GRACE);
        loop {
            // Every call of the busy handler, which may sleep for any time, is followed by a look for the answer.
            let is_overdue = allowed.is_some_and(|until| until <= Instant::now());
            if is_overdue {
                call.link.read_pending();
            }
            if let Some(outcome) =
                self.remote.wait(&mut call, if is_overdue { Duration::ZERO } else { GRACE })
            {
                self.quickest_answer = self.quickest_answer.min(sent.elapsed());
                self.stats.waits += u64::from(allowed != Some(sent + GRACE));
                self.turn.heard = self.turn.heard.map(|_| Instant::now());
                return outcome;
            }
            let Some(until) = allowed else {
                if deadline.passed() {
                    if !self.remote.is_commit_owed() {
                        return Outcome::Lost(call.overdue());
                    }
                    *deadline = self.process.network.deadline();
                }
                continue;
            };
            let asked = Instant::now();
            if until <= asked {
                allowed = busy_handler.more().map(|more| until + asked.elapsed() + more);
                if allowed.is_none() {
                    self.remote.tell(&Request::GiveUp);
                }
            }
            deadline.skip();
        }
    }

    /// A request for a lock says nothing of ranges, so it must not move a snapshot from which any has been read.
    fn has_read_rows(&self) -> bool {
        self.rows.as_ref().is_some_and(|rows| rows.has_begun())
    }

    fn advisory_lock(
        &mut self,
        want: Want,
        busy_handler: &mut dyn BusyHandler,
    ) -> Result<Option<Fetched>, Error> {
        let database = self.remote.database();
        let lookups = match want {
            Want::Page { route, .. } => {
                self.lookups(Occasion::AdvisoryLock(route.page), self.snapshot.version)
            }
            Want::Admission => self.lookups(Occasion::AdvisoryLock(PageNo::FIRST), self.snapshot.version),
            Want::Protection => Vec::new(),
        };
        let advisory_lock = AdvisoryLock {
            want,
            snapshot: self.snapshot.version,
            reads: self.read_set.reads().clone(),
            ceiling: if self.turn.lock_hints.is_some() && !self.has_read_rows() {
                self.view.shape().page_count
            } else {
                0
            },
            seen: self.process.cache.seen(database),
            class: self.turn.class.unwrap_or(PageNo::FIRST),
            losses: self.turn.losses,
        };
        self.turn.note_request();
        match self.await_turn(&Request::AdvisoryLock(advisory_lock, lookups), busy_handler)? {
            Answer::Granted { moved, page, piggybacked_pages, escalated_locks } => {
                if let Some(lock_hints) = &mut self.turn.lock_hints {
                    lock_hints.escalated_locks = escalated_locks;
                }
                if let Some((snapshot, changes)) = moved {
                    self.process.cache.advance(database, &changes);
                    self.adopt(snapshot);
                    self.rows.iter_mut().for_each(|rows| rows.forget_pages());
                    self.stats.snapshot_moves += 1;
                }
                self.turn.handed.extend(piggybacked_pages.iter().map(|(number, _)| *number));
                self.keep_ahead(piggybacked_pages)?;
                Ok(page)
            }
            Answer::Lost(loss) => {
                self.failure = Some(self.lose(loss));
                Ok(None)
            }
            _ => Err(Error::unexpected_answer()),
        }
    }
}
