//! What the sequencer's decisions mean for their requests.

use std::sync::Arc;
use std::time::{Duration, Instant};

use pagefold_format::{PageSet, Version};
use pagefold_protocol::Refusal;
use pagefold_protocol::rows::{GrantedLocks, Needs};
use pagefold_protocol::transaction::{AbortReason, Answer, LockHints, Want};
use pagefold_sequencer::{Acquisition, Answer as Decision, Position, Request};

use super::{HoldName, Holder, State, Visit};
use crate::access::authorization::allow_reservation;
use crate::access::limits::too_large;
use crate::access::throttle::{Throttle, measure};
use crate::commit_store::log::Urgency;
use crate::metrics::counters::DATABASE_LOCKS;
use crate::metrics::stages::Stage;
use crate::owner::Owner;
use crate::owner::delivery::Due;
use crate::owner::turns::{InMemory, log_is_full, moving, now};
use crate::owner::waiter::{Cargo, Waiter, WaitingStatement};
use crate::reader::GrantedTurn;

/// After this long at judging requests, a thread lets go of the lock and turns to other work.
const SLICE: Duration = Duration::from_millis(10);

/// Once a leader has judged this many requests, it answers them and leaves the next to another thread.
const MOST_FOR_A_LEADER: usize = 8;

/// What a thread has decided under the lock, and has yet to act on.
#[must_use]
pub struct Decided {
    began: Instant,
    pub(super) judged: usize,
    pub due: Vec<(Waiter, Due)>,
    pub wakes: Wakes,
    /// That of the commits that it has ordered, until that is in `wakes`.
    urgency: Urgency,
    pub throttle: Option<Arc<Throttle>>,
}

/// Who has been left work. Each is named once, and not again until it has come for that work.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Wakes {
    /// The log writer has commits to take.
    pub log: bool,
    /// They have become this urgent.
    pub hurry: Option<Urgency>,
    /// [`Input::CatchUp`](super::Input::CatchUp) is due after a break.
    pub catch_up: bool,
    /// Writers wait, so [`Tick`](super::questions::Tick) is due every few milliseconds.
    pub keep_time: bool,
    /// The record of lapses is to be stored, and then [`Input::ResumeLog`](super::Input::ResumeLog) is due.
    pub store_lapses: bool,
    /// No reservation has been out for a while.
    pub remove_generation: bool,
    /// The serial part is so busy that it should have a thread of its own.
    pub lend_thread: bool,
}

impl Decided {
    pub fn new(began: Instant) -> Self {
        Self {
            began,
            judged: 0,
            due: Vec::new(),
            wakes: Wakes::default(),
            urgency: Urgency::Low,
            throttle: None,
        }
    }

    /// Some of another's answers, for the thread that is to send them.
    pub fn of(due: Vec<(Waiter, Due)>, began: Instant) -> Self {
        let throttle = due.last().and_then(|(waiter, _)| waiter.reply.throttle.clone());
        Self { due, throttle, ..Self::new(began) }
    }

    /// Whether there is nothing to act on.
    pub fn is_empty(&self) -> bool {
        self.due.is_empty() && self.wakes == Wakes::default()
    }

    /// Whether the thread may go on with this database.
    pub fn has_time(&self) -> bool {
        now() < self.began + SLICE && self.throttle.as_ref().is_none_or(|it| it.delay().is_none())
    }

    /// Whether it may take another request from the line.
    pub fn may_judge(&self) -> bool {
        self.judged == 0 || self.judged < MOST_FOR_A_LEADER && self.has_time()
    }

    /// Takes the sequencer's decisions, for as long as there is time.
    pub(super) fn take_from(&mut self, owner: &Owner, state: &mut State) {
        let now = now();
        self.throttle.clone_from(&state.throttle);
        while let Some((waiter, decision)) = measure(self.throttle.as_deref(), || {
            let (past, has_time) = (InMemory(owner), || self.has_time());
            state.sequencer.poll_while(&past, now, has_time, |it| {
                !it.reply.expiry.has_passed() && it.take_room(&owner.history)
            })
        }) {
            let mut decider = Decider { owner, state, urgency: &mut self.urgency, now };
            if let Some((mut waiter, due)) = decider.act_on(decision, waiter) {
                match due {
                    Due::Verdict(_) => {}
                    Due::Missing(..) => waiter.reply.timer.enter(Stage::Prepare),
                    _ => waiter.reply.timer.enter(Stage::Pages),
                }
                let seen = owner.served.cache_progress.since(waiter.caller, waiter.seen);
                self.due.push((Waiter { seen, ..waiter }, due));
            }
        }
        for lock in state.sequencer.take_database_locks() {
            DATABASE_LOCKS[usize::from(lock.is_exclusive)].observe(lock.held.as_secs_f64());
        }
        // The simulation comes here at each of its steps.
        if cfg!(test) && !state.sequencer.is_behind() {
            state.sequencer.check_invariants();
        }
    }
}

