//! The sequencer's side of the owner: what goes into it, and what is done about its answers.
//!
//! Decisions are made under the owner's lock. Answers are put together and sent after it is released.

use std::cell::Cell;
use std::sync::Arc;
use std::time::{Duration, Instant};

use pagefold_format::btree::{Kind, Node};
use pagefold_format::{CommitId, Page, PageNo, PageSet, Version};
use pagefold_history::{History, Staged};
use pagefold_protocol::rows::{self, Acquire, Needs, ValidationMode};
use pagefold_protocol::transaction::{
    AbortReason, AdvisoryLock, Answer, LockHints, Lookup, Snapshot, Want, WriterHints,
};
use pagefold_protocol::{At, DatabaseSettings, Refusal, Validation};
use pagefold_sequencer::{Acquisition, Answer as Decision, Past, Position, Request, WriterId};
use parking_lot::MutexGuard;

use super::activity::Form;
use super::lock_recovery::in_grace;
use super::{Owner, Phase, State, start_here};
use crate::authorization::allow_reservation;
use crate::budget::Charge;
use crate::limits::{Limits, too_large};
use crate::log::Urgency;
use crate::overload::WorkPermit;
use crate::reader::{GrantedTurn, behind, snapshot_of};
use crate::reply::{Caller, Reply};
use crate::throttle::{Throttle, give_way, measure};

/// How often leases on turns are looked at, while anyone is waiting.
const TICK: Duration = Duration::from_millis(10);

/// After this long at judging requests, a thread lets go of the lock and turns to other work.
const SLICE: Duration = Duration::from_millis(10);

/// Once a leader has judged this many requests, it answers them and leaves the next to another thread.
const MOST_FOR_A_LEADER: usize = 8;

/// A request that needs more pages than this from packs loses. They will be in memory for its next attempt.
pub const MOST_LOADS: u16 = 512;

thread_local! {
    static IS_DELIVERING: Cell<bool> = const { Cell::new(false) };
}

/// Marks a thread that is putting answers together, until it is dropped.
struct Delivery;

impl Delivery {
    /// `None` if the thread is inside a delivery already.
    fn start() -> Option<Self> {
        if IS_DELIVERING.replace(true) { None } else { Some(Self) }
    }
}

impl Drop for Delivery {
    fn drop(&mut self) {
        IS_DELIVERING.set(false);
    }
}

/// A request that is with the sequencer.
pub struct Waiter {
    pub caller: Caller,
    pub reply: Reply,
    /// How far the client's cache is right.
    pub seen: Option<Version>,
    /// What to look up once it may read.
    pub lookups: Vec<Lookup>,
    pub statement: Option<WaitingStatement>,
    /// How many pages have had to be read from packs to judge it.
    pub loads: u16,
    /// The room in the log that its commit will need.
    pub room: u64,
    /// Its memory's place among that of its tenant's waiters, once it has had to wait.
    pub parked: Option<Charge>,
    /// What its token allows, if it asks for a reservation.
    pub limits: Limits,
    /// Whether it asks for an exclusive lock that outlasts this owner.
    pub is_reclaimable: bool,
}

/// The statement for which a writer that is validated by rows is waiting.
pub enum WaitingStatement {
    /// It begins a transaction. The lock hints and the validation mode are known once it has passed the entry queue.
    First {
        needs: Box<Needs>,
        writer_hints: WriterHints,
        lock_hints: Option<LockHints>,
        validation_mode: Option<ValidationMode>,
    },
    Later(Box<Acquire>),
}

impl Waiter {
    pub fn new(caller: Caller, reply: Reply, seen: Option<Version>) -> Self {
        let (lookups, statement, loads, room, parked, limits, is_reclaimable) = Default::default();
        Self { caller, reply, seen, lookups, statement, loads, room, parked, limits, is_reclaimable }
    }

    /// Readies it to wait, whatever for, and says whether it may. It must hold nothing meanwhile that others need. So it
    /// leaves the backlog, and has neither room in the log nor memory for its answer until its turn has come.
    fn park(&mut self) -> bool {
        self.reply.permit.iter_mut().for_each(WorkPermit::defer);
        let Some(charge) = &self.reply.charge else { return true };
        self.parked = self.parked.take().or_else(|| charge.count_as_waiting());
        self.parked.is_some()
    }

