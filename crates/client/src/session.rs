//! What a connection keeps from one transaction to the next, and how it waits for its turn.

use std::str::FromStr;
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, Instant};

use pagefold_format::{Epoch, Page, PageNo, PageSet, Version};
use pagefold_protocol::Crowding;
use pagefold_protocol::Ids;
use pagefold_protocol::rows::ValidationMode;
use pagefold_protocol::transaction::{
    AbortReason, AdvisoryLock, Answer, Changes, Fetched, HeldLock, Lookup, Request, Snapshot, Want,
};
use pagefold_transaction::ReadSet;

use crate::busy::{BusyHandler, BusyWait, GRACE, WaitForRoom, WatchedHandler};
use crate::cache::{Head, Moment};
use crate::client::Process;
use crate::fallbacks::Fallbacks;
use crate::net::{Call, Deadline, Hindrance, Outcome, Remote, Retry, is_for_reader};
use crate::prefetch::Predictor;
use crate::reports::Report;
use crate::statement_prefetch::{Occasion, StatementPrefetcher};
use crate::statement_stats::Prediction;
use crate::write_predictor::RetryState;
use crate::{Error, Stats};

const GIVE_UP_EVERY: Duration = Duration::from_millis(250);
/// How long a concurrent writer polls for an answer before it sleeps, if answers can come that soon.
const STAY_AWAKE: Duration = Duration::from_micros(200);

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
    pub is_spared_lock: bool,
    pub voucher_keeper: Option<crate::VoucherKeeper>,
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
    /// The pages that the last large transaction to lose had read, and the roots of its other trees.
    pub lost_reads: PageSet,
    pub fallbacks: Fallbacks,
    pub stats: Stats,
    /// What kept its last transaction from beginning, if that was more than other writers.
    pub hindrance: &'static str,
    quickest_answer: Duration,
    /// How long its busy handler has lately been seen to wait.
    known_timeout: Duration,
}

/// An owner that has let a writer wait for this long, and has answered probes meanwhile, was serving.
const SIGN_OF_SERVICE: Duration = Duration::from_millis(100);