impl Visit<'_> {
    /// Takes all that the sequencer has decided. Every change that can end a wait is followed by this.
    pub(super) fn proceed(&mut self) {
        self.decided.take_from(self.owner, self.state);
        self.note_wakes();
    }

    /// Notes which tasks have been left work, and whether the log writer has.
    pub(super) fn note_wakes(&mut self) {
        let (state, Decided { wakes, urgency, throttle, .. }) = (&mut *self.state, &mut *self.decided);
        let mut urgency = std::mem::take(urgency);
        if state.sequencer.is_behind() && !std::mem::replace(&mut state.is_catching_up, true) {
            wakes.catch_up = true;
            throttle.clone_from(&state.throttle);
        }
        if state.sequencer.has_waiters() {
            urgency = urgency.max(Urgency::Usual);
            if !std::mem::replace(&mut state.is_ticking, true) {
                self.owner.served.cache_progress.start();
                wakes.keep_time = true;
            }
        }
        wakes.log |= state.unsaved.needs_submitting();
        if state.unsaved.needs_hurrying(urgency) {
            wakes.hurry = Some(urgency);
        }
    }
}

/// What it takes to act on one decision.
struct Decider<'a> {
    owner: &'a Owner,
    state: &'a mut State,
    urgency: &'a mut Urgency,
    now: Instant,
}