    /// Takes what a commit needs in order to be saved, and says whether there was room in the log.
    fn take_room(&mut self, history: &History) -> bool {
        self.reply.permit.iter_mut().for_each(WorkPermit::resume);
        self.reply.reservation = history.reserve(self.room, 0, false);
        self.reply.reservation.is_some()
    }
}

/// What the log needs of a commit and the sequencer does not.
pub struct Cargo {
    pub id: CommitId,
    pub staged: Option<Staged>,
    pub form: Form,
}

/// An answer that is decided, and not yet sent.
enum Due {
    Begin(Option<LockHints>),
    GrantedTurn(GrantedTurn),
    /// With whether there are other writers.
    Locked(bool),
    /// With the version in which its statement was found valid.
    PredicateLocked(Version),
    /// With the snapshot that it may move to, if that is newer.
    Acquired(Option<Snapshot>, rows::GrantedLocks),
    Missing(PageNo, Version, Request<Cargo>),
    Verdict(Result<Answer, Refusal>),
}

/// What a thread has decided under the lock, and has yet to act on.
struct Decided {
    began: Instant,
    due: Vec<(Waiter, Due)>,
    /// That of the commits that it has ordered.
    urgency: Urgency,
    throttle: Option<Arc<Throttle>>,
}

impl Decided {
    fn new() -> Self {
        Self { began: now(), due: Vec::new(), urgency: Urgency::Low, throttle: None }
    }

    /// Whether the thread may go on with this database.
    fn has_time(&self) -> bool {
        now() < self.began + SLICE && self.throttle.as_ref().is_none_or(|it| it.delay().is_none())
    }
}

/// The history, as far as it is in memory.
pub struct InMemory<'a>(pub &'a Owner);

impl Past for InMemory<'_> {
    fn page(&self, number: PageNo, version: Version) -> Option<Page> {
        Some(self.0.history.versions().cached(number, version)??.page)
    }

    fn changed(&self, from: Version, to: Version) -> Option<PageSet> {
        let Owner { history, older_changes, .. } = self.0;
        history.versions().changed_lately(from, to).or_else(|| {
            let (until, pages) = older_changes.after(from)?;
            Some(if until < to { pages | history.versions().changed_lately(until, to)? } else { pages })
        })
    }
}

impl Owner {
    /// Begins a transaction. Only a writer's has anything to do with the sequencer.
    pub(super) fn begin(
        self: &Arc<Self>,
        caller: Caller,
        at: At,
        seen: Option<Version>,
        writer_hints: Option<WriterHints>,
        lookups: Vec<Lookup>,
        reply: Reply,
    ) {
        match (at, writer_hints) {
            _ if seen > Some(self.history.head().version) => reply.refuse(behind()),
            (At::Latest, None) => {
                self.cache_progress.note(caller, seen);
                self.promptly(reply, async move |owner| owner.reader.begin(seen, None, lookups).await)
            }
            (At::Latest, Some(writer_hints)) => {
                let waiter = Waiter { lookups, ..Waiter::new(caller, reply, seen) };
                self.submit(Request::Begin(writer_hints), waiter);
            }
            _ => {
                let budget =
                    reply.charge.as_ref().expect("opening the past is always charged").budget().clone();
                self.later(reply, async move |owner| {
                    owner.reader.begin_at(caller, at, seen, lookups, &budget).await
                })
            }
        }
    }

