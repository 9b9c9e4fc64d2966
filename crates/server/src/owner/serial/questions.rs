//! The questions about writers, and those that an owner asks for itself. `pending`, `lapses` and `lock_recovery` have their own.

use pagefold_format::{CommitId, PageNo, PageSet, Shape, Version};
use pagefold_protocol::Refusal;
use pagefold_protocol::fallbacks::{StatementCounts, ValidationReport};
use pagefold_protocol::protection::PagesWanted;
use pagefold_protocol::transaction::TreeReport;
use pagefold_sequencer::{Gauges, Handover};

use super::{Phase, Question, Visit, in_grace};
use crate::access::caller::Caller;
use crate::owner::turns::InMemory;

/// Gives a writer its turn on some leaves, each with its tree's root, unless it would have to wait for any.
pub struct TakeIfFree<'a> {
    pub caller: Caller,
    pub leaves: &'a [(PageNo, PageNo)],
    pub snapshot: Version,
}

impl Question for TakeIfFree<'_> {
    type Answer = bool;

    fn answer(self, visit: &mut Visit) -> bool {
        visit.state.sequencer.take_if_free(self.caller.into(), self.leaves, self.snapshot)
    }
}

/// Which of these pages have changed since a snapshot?
pub struct Stale<'a>(pub Version, pub &'a PageSet);

impl Question for Stale<'_> {
    type Answer = Vec<PageNo>;

    fn answer(self, visit: &mut Visit) -> Vec<PageNo> {
        visit.state.sequencer.validator().stale(self.0, self.1, &InMemory(visit.owner))
    }
}

/// Gives a commit the numbers for its new pages.
pub struct NumberPages<'a> {
    pub caller: Caller,
    pub wanted: &'a PagesWanted,
    /// The shape and the free pages of its snapshot.
    pub file: (Shape, &'a PageSet),
    /// The highest number that it may be given.
    pub last: u32,
}

impl Question for NumberPages<'_> {
    type Answer = Result<PageSet, Refusal>;

    fn answer(self, visit: &mut Visit) -> Self::Answer {
        let Self { caller, wanted, file, last } = self;
        Ok(visit.state.serving()?.sequencer.set_aside(caller.into(), wanted, file, last, visit.now))
    }
}

/// Has a caller a reservation, and does the owner serve?
pub struct IsHolder(pub Caller);

impl Question for IsHolder {
    type Answer = Result<bool, Refusal>;

    fn answer(self, visit: &mut Visit) -> Self::Answer {
        Ok(visit.state.serving()?.sequencer.has_reservation(self.0.into()))
    }
}

/// The same, for a caller whose commit can't go through.
pub struct Confirm(pub Caller);

impl Question for Confirm {
    type Answer = Result<bool, Refusal>;

    fn answer(self, visit: &mut Visit) -> Self::Answer {
        let is_reserved = IsHolder(self.0).answer(visit)?;
        if is_reserved {
            // Those who wait for it may have memory that it needs, beyond the reserve.
            visit.state.sequencer.give_up_if(|_| true, visit.now);
            visit.proceed();
        } else if visit.state.lock_recovery.is_in_grace(visit.now) {
            return Err(in_grace());
        }
        Ok(is_reserved)
    }
}

/// How many requests have been turned away while reservations were suspended?
pub struct SuspendedRequests;

impl Question for SuspendedRequests {
    type Answer = u64;

    fn answer(self, visit: &mut Visit) -> u64 {
        visit.state.suspended_requests
    }
}

/// The same, and no reservation is granted from now until [`Input::ResumeReservations`](super::Input::ResumeReservations).
pub struct SuspendReservations;

impl Question for SuspendReservations {
    type Answer = u64;

    fn answer(self, visit: &mut Visit) -> u64 {
        visit.state.sequencer.suspend_reservations();
        SuspendedRequests.answer(visit)
    }
}

/// Lets the leases on turns run out. The answer is false once nobody waits, and then the asking is to end.
pub struct Tick;

impl Question for Tick {
    type Answer = bool;

    fn answer(self, visit: &mut Visit) -> bool {
        if visit.state.phase != Phase::Serving || !visit.state.sequencer.has_waiters() {
            visit.state.is_ticking = false;
            visit.owner.served.cache_progress.stop();
            return false;
        }
        visit.state.sequencer.tick(visit.now);
        visit.proceed();
        true
    }
}

/// Is nobody writing?
pub struct IsIdle;

impl Question for IsIdle {
    type Answer = bool;

    fn answer(self, visit: &mut Visit) -> bool {
        visit.state.sequencer.is_idle()
    }
}

/// Is any commit ordered, and not yet in the history?
pub struct IsSaving;

impl Question for IsSaving {
    type Answer = bool;

    fn answer(self, visit: &mut Visit) -> bool {
        !visit.state.unsaved.is_empty()
    }
}

/// Turns all requests away from now on. The answer is `None` if the owner has done so already.
pub struct Drain;

/// What an owner leaves to the next.
pub struct Legacy {
    /// Whether some writer may come to reclaim a reservation.
    pub has_holder: bool,
    pub writers: Handover,
    /// The version at which that holds.
    pub head: Version,
}

impl Question for Drain {
    type Answer = Option<Legacy>;

    fn answer(self, visit: &mut Visit) -> Option<Legacy> {
        let state = visit.state.serving().ok()?;
        let (writers, head) = (state.sequencer.handover(), state.sequencer.validator().head());
        let legacy = Legacy { has_holder: state.has_reclaimable_lock(), writers, head };
        state.phase = Phase::Draining;
        visit.owner.served.reader.refuse_new_snapshots();
        visit.turn_all_away();
        Some(legacy)
    }
}

/// Whose memory does it use, and about how much of that do its last commits and its barred ids take?
pub struct RememberedBytes;

impl Question for RememberedBytes {
    type Answer = (Option<usize>, usize);

    fn answer(self, Visit { state, .. }: &mut Visit) -> Self::Answer {
        let barred = state.barred.capacity() * size_of::<CommitId>();
        (state.kept.tenant(), state.sequencer.validator().recent_bytes() + barred)
    }
}

/// What is the scheduler doing?
pub struct Scheduling;

impl Question for Scheduling {
    type Answer = Gauges;

    fn answer(self, visit: &mut Visit) -> Gauges {
        visit.state.sequencer.gauges()
    }
}

/// What has each tree cost its writers?
pub struct Trees;

impl Question for Trees {
    type Answer = Vec<TreeReport>;

    fn answer(self, visit: &mut Visit) -> Self::Answer {
        visit.state.sequencer.report()
    }
}

/// How have writers been validated?
pub struct Validation;

impl Question for Validation {
    type Answer = ValidationReport;

    fn answer(self, visit: &mut Visit) -> Self::Answer {
        visit.state.validation.clone()
    }
}

/// Adds a client's counts to that. Which of their obstacles are new?
pub struct AddReport<'a>(pub &'a StatementCounts);

impl Question for AddReport<'_> {
    type Answer = Vec<pagefold_protocol::obstacle::Obstacle>;

    fn answer(self, visit: &mut Visit) -> Self::Answer {
        let counts = &mut visit.state.validation.statements;
        let known: Vec<_> = counts.obstacles().map(|(obstacle, _)| obstacle).collect();
        counts.add(self.0);
        counts
            .obstacles()
            .map(|(obstacle, _)| obstacle)
            .filter(|obstacle| !known.contains(obstacle))
            .collect()
    }
}
