//! What a connection keeps from one transaction to the next, and how it waits for its turn.

use std::str::FromStr;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use pagefold_format::{Epoch, Page, PageNo, Version};
use pagefold_protocol::rows::ValidationMode;
use pagefold_protocol::transaction::{
    AbortReason, AdvisoryLock, Answer, Changes, Fetched, HeldLock, Lookup, Request, Snapshot, Want,
};
use pagefold_transaction::ReadSet;

use crate::cache::{Head, Moment};
use crate::client::Process;
use crate::fallbacks::Fallbacks;
use crate::net::{Deadline, Outcome, Remote, Retry};
use crate::prefetch::Predictor;
use crate::statement_prefetch::{Occasion, StatementPrefetcher};
use crate::statement_stats::Prediction;
use crate::write_predictor::RetryState;
use crate::{Error, Stats};

/// An answer that comes this soon doesn't trouble the application's busy handler.
const GRACE: Duration = Duration::from_millis(40);
const GIVE_UP_EVERY: Duration = Duration::from_millis(250);
/// How long a concurrent writer polls for an answer before it sleeps, if answers can come that soon.
const STAY_AWAKE: Duration = Duration::from_micros(200);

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

/// A writer's wait for its tenant's memory or for an overloaded owner, which the busy handler bounds as it does any wait for other writers.
pub struct WaitForRoom {
    allowed: Duration,
    /// How long the last try took to send its pages ahead. If that was in vain, it counts as waiting.
    pub upload_time: Duration,
    pub has_paused: bool,
}

impl Default for WaitForRoom {
    fn default() -> Self {
        Self { allowed: GRACE, upload_time: Duration::ZERO, has_paused: false }
    }
}

impl WaitForRoom {
    /// Pauses before the request is sent again. `None` once the busy handler has given up.
    pub fn pause(&mut self, busy_handler: &mut dyn BusyHandler) -> Option<()> {
        let wasted = std::mem::take(&mut self.upload_time);
        while self.allowed <= wasted {
            let more = busy_handler.more()?;
            self.allowed += more;
            // A handler that does its own sleeping keeps its own count.
            if more.is_zero() {
                break;
            }
        }
        (self.allowed, self.has_paused) = (self.allowed.saturating_sub(wasted), true);
        let pause = self.allowed.min(GRACE);
        self.allowed -= pause;
        thread::sleep(pause);
        Some(())
    }
}

/// How many connections may write a database beside this one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Writers {
    // Off under `pagefold run` and `PAGEFOLD_FILES`, since a program written for a local file does not expect
    // a busy `COMMIT`. Gains writers side by side: with the retry middleware, Django's admin took 0.8 s
    // against 2.8 s under the lock, and Wagtail 27 s against 29, in single runs. Turn it on once the program
    // retries. See journal/unchanged-programs.md.
    /// Any number. A transaction may lose a conflict as it commits.
    #[default]
    Many,
    // Off under `vfs=pagefold`, since writers then take turns: 32 processes made 342 to 389 commits a second
    // together, and one alone 373 to 424. Gains a `COMMIT` that no other writer makes busy, without which 17
    // of 31 cases of others' software did worse than on a local file. Turn it on for a program that does not
    // retry. See journal/unchanged-programs.md and journal/exclusive-lock.md.
    /// None, as on a local file. A transaction takes the lock before it writes.
    One,
}

impl FromStr for Writers {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        match text {
            "many" => Ok(Self::Many),
            "one" => Ok(Self::One),
            _ => Err(Error::Invalid(format!("writers= and PAGEFOLD_WRITERS take one or many, not {text:?}"))),
        }
    }
}

/// A connection's line to the owner, and what it has learned.
pub struct ClientSession {
    pub process: Arc<Process>,
    pub remote: Remote,
    pub writers: Writers,
    /// That of the owner which gave the last snapshot.
    pub epoch: Epoch,
    /// It lasts as long as SQLite's cache does.
    pub predictor: Predictor,
    pub statement_prefetcher: StatementPrefetcher,
    /// What the owner last told a writer of this connection, or at first of this process, about rows.
    pub last_validation_mode: Option<ValidationMode>,
    /// Whether it has told any yet.
    pub knows_validation_mode: bool,
    /// Whether rows have failed the last transaction, so that the next one does without.
    pub retries_by_pages: bool,
    /// Whether the next transaction needs the file's true length and free list.
    pub wants_exact_view: bool,
    /// Whether it needs the newest version, whatever staleness a reader would accept.
    pub wants_newest: bool,
    pub retry_state: RetryState,
    pub fallbacks: Fallbacks,
    pub stats: Stats,
    quickest_answer: Duration,
}