    /// Has a writer wait its turn. What a page is decides whether it has to, so that is found out first.
    pub(super) fn advisory_lock(
        self: &Arc<Self>,
        caller: Caller,
        advisory_lock: AdvisoryLock,
        lookups: Vec<Lookup>,
        reply: Reply,
    ) {
        let (head, owner) = (self.history.head().version, self.clone());
        if advisory_lock.seen.max(Some(advisory_lock.snapshot)) > Some(head) {
            return reply.refuse(behind());
        }
        start_here(async move {
            let wanted = match advisory_lock.want {
                Want::Page { route, .. } => owner.history.versions().read(route.page, head).await,
                Want::Admission | Want::Protection => Ok(None),
            };
            let kind = match wanted {
                Ok(wanted) => wanted.map(|stored| Node::guess(PageNo(0), &stored.page).kind()),
                Err(error) => return reply.refuse(owner.failed(error)),
            };
            let (seen, is_leaf) = (advisory_lock.seen, matches!(kind, Some(Kind::Leaf(_))));
            owner.submit(
                Request::AdvisoryLock { advisory_lock, is_leaf },
                Waiter { lookups, ..Waiter::new(caller, reply, seen) },
            );
        });
    }

    /// Has a statement wait for its range locks and rowid allocations.
    pub(super) fn acquire(self: &Arc<Self>, caller: Caller, mut acquire: Box<Acquire>, reply: Reply) {
        let Acquire { snapshot, seen, ceiling, losses, .. } = *acquire;
        let position = Position { snapshot, reads: std::mem::take(&mut acquire.reads), ceiling, losses };
        self.settings.restrict(&mut acquire.needs.ids);
        let acquisition = Acquisition::new(&acquire.needs, position, self.history.epoch());
        let request = Request::Acquire(acquisition.after(&acquire.ranges, &acquire.changed).into());
        let waiter =
            Waiter { statement: Some(WaitingStatement::Later(acquire)), ..Waiter::new(caller, reply, seen) };
        self.submit_unless_behind(request, seen.map_or(snapshot, |seen| seen.max(snapshot)), waiter);
    }

    /// What writers are told about rows, unless they are to be validated by pages.
    pub(super) fn validation_mode(&self) -> Option<ValidationMode> {
        let DatabaseSettings { validation, ids } = self.settings();
        let is_by_columns = validation == Validation::Columns;
        (validation != Validation::Pages).then_some(ValidationMode {
            ids,
            is_forced: self.forces_rows,
            is_by_columns,
        })
    }

    /// Hands a request to the sequencer, unless its client has seen a version that this owner has not.
    pub(super) fn submit_unless_behind(
        self: &Arc<Self>,
        request: Request<Cargo>,
        known: Version,
        waiter: Waiter,
    ) {
        if known > self.history.head().version {
            waiter.reply.refuse(behind())
        } else {
            self.submit(request, waiter)
        }
    }

    /// Hands a request to the sequencer, on this thread or on the one that is at it already.
    pub(super) fn submit(self: &Arc<Self>, request: Request<Cargo>, waiter: Waiter) {
        let snapshot = request.running_snapshot().filter(|it| self.unknown_since(*it).is_some());
        let Some(snapshot) = snapshot else {
            self.submissions.push((request, waiter));
            return self.lead();
        };
        let (owner, caller) = (self.clone(), waiter.caller);
        self.deferred.push((request, waiter));
        tokio::spawn(async move {
            owner.load_older_changes(snapshot).await;
            let state = owner.state.lock();
            let ready = owner.deferred.remove(|(request, waiter)| {
                waiter.caller == caller && request.running_snapshot() == Some(snapshot)
            });
            ready.into_iter().for_each(|submission| owner.submissions.push(submission));
            drop(state);
            owner.lead();
        });
    }

    /// Turns away the request of a transaction that has ended, if it is still waiting for the layers.
    pub(super) fn withdraw_deferred(&self, caller: Caller) {
        if self.deferred.is_empty() {
            return;
        }
        let state = self.state.lock();
        let withdrawn = self.deferred.remove(|(_, waiter)| waiter.caller == caller);
        drop(state);
        withdrawn.into_iter().for_each(|(_, waiter)| waiter.reply.answer(Answer::Lost(AbortReason::NoTurn)));
    }

