//! The part of an owner that does one thing at a time: the sequencer, and all that must change together with it.
//!
//! Its state is private. An [`Input`] or a [`Question`] goes in, and a [`Decided`] comes out. Nothing here waits, starts a
//! task or wakes the log writer: `turns` does that afterwards. So any thread can run it, and today the one that has the input does.
//! What others must know without waiting for it is in its [`Status`]. journal/one-way-in.md has the reasons.

mod courses;
mod decisions;
pub mod endings;
mod entry;
pub mod holders;
mod input;
mod judging;
mod kept;
mod lapses;
mod load;
mod lock;
mod lock_recovery;
mod names;
mod pending;
pub mod questions;
mod recent;
mod status;
mod submissions;

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Instant;

use pagefold_format::{CommitId, DatabaseId, PageSet, Version};
use pagefold_history::{History, LapseRecord};
use pagefold_protocol::Refusal;
use pagefold_protocol::fallbacks::ValidationReport;
use pagefold_protocol::passage::Passage;
use pagefold_protocol::transaction::{HoldNo, Snapshot};
use pagefold_sequencer::{Handover, OrderedPages, Request, Sequencer, Validator};
use parking_lot::MutexGuard;

pub use self::decisions::{Decided, Wakes};
use self::endings::Endings;
use self::entry::{EntryState, PublishedEntry};
pub use self::holders::Holder;
use self::holders::Holders;
pub use self::input::Input;
use self::kept::KeptMemory;
use self::lapses::Lapses;
pub use self::lapses::{UnstoredLapses, id_lock};
use self::load::Load;
use self::lock::StateLock;
use self::lock_recovery::LockRecovery;
pub use self::lock_recovery::{
    EarlierLock, IsInGrace, Naming, NoteGrant, Occasion, Reclaim, Reclaimed, RestorePredicateLock,
    RetireGeneration, TakeInvitation, in_grace,
};
pub use self::names::HoldName;
use self::pending::PendingCommits;
pub use self::pending::{HistoryMoved, Receipt, Resolve, Saved, TakeBatch};
use self::recent::Recent;
pub use self::status::Status;
use self::submissions::Submissions;
use super::turns::now;
use super::waiter::{Cargo, Waiter};
use super::{Owner, TurnSettings};
use crate::access::caller::Caller;
use crate::access::throttle::Throttle;
use crate::reader::snapshot_of;

/// A writer's request, and whom to answer.
pub type Submission = (Request<Cargo>, Waiter);

/// What waits in line. A passage stands with the requests, since it must neither overtake one of its caller's nor be overtaken.
#[expect(clippy::large_enum_variant, reason = "a box would be freed by another thread than made it")]
enum Item {
    Request(Submission),
    Passage(Caller, Passage),
}

impl Item {
    fn caller(&self) -> Caller {
        match self {
            Self::Request((_, waiter)) => waiter.caller,
            Self::Passage(caller, _) => *caller,
        }
    }

    fn into_request(self) -> Option<Submission> {
        if let Self::Request(submission) = self { Some(submission) } else { None }
    }
}

/// One database's serial part.
pub struct Serial {
    state: StateLock,
    /// They are taken only under the lock of the state, so that none is between here and the sequencer.
    submissions: Submissions<Item>,
    /// Those that first wait for the older changes. They too are taken only under the lock of the state.
    deferred: Submissions<Submission>,
    /// How many wait for the lock with an input or a question. A leader makes way for them.
    askers: AtomicUsize,
    pub entry: PublishedEntry,
    /// For prechecks alone.
    pub ordered: Arc<OrderedPages>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Serving,
    /// It takes no new requests, and finishes the commits that it has ordered.
    Draining,
    Stopped,
}

struct State {
    phase: Phase,
    /// Whether new writers are asked to wait for the next owner.
    is_closing: bool,
    /// How many requests have been turned away while reservations were suspended.
    suspended_requests: u64,
    sequencer: Sequencer<Waiter, Cargo>,
    kept: KeptMemory,
    holders: Holders,
    /// The lowest number of each connection's holds that may not be over.
    first_live: Recent<HoldNo>,
    endings: Endings,
    entry: EntryState,
    load: Load,
    lock_recovery: LockRecovery,
    lapses: Lapses,
    /// Whether a task is letting the sequencer's leases run out.
    is_ticking: bool,
    /// Whether a task is due to go on with requests that there was no time to judge.
    is_catching_up: bool,
    /// That of the last tenant to submit a request. Nothing is judged while it has to wait.
    throttle: Option<Arc<Throttle>>,
    /// The last commit that the sequencer knows to be durable.
    saved: Snapshot,
    unsaved: PendingCommits,
    /// Ids that were said not to be saved, and so must never be.
    barred: HashSet<CommitId>,
    validation: ValidationReport,
}

impl State {
    /// Itself, unless the owner has stopped taking requests.
    fn serving(&mut self) -> Result<&mut Self, Refusal> {
        if self.phase == Phase::Serving { Ok(self) } else { Err(Refusal::NotOwner) }
    }
}