impl ClientSession {
    pub fn new(process: Arc<Process>, remote: Remote) -> Self {
        let known = process.known_validation_modes.get(remote.database());
        Self {
            last_validation_mode: known.flatten(),
            knows_validation_mode: known.is_some(),
            process,
            remote,
            writers: Writers::Many,
            is_spared_lock: false,
            voucher_keeper: None,
            epoch: Epoch::default(),
            predictor: Predictor::default(),
            statement_prefetcher: StatementPrefetcher::default(),
            retries_by_pages: false,
            wants_exact_view: false,
            wants_newest: false,
            retry_state: RetryState::default(),
            lost_reads: PageSet::new(),
            fallbacks: Fallbacks::default(),
            stats: Stats::default(),
            hindrance: "",
            quickest_answer: Duration::MAX,
            known_timeout: Duration::ZERO,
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
        self.process.cache.insert(self.remote.lineage(), number, fetched.clone(), !self.predictor.is_awake());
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

    /// What the owner has said about rows, as far as this connection may make use of it.
    pub fn own_terms(&self, told: Option<ValidationMode>) -> Option<ValidationMode> {
        let told = told.filter(|_| self.writers == Writers::Many)?;
        Some(if self.is_spared_lock { ValidationMode { ids: Ids::Exact, ..told } } else { told })
    }

    pub fn report(&mut self, report: Report) {
        self.process.reports.add(report, &mut self.remote, self.process.departure_of_reports());
    }

    pub fn report_counts_if_due(&mut self) {
        if self.fallbacks.is_due() {
            let report = self.fallbacks.take_report();
            self.report(report);
        }
    }

    /// Sends all that is unreported, as the connection closes.
    pub fn report_last(&mut self) {
        let report = self.fallbacks.take_report();
        self.report(report);
        self.process.reports.flush(&mut self.remote, self.process.departure_of_reports());
    }

    /// What the process has learned of the statement with this fingerprint.
    pub fn prediction<T>(&self, statement: u64, use_it: impl FnOnce(&mut Prediction) -> T) -> T {
        self.process.statement_stats.with((self.remote.database(), statement), use_it)
    }

    /// As [`Cache::upper_pages`](crate::cache::Cache::upper_pages).
    pub fn upper_pages(&self, root: PageNo, version: Version) -> Vec<PageNo> {
        self.process.cache.upper_pages(self.remote.lineage(), root, version)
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
        let mut lookups = self.statement_prefetcher.lookups(
            occasion,
            &self.process.key_models,
            read_set,
            escalated,
            &cached,
        );
        for table in lookups.iter_mut().filter_map(|lookup| lookup.table.as_mut()) {
            table.cached = self.upper_pages(table.root, version);
        }
        lookups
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
        let is_for_reservation =
            matches!(request, Request::Lock { .. } | Request::LockFor { .. } | Request::PredicateLock(_));
        let busy_handler: &mut dyn BusyHandler = if is_for_reservation {
            self.remote.keep_alive()?;
            &mut WatchedHandler { handler: busy_handler, renew_until: self.remote.renewal_limiter() }
        } else {
            busy_handler
        };
        let wait = &mut match begins(request) {
            true => self.wait_to_begin(busy_handler),
            false => BusyWait::new(busy_handler),
        };
        let (mut deadline, mut wait_for_room) = (self.process.network.deadline(), WaitForRoom::default());
        let answer = loop {
            let (asked, skipped) = (Instant::now(), deadline.skipped());
            if is_for_reservation {
                self.remote.name_next_hold();
            }
            let outcome = self.try_once(request, is_concurrent, wait, &mut deadline);
            // It has stood in a sound owner's line, so any outage before that is over. The busy handler bounds such waits.
            if deadline.skipped() > skipped + SIGN_OF_SERVICE
                && matches!(outcome, Outcome::Again(Retry::Outage(_)))
            {
                deadline = self.process.network.deadline();
            }
            let may_retry = match outcome {
                Outcome::Answered(answer) if is_for_reservation => match self.has_lapsed(&answer, asked) {
                    Ok(true) => deadline.retry("the lock lapsed before this process heard that it had it"),
                    result => break result.map(|_| answer),
                },
                Outcome::Answered(answer) => break Ok(answer),
                Outcome::Again(Retry::NoRoom) if !is_for_reader(request) && self.must_wait_for_room() => {
                    if wait_for_room.pause(wait).is_none() {
                        break Ok(Answer::Lost(AbortReason::NoTurn));
                    }
                    deadline.skip();
                    continue;
                }
                // Its next try waits at the gate.
                Outcome::Again(Retry::Crowded(Crowding::Requests, _)) if begins(request) => {
                    deadline = self.process.network.deadline();
                    wait.check(&Hindrance::Overload { is_lasting: false }, &self.process.network, || false)
                }
                Outcome::Again(why @ Retry::Crowded(Crowding::Log, after)) => {
                    let paused = wait_for_room.pause_for(after, wait);
                    deadline.skip();
                    paused.ok_or(why.busy())
                }
                Outcome::Again(retry) => retry.wait(&mut deadline),
                Outcome::Lost(reason) => deadline.retry(&reason),
                Outcome::Failed(error) => Err(error),
            };
            let may_retry = may_retry.and_then(|()| self.check_hindrance(request, wait));
            if let Err(error) = may_retry.or_else(|error| self.remote.wait_out(error)) {
                break Err(error);
            }
        };
        (self.hindrance, self.known_timeout) = (wait.ended_by, wait.known_timeout(self.known_timeout));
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

    /// Fails if the connection's hold on the lock has been ended, and otherwise keeps it for the commit that follows.
    pub fn secure_commit(&mut self) -> Result<(), Error> {
        if self.process.is_current() {
            self.remote.look_for_end();
        }
        self.remote.secure_hold()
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
        self.try_once(request, is_concurrent, &mut BusyWait::new(busy_handler), deadline)
    }

    /// Asks for pages until it has them. If the transaction began when their store was known to be stuck, the busy handler
    /// bounds that.
    pub fn read(
        &mut self,
        request: &Request,
        busy_handler: Option<&mut (dyn BusyHandler + '_)>,
    ) -> Result<Answer, Error> {
        let (network, mut wait) = (&self.process.network, busy_handler.map(|it| BusyWait::new(it as _)));
        self.remote.read(request, &mut |why| {
            let checked = wait.as_mut().map(|it| it.check(&Hindrance::Stuck(why.into()), network, || false));
            // Only an I/O error makes SQLite undo the statement.
            checked.unwrap_or(Ok(())).map_err(|error| Error::Unavailable(error.to_string()))
        })
    }

    /// Turns to whichever database has the name now, for a transaction that is beginning.
    pub fn find_or_create(&mut self, busy_handler: &mut dyn BusyHandler) -> Result<(), Error> {
        let (network, mut wait) = (&self.process.network, self.wait_to_begin(busy_handler));
        let mut check =
            |why: &str| wait.check(&Hindrance::Stuck(why.into()), network, || network.has_other_work());
        let found = self.remote.find_or_create(&mut check);
        self.hindrance = wait.ended_by;
        found
    }

    /// A program that was written for a local file gets its whole busy timeout.
    fn wait_to_begin<'a>(&self, busy_handler: &'a mut dyn BusyHandler) -> BusyWait<'a> {
        self.process.network.crowd.note_begin(self.remote.database());
        match self.writers {
            Writers::Many if !self.is_spared_lock => {
                BusyWait::refusable(busy_handler, self.remote.database())
            }
            Writers::Many | Writers::One => BusyWait::new(busy_handler),
        }
    }

    /// Fails if a request begins a transaction, and has waited long enough for a database that is stuck or overloaded.
    fn check_hindrance(&self, request: &Request, wait: &mut BusyWait<'_>) -> Result<(), Error> {
        let Some(hindrance) = self.remote.hindrance().filter(|_| begins(request)) else { return Ok(()) };
        wait.check(&hindrance, &self.process.network, || self.remote.has_work_beyond(&hindrance))
    }

    fn try_once(
        &mut self,
        request: &Request,
        is_concurrent: bool,
        wait: &mut BusyWait<'_>,
        deadline: &mut Deadline,
    ) -> Outcome {
        if waits_for_lock(request) {
            self.remote.take_up_offer();
        }
        let outcome = loop {
            self.remote.nap = wait.nap(self.known_timeout);
            let fresh = self.remote.has_passed_gate().then(|| self.brought_up_to_date(request)).flatten();
            let outcome =
                match self.remote.poll_send(fresh.as_ref().unwrap_or(request), begins(request), deadline) {
                    Poll::Ready(Ok(call)) => {
                        self.remote.note_wait(true);
                        let outcome = self.await_answer(request, call, is_concurrent, wait, deadline);
                        self.remote.note_wait(false);
                        break outcome;
                    }
                    Poll::Ready(Err(error)) => Err(error),
                    Poll::Pending => self.check_hindrance(request, wait),
                };
            if let Err(error) = outcome {
                break Outcome::Failed(error);
            }
        };
        self.remote.end_try();
        outcome
    }

    /// A request to begin that has waited, if other threads have heard of newer commits meanwhile. The owner would otherwise
    /// list them all again, so that the longer transactions wait, the more each would cost.
    fn brought_up_to_date(&self, request: &Request) -> Option<Request> {
        let (mut request, newest) = (request.clone(), self.seen()?);
        let (Request::Begin { seen: Some(seen), .. } | Request::BeginWriting { seen, .. }) = &mut request
        else {
            return None;
        };
        (std::mem::replace(seen, newest) < newest).then_some(request)
    }

    fn await_answer(
        &mut self,
        request: &Request,
        mut call: Call,
        is_concurrent: bool,
        wait: &mut BusyWait<'_>,
        deadline: &mut Deadline,
    ) -> Outcome {
        deadline.begin_work();
        let (sent, is_writer) = (Instant::now(), !is_for_reader(request));
        // Others may be queueing behind this writer, and going to sleep costs as much as a nearby server does.
        let is_prompt = matches!(
            request,
            Request::AdvisoryLock(AdvisoryLock { want: Want::Page { .. }, .. }, _) | Request::Begin { .. }
        );
        if is_prompt && self.quickest_answer < STAY_AWAKE && is_concurrent {
            call.link.watch(STAY_AWAKE);
        }
        // When to ask the busy handler for more time, unless that has run out.
        let is_eager = is_writer && wait.lets_others_run();
        call.is_punctual = is_eager;
        let grace = if is_eager { self.quickest_answer.min(GRACE / 2) * 2 } else { GRACE };
        let mut allowed = is_writer.then_some(sent + grace);
        let (mut next_give_up, mut give_up_every, mut may_fail_over) = (sent, GIVE_UP_EVERY, false);
        // Why it has asked to leave the admission queue. If it had got in by then, it goes on.
        let mut withdrawn = None;
        loop {
            // An owner that is still reading or storing pages for the request ignores this, so it is said again.
            if is_writer && allowed.is_none() && next_give_up <= Instant::now() {
                self.remote.tell(&Request::GiveUp);
                next_give_up = Instant::now() + give_up_every;
                if self.remote.seems_unwell(&call) {
                    give_up_every *= 2;
                }
            }
            // Every call of the busy handler, which may sleep for any time, is followed by a look for the answer.
            let is_overdue = !may_fail_over && allowed.is_some_and(|until| until <= Instant::now());
            if is_overdue {
                call.link.read_pending();
            }
            let slice = match allowed.filter(|_| is_overdue || is_eager && !may_fail_over) {
                Some(until) => until.saturating_duration_since(Instant::now()).min(GRACE),
                None => GRACE,
            };
            if let Some(outcome) = self.remote.wait(&mut call, slice) {
                if is_writer {
                    self.quickest_answer = self.quickest_answer.min(sent.elapsed());
                    self.stats.waits += u64::from(allowed != Some(sent + grace) && sent.elapsed() >= GRACE);
                }
                return match (outcome, withdrawn) {
                    (Outcome::Again(Retry::Crowded(..)), Some((error, ended_by))) => {
                        wait.ended_by = ended_by;
                        Outcome::Failed(error)
                    }
                    (outcome, _) => outcome,
                };
            }
            if withdrawn.is_none()
                && let Some(overload) = self.remote.overload().filter(|_| is_queued(request))
                && let Err(error) =
                    wait.check(&overload, &self.process.network, || self.remote.has_work_beyond(&overload))
            {
                withdrawn = Some((error, std::mem::take(&mut wait.ended_by)));
                self.remote.tell(&Request::GiveUp);
            }
            // It is not waiting for other writers, so it waits for pages.
            if allowed.is_none() && begins(request) {
                self.remote.note_slow_read(deadline);
            }
            if let Err(error) = self.check_hindrance(request, wait) {
                if is_writer {
                    // The owner may yet come to the request.
                    self.remote.tell(&Request::GiveUp);
                    self.remote.tell(&Request::End { blamed: None });
                }
                return Outcome::Failed(error);
            }
            // Time that a hindrance has drawn from the handler is not drawn again.
            allowed = allowed.map(|until| until.max(wait.allowed_until()));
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
            may_fail_over = begins(request) && self.remote.seems_unwell(&call);
            if may_fail_over {
                // A failover must leave the busy timeout for the line at the next owner.
                if deadline.passed() {
                    return Outcome::Lost(call.overdue());
                }
            } else if until <= asked {
                let at_least = Some(sent + GRACE).filter(|it| asked < *it);
                allowed = wait.more().map(|more| until + asked.elapsed() + more).or(at_least);
            }
            deadline.skip();
        }
    }
}

fn begins(request: &Request) -> bool {
    matches!(
        request,
        Request::Begin { .. }
            | Request::BeginWriting { .. }
            | Request::Lock { position: None, .. }
            | Request::Resolve { .. }
    )
}

/// Whether it goes through the owner's admission queue.
fn is_queued(request: &Request) -> bool {
    begins(request) && !matches!(request, Request::Resolve { .. })
}

fn waits_for_lock(request: &Request) -> bool {
    match request {
        Request::Begin { writer_hints: Some(hints), .. }
        | Request::BeginWriting { writer_hints: hints, .. } => !hints.tentative,
        _ => !is_for_reader(request),
    }
}
