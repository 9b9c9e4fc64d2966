//! Handing requests to the serial part, and acting on what it decides once its lock has been released.

use std::sync::Arc;
use std::time::{Duration, Instant};

use pagefold_format::btree::{Kind, Node};
use pagefold_format::{Page, PageNo, PageSet, Version};
use pagefold_protocol::Refusal;
use pagefold_protocol::rows::{Acquire, ValidationMode};
use pagefold_protocol::transaction::{AdvisoryLock, Lookup, Want};
use pagefold_sequencer::{Acquisition, Past, Position, Request, WriterId};

use super::delivery::{deliver_all, post_all};
use super::serial::questions::Tick;
use super::serial::{Decided, Input, Occasion, Question, Wakes};
use super::waiter::{Cargo, Waiter, WaitingStatement};
use super::{Owner, sequencer_thread, start_here};
use crate::access::caller::Caller;
use crate::access::throttle::{Throttle, give_way};
use crate::metrics::stages::Stage;
use crate::reader::behind;
use crate::request::reply::Reply;

/// How often leases on turns are looked at, while anyone is waiting.
const TICK: Duration = Duration::from_millis(10);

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
        self.settings.validation_mode(self.forces_rows)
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
            self.serial.submit((request, waiter));
            return self.lead();
        };
        let (owner, caller) = (self.clone(), waiter.caller);
        self.serial.defer((request, waiter));
        tokio::spawn(async move {
            owner.load_older_changes(snapshot).await;
            owner.tell(Input::Resume(caller, snapshot));
            owner.lead();
        });
    }

    /// Gives the serial part an input, and acts on what it decides.
    pub(super) fn tell(&self, input: Input) {
        self.ask(input);
    }

    /// The same for an input that has an answer.
    pub(super) fn ask<Q: Question>(&self, question: Q) -> Q::Answer {
        let (answer, mut decided) = self.serial.apply(self, question);
        if !decided.is_empty() {
            let owner = self.this.upgrade().expect("an owner is used only through its `Arc`");
            owner.wake(&mut decided);
            match self.sequencer_thread.is_running() {
                true => post_all(&owner, decided.due),
                false => deliver_all(&owner, decided),
            }
        }
        answer
    }

    /// Judges and answers what has been submitted, unless another thread will.
    fn lead(self: &Arc<Self>) {
        if self.sequencer_thread.call() {
            return;
        }
        let mut decided = Decided::new(now());
        while let Some(leader) = self.serial.lead() {
            if !decided.may_judge() {
                drop(leader);
                tokio::spawn(self.clone().lead_later(decided.throttle.clone()));
                break;
            }
            self.serial.judge(self, leader, &mut decided);
            // Waking the log writer takes as long as judging a request, so it must not keep the next leader out.
            self.wake(&mut decided);
        }
        deliver_all(self, decided);
    }

    /// Sees to it that no submission stays behind, as one would if its leader panicked.
    pub(super) fn sweep_submissions(self: &Arc<Self>) {
        if self.serial.has_in_line(|_| true) {
            tokio::spawn(self.clone().lead_later(None));
        }
    }

    /// Goes on with the submissions that one leader has left. They wait for its `throttle` only if all have to wait anyway.
    async fn lead_later(self: Arc<Self>, throttle: Option<Arc<Throttle>>) {
        let is_due = |waiter: &Waiter| waiter.reply.throttle.as_ref().is_none_or(|it| it.delay().is_none());
        if let Some(throttle) = throttle.filter(|_| !self.serial.has_in_line(is_due)) {
            throttle.wait().await;
        }
        self.lead();
    }

    /// Wakes the tasks and the log writer that have been left work.
    pub(super) fn wake(self: &Arc<Self>, decided: &mut Decided) {
        let Wakes { log, hurry, catch_up, keep_time, store_lapses, remove_generation, lend_thread } =
            std::mem::take(&mut decided.wakes);
        if log {
            self.log.submit(self);
        }
        if let Some(urgency) = hurry {
            self.log.hurry(urgency);
        }
        if lend_thread {
            sequencer_thread::lend(self);
        }
        if catch_up {
            tokio::spawn(self.clone().catch_up(decided.throttle.clone()));
        }
        if keep_time {
            tokio::spawn(self.clone().keep_time());
        }
        if store_lapses {
            let owner = self.clone();
            tokio::spawn(async move {
                owner.store_lapses().await;
                owner.tell(Input::ResumeLog);
            });
        }
        if remove_generation {
            let owner = self.clone();
            tokio::spawn(async move { owner.remove_lock_generation(Occasion::Idle).await });
        }
    }

    /// Goes on with the requests that a slice of time was too short for.
    async fn catch_up(self: Arc<Self>, throttle: Option<Arc<Throttle>>) {
        give_way(throttle.as_deref()).await;
        self.tell(Input::CatchUp);
    }

    /// Lets leases run out, until nobody is waiting.
    async fn keep_time(self: Arc<Self>) {
        loop {
            tokio::time::sleep(TICK).await;
            if !self.ask(Tick) {
                return;
            }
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