/// One visit to the state. Only this module can see into it, and so only this module can answer a [`Question`].
pub struct Visit<'a> {
    state: &'a mut State,
    /// For its history, its settings and the like, which have locks of their own. To ask it a question would deadlock.
    owner: &'a Owner,
    decided: &'a mut Decided,
    /// When the visit began, or last finished judging a request.
    now: Instant,
}

impl Visit<'_> {
    /// Ends a visit that began then.
    fn finish(&mut self, began: Instant) {
        self.publish_entry();
        self.state.load.add(began, now());
    }
}

/// An input whose sender waits for the result.
pub trait Question {
    type Answer;

    fn answer(self, visit: &mut Visit) -> Self::Answer;
}

/// The right to judge the submissions, which one thread has at a time.
pub struct Leader<'a> {
    _alone: MutexGuard<'a, ()>,
}

impl Serial {
    /// For an owner that starts at the history's head, with what the last one has left.
    pub fn new(
        database: DatabaseId,
        history: &Arc<History>,
        free: PageSet,
        turns: TurnSettings,
        inherited: &Handover,
    ) -> Self {
        let head = history.head();
        let mut sequencer =
            Sequencer::new(Validator::new(head.version, head.shape, free, head.checksum), turns.lease);
        if turns.forces_rows {
            sequencer.always_expect_other_writers();
        }
        if turns.schedules_at_random {
            let seed = fastrand::u64(..);
            tracing::info!(seed, "scheduling at random");
            sequencer.schedule_at_random(seed);
        }
        if head.version > Version(0) {
            // The last owner's writers arrive all at once. The first would take itself to be alone, and lose.
            sequencer.expect_other_writers(now());
        }
        sequencer.inherit(inherited, now());
        let state = State {
            phase: Phase::Serving,
            is_closing: false,
            suspended_requests: 0,
            sequencer,
            kept: KeptMemory::default(),
            holders: Holders::default(),
            first_live: Recent::default(),
            endings: Endings::default(),
            entry: EntryState::default(),
            load: Load::new(now(), turns.schedules_at_random),
            lock_recovery: LockRecovery::new(history.lock_generation(), head.version, now()),
            lapses: Lapses::new(
                LapseRecord::new(database, history.epoch()),
                history.lock_generation().is_some(),
            ),
            is_ticking: false,
            is_catching_up: false,
            throttle: None,
            saved: snapshot_of(&head),
            unsaved: PendingCommits::default(),
            barred: HashSet::new(),
            validation: ValidationReport::default(),
        };
        Self {
            askers: AtomicUsize::new(0),
            entry: PublishedEntry::default(),
            ordered: state.sequencer.validator().ordered_pages(),
            state: StateLock::new(state, history.clone()),
            submissions: Submissions::default(),
            deferred: Submissions::default(),
        }
    }

    /// Takes one input or question. The caller must act on what has been decided.
    pub fn apply<Q: Question>(&self, owner: &Owner, question: Q) -> (Q::Answer, Decided) {
        self.askers.fetch_add(1, Relaxed);
        let state = &mut *self.state.lock();
        self.askers.fetch_sub(1, Relaxed);
        let now = now();
        let mut decided = Decided::new(now);
        let mut visit = Visit { state, owner, decided: &mut decided, now };
        visit.take_leading_passages();
        let answer = question.answer(&mut visit);
        visit.finish(now);
        (answer, decided)
    }

    /// Puts a request in line. The caller must then try to [`lead`](Self::lead).
    pub fn submit(&self, submission: Submission) {
        self.submissions.push(Item::Request(submission));
    }

    /// Puts a passage in line, for whoever visits next.
    pub fn note_passage(&self, caller: Caller, passage: Passage) {
        self.submissions.push(Item::Passage(caller, passage));
    }

    /// Keeps a request until [`Input::Resume`].
    pub fn defer(&self, submission: Submission) {
        self.deferred.push(submission);
    }

    /// `None` if nothing is in line, or another thread will see to it. A leader must ask again once it has judged.
    pub fn lead(&self) -> Option<Leader<'_>> {
        self.submissions.lead().map(|alone| Leader { _alone: alone })
    }

    /// Judges the requests that are in line, for as long as [`Decided::may_judge`] says, and adds to what has been decided.
    pub fn judge(&self, owner: &Owner, leader: Leader, decided: &mut Decided) {
        let state = &mut *self.state.lock();
        let began = now();
        let mut visit = Visit { state, owner, decided, now: began };
        while visit.decided.may_judge()
            && let Some(item) = self.submissions.pop()
        {
            visit.take(item);
            if self.askers.load(Relaxed) > 0 {
                break;
            }
        }
        drop(leader);
        visit.proceed();
        visit.finish(began);
        decided.wakes.lend_thread |= state.load.has_been_busy(began);
    }

    /// Whether the sender of any request in line fits a description.
    pub fn has_in_line(&self, fits: impl Fn(&Waiter) -> bool) -> bool {
        self.submissions.has(|item| matches!(item, Item::Request((_, waiter)) if fits(waiter)))
    }

    pub fn status(&self) -> &Status {
        self.state.status()
    }
}