impl ClientSession {
    pub fn new(process: Arc<Process>, remote: Remote) -> Self {
        let known = process.known_validation_modes.get(remote.database());
        Self {
            last_validation_mode: known.flatten(),
            knows_validation_mode: known.is_some(),
            process,
            remote,
            writers: Writers::Many,
            epoch: Epoch::default(),
            predictor: Predictor::default(),
            statement_prefetcher: StatementPrefetcher::default(),
            retries_by_pages: false,
            wants_exact_view: false,
            wants_newest: false,
            retry_state: RetryState::default(),
            fallbacks: Fallbacks::default(),
            stats: Stats::default(),
            quickest_answer: Duration::MAX,
        }
    }

    /// The version up to which the process's cache is right.
    pub fn seen(&self) -> Option<Version> {
        self.process.cache.seen(self.remote.lineage())
    }

    /// Brings that cache up to a later version.
    pub fn advance(&self, changes: &Changes) {
        self.process.cache.advance(self.remote.lineage(), changes);
    }

    /// Takes the news of the newest version, which was asked for at `asked`.
    pub fn confirm(&mut self, snapshot: Snapshot, epoch: Epoch, changes: &Changes, asked: Moment) {
        self.advance(changes);
        self.process.cache.confirm(self.remote.lineage(), Head { snapshot, epoch, asked });
        self.epoch = epoch;
    }

    /// Takes a page of `snapshot` from the owner.
    pub fn receive_page(
        &mut self,
        snapshot: Snapshot,
        number: PageNo,
        fetched: Fetched,
    ) -> Result<Page, Error> {
        if fetched.content.len() != snapshot.shape.page_size.bytes() {
            return Err(Error::unexpected_answer());
        }
        self.stats.cache_misses += 1;
        self.process.cache.insert(self.remote.lineage(), number, fetched.clone());
        Ok(fetched.content)
    }

    /// Notes what the owner tells writers about rows, for the next transaction's sake.
    pub fn learn_terms(&mut self, validation_mode: Option<ValidationMode>) {
        let is_news = !self.knows_validation_mode || self.last_validation_mode != validation_mode;
        if self.writers == Writers::Many && is_news {
            (self.last_validation_mode, self.knows_validation_mode) = (validation_mode, true);
            self.process.known_validation_modes.set(self.remote.database(), validation_mode);
        }
    }

    /// What the process has learned of the statement with this fingerprint.
    pub fn prediction<T>(&self, statement: u64, use_it: impl FnOnce(&mut Prediction) -> T) -> T {
        self.process.statement_stats.with((self.remote.database(), statement), use_it)
    }

    /// What the running statement will probably need and the cache lacks, as of `version`.
    pub fn lookups(
        &mut self,
        occasion: Occasion,
        version: Version,
        read_set: &ReadSet,
        escalated: &[PageNo],
    ) -> Vec<Lookup> {
        let cached = |page| Some(self.process.cache.peek(self.remote.lineage(), page, version)?.1);
        self.statement_prefetcher.lookups(occasion, &self.process.key_models, read_set, escalated, &cached)
    }