    /// Judges and answers what has been submitted, unless another thread will.
    fn lead(self: &Arc<Self>) {
        let (mut decided, mut judged) = (Decided::new(), 0);
        let may_go_on =
            |judged, decided: &Decided| judged == 0 || judged < MOST_FOR_A_LEADER && decided.has_time();
        while let Some(leader) = self.submissions.lead() {
            if !may_go_on(judged, &decided) {
                drop(leader);
                tokio::spawn(self.clone().lead_later(decided.throttle.clone()));
                break;
            }
            let mut state = self.state.lock();
            while may_go_on(judged, &decided)
                && let Some(submission) = self.submissions.pop()
            {
                self.judge(&mut state, submission, &mut decided);
                judged += 1;
            }
            // Waking the log writer takes as long as judging a request, so it must not keep the next leader out.
            drop(leader);
            self.unlock(state, &mut decided);
        }
        self.deliver_all(decided);
    }

    /// Sees to it that no submission stays behind, as one would if its leader panicked.
    pub(super) fn sweep_submissions(self: &Arc<Self>) {
        if !self.submissions.is_empty() {
            tokio::spawn(self.clone().lead_later(None));
        }
    }

    /// Goes on with the submissions that one leader has left.
    async fn lead_later(self: Arc<Self>, throttle: Option<Arc<Throttle>>) {
        if let Some(throttle) = throttle {
            throttle.wait().await;
        }
        self.lead();
    }

