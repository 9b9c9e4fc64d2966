//! Handing requests to the sequencer, and keeping it going.
//!
//! Its `decisions` are taken under the owner's lock. Their `delivery` comes after that is released.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use pagefold_format::btree::{Kind, Node};
use pagefold_format::{Page, PageNo, PageSet, Version};
use pagefold_protocol::rows::{Acquire, ValidationMode};
use pagefold_protocol::transaction::{AbortReason, AdvisoryLock, Answer, Lookup, Want, WriterHints};
use pagefold_protocol::{At, DatabaseSettings, Refusal, Validation};
use pagefold_sequencer::{Acquisition, Past, Position, Request, WriterId};

use super::containment::StateGuard;
use super::decisions::Decided;
use super::delivery::deliver_all;
use super::lock_recovery::in_grace;
use super::waiter::{Cargo, Waiter, WaitingStatement};
use super::{Owner, Phase, State, start_here};
use crate::caller::Caller;
use crate::log::Urgency;
use crate::reader::{behind, snapshot_of};
use crate::reply::Reply;
use crate::stages::Stage;
use crate::throttle::{Throttle, give_way, measure};

/// How often leases on turns are looked at, while anyone is waiting.
const TICK: Duration = Duration::from_millis(10);

/// Once a leader has judged this many requests, it answers them and leaves the next to another thread.
const MOST_FOR_A_LEADER: usize = 8;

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

    /// Whether new writers are to wait in the admission queue.
    pub fn is_full(&self) -> bool {
        self.is_full.load(Relaxed)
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
    pub(super) fn submit(self: &Arc<Self>, request: Request<Cargo>, mut waiter: Waiter) {
        waiter.reply.timer.enter(Stage::Queue);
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
        deliver_all(self, decided);
    }

    /// Sees to it that no submission stays behind, as one would if its leader panicked.
    pub(super) fn sweep_submissions(self: &Arc<Self>) {
        if !self.submissions.is_empty() {
            tokio::spawn(self.clone().lead_later(None));
        }
    }

    /// Goes on with the submissions that one leader has left. They wait for its `throttle` only if all have to wait anyway.
    async fn lead_later(self: Arc<Self>, throttle: Option<Arc<Throttle>>) {
        let is_due =
            |(_, waiter): &(_, Waiter)| waiter.reply.throttle.as_ref().is_none_or(|it| it.delay().is_none());
        if let Some(throttle) = throttle.filter(|_| !self.submissions.has(is_due)) {
            throttle.wait().await;
        }
        self.lead();
    }

    /// The state, for a message that must not overtake the request that its caller has sent before it.
    ///
    /// A caller has one request at a time. If it has sent more, all but the last are abandoned.
    pub(super) fn state_after_request_of(self: &Arc<Self>, caller: Caller) -> StateGuard<'_> {
        let mut state = self.state.lock();
        let Some(submission) = self.submissions.remove(|(_, waiter)| waiter.caller == caller).pop() else {
            return state;
        };
        let mut decided = Decided::new();
        self.judge(&mut state, submission, &mut decided);
        self.unlock(state, &mut decided);
        deliver_all(self, decided);
        self.state.lock()
    }

    /// The time counts for the request's own tenant, whoever's thread this is.
    fn judge(
        &self,
        state: &mut State,
        (request, mut waiter): (Request<Cargo>, Waiter),
        decided: &mut Decided,
    ) {
        waiter.reply.timer.enter(Stage::Order);
        let (throttle, writer) = (waiter.reply.throttle.clone(), waiter.caller.into());
        measure(throttle.as_deref(), || self.accept(state, request, waiter));
        decided.take_from(self, state);
        if !state.sequencer.let_wait_if(writer, Waiter::park, now()) {
            decided.take_from(self, state);
        }
    }

    /// Gives the sequencer a request, unless this owner can't take it.
    fn accept(&self, state: &mut State, request: Request<Cargo>, waiter: Waiter) {
        if state.phase != Phase::Serving {
            return waiter.reply.refuse(Refusal::NotOwner);
        }
        if state.is_closing
            && matches!(
                request,
                Request::Begin(_) | Request::Lock(_) | Request::LockFor(_) | Request::PredicateLock(_)
            )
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
        // The history moves on with each commit of a batch, and the log writer tells the sequencer of them all at once.
        let snapshot = match &request {
            Request::Commit(proposal, _) => Some(proposal.footprint.snapshot),
            other => other.running_snapshot(),
        };
        if snapshot.max(waiter.seen) > Some(state.saved.version) {
            self.follow_history(state);
        }
        self.cache_progress.note(waiter.caller, waiter.seen);
        state.throttle.clone_from(&waiter.reply.throttle);
        if matches!(request, Request::Begin(WriterHints { tentative: true, .. }))
            && waiter.statement.is_some()
        {
            state.sequencer.note_prospect(waiter.caller.into(), now());
        }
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
    pub(super) fn proceed(self: &Arc<Self>, mut state: StateGuard<'_>) {
        let mut decided = Decided::new();
        decided.take_from(self, &mut state);
        self.unlock(state, &mut decided);
        deliver_all(self, decided);
    }

    /// Lets go of the lock, and wakes the tasks and the log writer if they have been left work.
    fn unlock(self: &Arc<Self>, mut state: StateGuard<'_>, decided: &mut Decided) {
        let mut urgency = std::mem::take(&mut decided.urgency);
        if state.sequencer.is_behind() && !std::mem::replace(&mut state.is_catching_up, true) {
            tokio::spawn(self.clone().catch_up(state.throttle.clone()));
        }
        let is_full = state.sequencer.is_full();
        if is_full != self.is_full() {
            self.is_full.store(is_full, Relaxed);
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
                self.is_full.store(false, Relaxed);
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