impl Decider<'_> {
    /// The answer that is now due, unless the request goes on to the log or back to the sequencer.
    fn act_on(&mut self, decision: Decision<Cargo>, waiter: Waiter) -> Option<(Waiter, Due)> {
        let (saved, refuse) = (self.state.saved, |refusal| Due::Verdict(Err(refusal)));
        let due = match decision {
            Decision::Save { effects, is_awaited, cargo } => {
                if is_awaited {
                    self.hurry(Urgency::High);
                } else if self.state.unsaved.is_back_to_back(waiter.caller.peer, self.now) {
                    self.hurry(Urgency::Usual);
                }
                self.owner.first_expiry.add(waiter.reply.expiry);
                self.state.enqueue(self.owner, effects, cargo, waiter);
                return None;
            }
            Decision::Begin(lock_hints) => return self.begin(lock_hints, waiter),
            Decision::Acquired { newest, grant } => {
                Due::Acquired(Some(saved).filter(|saved| saved.version == newest), grant)
            }
            Decision::Proceed { want, from, to } => Due::GrantedTurn(self.turn(want, from, to)),
            Decision::Locked => self.lock(&waiter),
            Decision::PredicateLocked => self.predicate_lock(&waiter),
            Decision::Missing(page, request) => Due::Missing(page, saved.version, request),
            Decision::Lost(loss) => Due::Verdict(Ok(Answer::Lost(loss))),
            Decision::PassedOver => {
                refuse(Refusal::Later("this process was silent when its turn came".into()))
            }
            Decision::Suspended => {
                self.state.suspended_requests += 1;
                refuse(moving())
            }
            Decision::BehindConverter => {
                refuse(Refusal::Later("another writer has converted its lock".into()))
            }
            Decision::CannotWait => refuse(Refusal::NoRoom),
            Decision::NoRoom if waiter.reply.expiry.has_passed() => Due::Verdict(Ok(Answer::Expired)),
            Decision::NoRoom => refuse(log_is_full()),
            Decision::TooLarge(limit) => refuse(too_large(limit)),
            Decision::Malformed(why) => refuse(Refusal::Invalid(format!("the commit is malformed: {why}"))),
        };
        Some((waiter, due))
    }

    fn hurry(&mut self, urgency: Urgency) {
        *self.urgency = urgency.max(*self.urgency);
    }

    /// For a writer that has passed the entry queue. If its first statement needs locks or ids, it now waits for those.
    fn begin(&mut self, given: Option<LockHints>, mut waiter: Waiter) -> Option<(Waiter, Due)> {
        let (owner, state, now) = (self.owner, &mut *self.state, self.now);
        let Some(WaitingStatement::First { needs, writer_hints, lock_hints, validation_mode }) =
            &mut waiter.statement
        else {
            return Some((waiter, Due::Begin(given)));
        };
        // One who is alone can't use the validation mode, but learns from it how to begin next time.
        let has_other_writers = given.is_some() || writer_hints.alone && state.sequencer.is_contended(now);
        (*lock_hints, *validation_mode) = (given, owner.validation_mode().filter(|_| has_other_writers));
        if lock_hints.is_none() || validation_mode.is_none() || state.lock_recovery.is_in_grace(now) {
            **needs = Needs::default();
        }
        owner.settings.restrict(&mut needs.ids);
        if needs.ids.is_empty() && needs.keys.iter().all(|need| need.lock.is_none()) {
            return Some((waiter, Due::Acquired(None, GrantedLocks::default())));
        }
        // It has read nothing yet, so it can wait for as long as it takes, and then start afresh.
        let (snapshot, losses) = (state.saved.version, writer_hints.losses);
        let position = Position { snapshot, reads: PageSet::new(), ceiling: 0, losses };
        let request = Request::Acquire(Acquisition::new(needs, position, owner.history.epoch()).into());
        state.sequencer.submit(waiter.caller.into(), request, waiter, &InMemory(owner), now);
        None
    }

    /// For a writer that is validated by pages, whose snapshot may have moved.
    fn turn(&self, want: Want, from: Version, to: Version) -> GrantedTurn {
        let (sequencer, to) = (&self.state.sequencer, (to > from).then_some(self.state.saved));
        let piggybacked_pages = match want {
            Want::Page { route, .. } if to.is_some() => sequencer.piggybacked_pages(route.page),
            _ => Vec::new(),
        };
        GrantedTurn { want, from, to, piggybacked_pages, escalated_locks: sequencer.escalated_locks() }
    }

    fn lock(&mut self, holder: &Waiter) -> Due {
        let has_other_writers = self.state.sequencer.is_contended(self.now);
        // One that converts its predicate lock has that hold still, whatever becomes of the answer.
        if self.state.sequencer.validator().reservations.has_predicate_lock(holder.caller.into()) {
            return Due::Locked(None, has_other_writers);
        }
        match self.admit_holder(holder) {
            Ok(count) => Due::Locked(Some(count), has_other_writers),
            Err(refusal) => self.take_back(holder, refusal),
        }
    }

    fn predicate_lock(&mut self, holder: &Waiter) -> Due {
        let count = match self.admit_holder(holder) {
            Ok(count) => count,
            Err(refusal) => return self.take_back(holder, refusal),
        };
        // Its margin is added to the file's length, free pages and all.
        if self.state.sequencer.validator().shape().file_size() > holder.limits.database_size {
            return self.take_back(holder, None);
        }
        self.hurry(Urgency::Usual);
        Due::PredicateLocked(count, self.state.sequencer.validator().head())
    }

    /// Notes who has been granted a reservation, and returns its place among the grants. Fails if its connection has gone on
    /// without it, or with the refusal if its token would not last for that.
    fn admit_holder(&mut self, holder: &Waiter) -> Result<u64, Option<Refusal>> {
        if !self.state.is_live(HoldName::of(holder.caller, &holder.reply), self.now) {
            return Err(None);
        }
        if let Some(grant) = &holder.reply.grant {
            allow_reservation(grant, self.owner.history.times().date())?;
        }
        Ok(self.state.holders.note(holder.caller, Holder::asking(&holder.reply), self.now))
    }

    /// Ends a reservation that has only just been granted.
    fn take_back(&mut self, holder: &Waiter, refusal: Option<Refusal>) -> Due {
        self.state.sequencer.end(holder.caller.into(), None, self.now);
        Due::Verdict(refusal.map_or(Ok(Answer::Lost(AbortReason::NoTurn)), Err))
    }
}