    /// The state, for a message that must not overtake the request that its caller has sent before it.
    ///
    /// A caller has one request at a time. If it has sent more, all but the last are abandoned.
    pub(super) fn state_after_request_of(self: &Arc<Self>, caller: Caller) -> MutexGuard<'_, State> {
        let mut state = self.state.lock();
        let Some(submission) = self.submissions.remove(|(_, waiter)| waiter.caller == caller).pop() else {
            return state;
        };
        let mut decided = Decided::new();
        self.judge(&mut state, submission, &mut decided);
        self.unlock(state, &mut decided);
        self.deliver_all(decided);
        self.state.lock()
    }

    /// The time counts for the request's own tenant, whoever's thread this is.
    fn judge(&self, state: &mut State, (request, waiter): (Request<Cargo>, Waiter), decided: &mut Decided) {
        let (throttle, writer) = (waiter.reply.throttle.clone(), waiter.caller.into());
        measure(throttle.as_deref(), || self.accept(state, request, waiter));
        self.decide(state, decided);
        if !state.sequencer.let_wait_if(writer, Waiter::park, now()) {
            self.decide(state, decided);
        }
    }

    /// Gives the sequencer a request, unless this owner can't take it.
    fn accept(&self, state: &mut State, request: Request<Cargo>, waiter: Waiter) {
        if state.phase != Phase::Serving {
            return waiter.reply.refuse(Refusal::NotOwner);
        }
        if state.is_closing
            && matches!(request, Request::Begin(_) | Request::Lock(_) | Request::PredicateLock(_))
        {
            return waiter.reply.refuse(moving());
        }
        // A tentative writer only reads, so far.
        if state.lock_recovery.is_in_grace(now())
            && !matches!(request, Request::Begin(WriterHints { tentative: true, .. }))
        {
            return waiter.reply.refuse(in_grace());
        }
        if matches!(&request, Request::Commit(_, cargo) if state.barred.contains(&cargo.id)) {
            return waiter.reply.answer(Answer::NotSaved(self.history.epoch()));
        }
        // The settings may have changed while its pages were being read.
        if let Request::Commit(proposal, _) = &request
            && let Some(root) = self.first_lapsed(&proposal.rows)
            && !state.sequencer.has_reservation(waiter.caller.into())
        {
            return waiter.reply.answer(Answer::Lost(AbortReason::ModeLapsed(root)));
        }
        state.kept.note_writer(waiter.reply.charge.as_ref());
        if state.kept.is_overdrawn()
            && !matches!(request, Request::Commit(..))
            && !state.sequencer.has_reservation(waiter.caller.into())
        {
            return waiter.reply.refuse(Refusal::NoRoom);
        }
        if !state.sequencer.has_room_for(waiter.caller.into()) {
            return waiter.reply.refuse(Refusal::Later("the database has too many writers at once".into()));
        }
        self.follow_history(state);
        self.cache_progress.note(waiter.caller, waiter.seen);
        state.throttle.clone_from(&waiter.reply.throttle);
        state.sequencer.submit(waiter.caller.into(), request, waiter, &InMemory(self), now());
    }

    /// Tells the sequencer how far the history has come. Commits are appended to it without the lock, so a
    /// client may already have seen more than the sequencer has.
    pub(super) fn follow_history(&self, state: &mut State) {
        let head = snapshot_of(&self.history.head());
        if head.version > state.saved.version {
            state.saved = head;
            state.sequencer.saved(head.version, now());
        }
    }

    /// Acts on all that the sequencer has decided. Every change to the sequencer is followed by this.
    pub(super) fn proceed(self: &Arc<Self>, mut state: MutexGuard<'_, State>) {
        let mut decided = Decided::new();
        self.decide(&mut state, &mut decided);
        self.unlock(state, &mut decided);
        self.deliver_all(decided);
    }

    /// Takes the sequencer's answers.
    fn decide(&self, state: &mut State, decided: &mut Decided) {
        let now = now();
        decided.throttle.clone_from(&state.throttle);
        while let Some((mut waiter, decision)) = measure(decided.throttle.as_deref(), || {
            let (past, has_time) = (InMemory(self), || decided.has_time());
            state.sequencer.poll_while(&past, now, has_time, |it| it.take_room(&self.history))
        }) {
            if matches!(decision, Decision::Locked | Decision::PredicateLocked) {
                state.holder_throttles.note(waiter.caller, waiter.reply.throttle.clone());
            }
            let answer = match decision {
                Decision::Save { effects, is_awaited, cargo } => {
                    if is_awaited {
                        decided.urgency = Urgency::High;
                    } else if state.unsaved.is_back_to_back(waiter.caller.peer, now) {
                        decided.urgency = decided.urgency.max(Urgency::Usual);
                    }
                    self.enqueue(state, effects, cargo, waiter);
                    continue;
                }
                Decision::Begin(given) => match &mut waiter.statement {
                    Some(WaitingStatement::First { needs, writer_hints, lock_hints, validation_mode }) => {
                        // One who is alone can't use the validation mode, but learns from it how to begin next time.
                        let has_other_writers =
                            given.is_some() || writer_hints.alone && state.sequencer.is_contended(now);
                        (*lock_hints, *validation_mode) =
                            (given, self.validation_mode().filter(|_| has_other_writers));
                        if lock_hints.is_none()
                            || validation_mode.is_none()
                            || state.lock_recovery.is_in_grace(now)
                        {
                            **needs = Needs::default();
                        }
                        self.settings.restrict(&mut needs.ids);
                        if needs.ids.is_empty() && needs.keys.iter().all(|need| need.lock.is_none()) {
                            Due::Acquired(None, rows::GrantedLocks::default())
                        } else {
                            // It has read nothing yet, so it can wait for as long as it takes, and then start afresh.
                            let (snapshot, losses) = (state.saved.version, writer_hints.losses);
                            let position = Position { snapshot, reads: PageSet::new(), ceiling: 0, losses };
                            let request = Request::Acquire(
                                Acquisition::new(needs, position, self.history.epoch()).into(),
                            );
                            state.sequencer.submit(
                                waiter.caller.into(),
                                request,
                                waiter,
                                &InMemory(self),
                                now,
                            );
                            continue;
                        }
                    }
                    _ => Due::Begin(given),
                },
                Decision::Acquired { newest, grant } => {
                    Due::Acquired(Some(state.saved).filter(|saved| saved.version == newest), grant)
                }
                Decision::Locked | Decision::PredicateLocked
                    if let Some(Err(denial)) = waiter.reply.grant.as_deref().map(allow_reservation) =>
                {
                    state.sequencer.end(waiter.caller.into(), None, now);
                    Due::Verdict(Err(denial))
                }
                // Its margin is added to the file's length, free pages and all.
                Decision::PredicateLocked
                    if state.sequencer.validator().shape().file_size() > waiter.limits.database_size =>
                {
                    state.sequencer.end(waiter.caller.into(), None, now);
                    Due::Verdict(Ok(Answer::Lost(AbortReason::NoTurn)))
                }
                Decision::PredicateLocked => {
                    decided.urgency = decided.urgency.max(Urgency::Usual);
                    Due::PredicateLocked(state.sequencer.validator().head())
                }
                Decision::PassedOver => {
                    Due::Verdict(Err(Refusal::Later("this process was silent when its turn came".into())))
                }
                Decision::Locked => Due::Locked(state.sequencer.is_contended(now)),
                Decision::Suspended => Due::Verdict(Err(moving())),
                Decision::BehindConverter => {
                    Due::Verdict(Err(Refusal::Later("another writer has converted its lock".into())))
                }
                Decision::CannotWait => Due::Verdict(Err(Refusal::NoRoom)),
                Decision::NoRoom => Due::Verdict(Err(log_is_full())),
                Decision::Missing(page, request) => Due::Missing(page, state.saved.version, request),
                Decision::Proceed { want, from, to } => {
                    let to = (to > from).then_some(state.saved);
                    let piggybacked_pages = match want {
                        Want::Page { route, .. } if to.is_some() => {
                            state.sequencer.piggybacked_pages(route.page)
                        }
                        _ => Vec::new(),
                    };
                    Due::GrantedTurn(GrantedTurn {
                        want,
                        from,
                        to,
                        piggybacked_pages,
                        escalated_locks: state.sequencer.escalated_locks(),
                    })
                }
                Decision::Lost(loss) => Due::Verdict(Ok(Answer::Lost(loss))),
                Decision::TooLarge(limit) => Due::Verdict(Err(too_large(limit))),
                Decision::Malformed(why) => {
                    Due::Verdict(Err(Refusal::Invalid(format!("the commit is malformed: {why}"))))
                }
            };
            let seen = self.cache_progress.since(waiter.caller, waiter.seen);
            decided.due.push((Waiter { seen, ..waiter }, answer));
        }
        // The simulation comes here at each of its steps.
        if cfg!(test) && !state.sequencer.is_behind() {
            state.sequencer.check_invariants();
        }
    }

    /// Lets go of the lock, and wakes the tasks and the log writer if they have been left work.
    fn unlock(self: &Arc<Self>, mut state: MutexGuard<'_, State>, decided: &mut Decided) {
        let mut urgency = std::mem::take(&mut decided.urgency);
        if state.sequencer.is_behind() && !std::mem::replace(&mut state.is_catching_up, true) {
            tokio::spawn(self.clone().catch_up(state.throttle.clone()));
        }
        if state.sequencer.has_waiters() {
            urgency = urgency.max(Urgency::Usual);
            if !std::mem::replace(&mut state.is_ticking, true) {
                self.cache_progress.start();
                tokio::spawn(self.clone().keep_time());
            }
        }
        let (needs_submitting, needs_hurrying) =
            (state.unsaved.needs_submitting(), state.unsaved.needs_hurrying(urgency));
        drop(state);
        if needs_submitting {
            self.log.submit(self);
        }
        if needs_hurrying {
            self.log.hurry(urgency);
        }
    }

    /// One answer can make the next due: a writer that turns out to have lost passes its locks on. That next one is left to
    /// a task, or the stack would grow with the length of the line.
    fn deliver_all(self: &Arc<Self>, mut decided: Decided) {
        let (mut due, delivery) = (std::mem::take(&mut decided.due).into_iter(), Delivery::start());
        while delivery.is_some() && (due.len() == 1 || decided.has_time()) {
            let Some((waiter, answer)) = due.next() else { return };
            self.deliver(waiter, answer);
        }
        if due.len() > 0 {
            tokio::spawn(self.clone().deliver_in_turns(due));
        }
    }

    /// An answer can take long to put together, and one release can make thousands due.
    async fn deliver_in_turns(self: Arc<Self>, due: impl Iterator<Item = (Waiter, Due)>) {
        for (waiter, answer) in due {
            give_way(waiter.reply.throttle.as_deref()).await;
            self.deliver(waiter, answer);
        }
    }

    fn deliver(self: &Arc<Self>, mut waiter: Waiter, answer: Due) {
        let Waiter { caller, seen, .. } = waiter;
        // All that have such an answer are safe to repeat.
        if !matches!(answer, Due::Verdict(_) | Due::Missing(..)) && !waiter.reply.charge_for_answer() {
            return waiter.reply.refuse(Refusal::NoRoom);
        }
        match answer {
            Due::Begin(lock_hints) => self.promptly(waiter.reply, async move |owner| {
                owner.reader.begin(seen, lock_hints, waiter.lookups).await
            }),
            Due::GrantedTurn(grant) => self.promptly(waiter.reply, async move |owner| {
                let take_leaves = |leaves: &[_], version| {
                    owner.state.lock().sequencer.take_if_free(caller.into(), leaves, version)
                };
                owner.reader.grant(grant, seen, waiter.lookups, take_leaves).await
            }),
            Due::Acquired(newest, grant) => {
                self.promptly(waiter.reply, async move |owner| match waiter.statement {
                    Some(WaitingStatement::First { needs, lock_hints, validation_mode, .. }) => {
                        owner
                            .reader
                            .begun_writing(seen, lock_hints, validation_mode, waiter.lookups, &needs, grant)
                            .await
                    }
                    Some(WaitingStatement::Later(acquire)) => {
                        let acquired = owner.reader.acquired(&acquire, seen, newest, grant).await;
                        Ok(acquired.unwrap_or_else(|reason| {
                            let mut state = owner.state.lock();
                            state.sequencer.lose(caller.into(), reason, now());
                            owner.proceed(state);
                            Answer::Lost(reason)
                        }))
                    }
                    None => unreachable!("only a statement acquires"),
                })
            }
            Due::Missing(page, version, request) => {
                drop(tokio::spawn(self.clone().load_and_submit(page, version, request, waiter)))
            }
            Due::Locked(has_other_writers) => {
                let validation_mode = self.validation_mode().filter(|_| has_other_writers);
                self.promptly(waiter.reply, async move |owner| {
                    owner.locked(caller, waiter.limits, seen, validation_mode, waiter.is_reclaimable).await
                })
            }
            Due::PredicateLocked(version) => {
                self.promptly(waiter.reply, async move |owner| owner.predicate_locked(caller, version).await)
            }
            Due::Verdict(verdict) => waiter.reply.send(verdict),
        }
    }

    /// The sequencer does no I/O, so a page that it lacks is brought into memory before it is asked again.
    async fn load_and_submit(
        self: Arc<Self>,
        page: PageNo,
        version: Version,
        request: Request<Cargo>,
        waiter: Waiter,
    ) {
        match self.history.versions().read(page, version).await {
            Ok(_) if waiter.loads < MOST_LOADS => {
                let _turn = self.resubmitting.lock().await;
                self.submit(request, Waiter { loads: waiter.loads + 1, ..waiter });
                tokio::task::yield_now().await;
            }
            Ok(_) => waiter.reply.answer(Answer::Lost(AbortReason::Unchecked(page))),
            Err(error) => waiter.reply.refuse(self.failed(error)),
        }
    }

    /// Goes on with the requests that a slice of time was too short for.
    async fn catch_up(self: Arc<Self>, throttle: Option<Arc<Throttle>>) {
        give_way(throttle.as_deref()).await;
        let mut state = self.state.lock();
        state.is_catching_up = false;
        self.proceed(state);
    }

    /// Lets leases run out, until nobody is waiting.
    async fn keep_time(self: Arc<Self>) {
        loop {
            tokio::time::sleep(TICK).await;
            let mut state = self.state.lock();
            if state.phase != Phase::Serving || !state.sequencer.has_waiters() {
                state.is_ticking = false;
                return self.cache_progress.stop();
            }
            state.sequencer.tick(now());
            self.proceed(state);
        }
    }
}

impl From<Caller> for WriterId {
    fn from(caller: Caller) -> Self {
        Self { link: caller.peer.0, handle: caller.handle.0 }
    }
}

pub fn log_is_full() -> Refusal {
    Refusal::Later("the log has no room until the pack store takes some of it".into())
}

pub fn moving() -> Refusal {
    Refusal::Later("the database is moving to another server".into())
}

/// The runtime's clock, which a simulation can replace.
pub fn now() -> Instant {
    tokio::time::Instant::now().into_std()
}