    /// Sends a request that may have to wait its turn, and that is safe to repeat, until it is answered.
    /// `is_concurrent` says that the connection is writing beside others.
    pub fn await_turn(
        &mut self,
        request: &Request,
        is_concurrent: bool,
        busy_handler: &mut dyn BusyHandler,
    ) -> Result<Answer, Error> {
        // A reservation is kept from the moment at which it is granted, whenever this thread gets to read of that.
        let is_for_reservation = matches!(request, Request::Lock { .. } | Request::PredicateLock(_));
        if is_for_reservation {
            self.remote.keep_alive()?;
        }
        let is_for_reader = matches!(request, Request::Begin { writer_hints: None, .. });
        let (mut deadline, mut wait_for_room) = (self.process.network.deadline(), WaitForRoom::default());
        let answer = loop {
            let asked = Instant::now();
            let may_retry = match self.await_once(request, is_concurrent, busy_handler, &mut deadline) {
                Outcome::Answered(answer) if is_for_reservation => match self.has_lapsed(&answer, asked) {
                    Ok(true) => deadline.retry("the lock lapsed before this process heard that it had it"),
                    result => break result.map(|_| answer),
                },
                Outcome::Answered(answer) => break Ok(answer),
                Outcome::Again(Retry::NoRoom) if !is_for_reader && self.must_wait_for_room() => {
                    if wait_for_room.pause(busy_handler).is_none() {
                        break Ok(Answer::Lost(AbortReason::NoTurn));
                    }
                    deadline.skip();
                    continue;
                }
                Outcome::Again(retry) => retry.wait(&mut deadline),
                Outcome::Lost(reason) => deadline.retry(&reason),
                Outcome::Failed(error) => Err(error),
            };
            if let Err(error) = may_retry.or_else(|error| self.remote.wait_out(error)) {
                break Err(error);
            }
        };
        if is_for_reservation && !matches!(answer, Ok(Answer::Locked { .. } | Answer::PredicateLocked)) {
            self.remote.stop_keeping_alive();
        }
        // These are the writers that an owner may wait for, if their application is slow.
        if let Ok(Answer::BegunWriting { grant, .. } | Answer::Acquired { grant, .. }) = &answer
            && (self.retry_state.is_retry() || grant.allocations.iter().any(|it| it.loose.is_none()))
        {
            self.remote.start_heartbeat();
        }
        answer
    }

    /// Whether a request for which there was no room is to wait as it would for other writers. Those who have the memory
    /// may be waiting for the holder of a lock, so that one goes on trying as it would in an outage.
    pub fn must_wait_for_room(&self) -> bool {
        !self.remote.is_holder()
    }

    /// Whether an answer grants a reservation that has ended since. It may have lain unread while this process was frozen.
    fn has_lapsed(&mut self, answer: &Answer, asked: Instant) -> Result<bool, Error> {
        let claim = match answer {
            Answer::Locked { name, .. } => name.map_or(HeldLock::Nothing, HeldLock::Exclusive),
            Answer::PredicateLocked => HeldLock::Nothing,
            _ => return Ok(false),
        };
        self.remote.confirm_grant(claim, asked).map(|is_held| !is_held)
    }

    /// Sends a request once. When the busy handler gives up, it has the owner answer at once.
    ///
    /// The busy handler bounds the wait for other writers, and the deadline the wait for the cluster. Neither uses up
    /// the other, or a long line would be reported as an outage.
    pub fn await_once(
        &mut self,
        request: &Request,
        is_concurrent: bool,
        busy_handler: &mut dyn BusyHandler,
        deadline: &mut Deadline,
    ) -> Outcome {
        let mut call = match self.remote.send(request, deadline) {
            Ok(call) => call,
            Err(error) => return Outcome::Failed(error),
        };
        deadline.begin_work();
        let sent = Instant::now();
        // Others may be queueing behind this writer, and going to sleep costs as much as a nearby server does.
        let is_prompt = matches!(
            request,
            Request::AdvisoryLock(AdvisoryLock { want: Want::Page { .. }, .. }, _) | Request::Begin { .. }
        );
        if is_prompt && self.quickest_answer < STAY_AWAKE && is_concurrent {
            call.link.watch(STAY_AWAKE);
        }
        // When to ask the busy handler for more time, unless that has run out.
        let mut allowed = Some(sent + GRACE);
        let mut next_give_up = sent;
        loop {
            // An owner that is still reading or storing pages for the request ignores this, so it is said again.
            if allowed.is_none() && next_give_up <= Instant::now() {
                self.remote.tell(&Request::GiveUp);
                next_give_up = Instant::now() + GIVE_UP_EVERY;
            }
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
            }
            deadline.skip();
        }
    }
}
