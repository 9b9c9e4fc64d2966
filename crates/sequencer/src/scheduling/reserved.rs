//! Waiting for the holders of reservations.
//!
//! Validation grants those, and refuses whatever would break one. Here a writer that it has refused is put behind the
//! holder. That wait is never passed over to end a deadlock, and it can't cause one, since a holder waits for nobody.

use std::time::Instant;

use pagefold_format::tree::WorkBudget;
use pagefold_protocol::rows::Rows;

use super::writer::Wait;
use super::{Scheduler, WriterId};
use pagefold_validator::PredicateSet;

/// Each request for a predicate lock is compared with all commits that wait. This limits that work.
const MOST_PARTS: usize = 8192;

/// Who has a reservation, as far as the scheduler has been told, and the commits that wait for one to end.
#[derive(Default)]
pub struct Reserved {
    holders: usize,
    waiting: Vec<(WriterId, PredicateSet)>,
}

impl Reserved {
    pub fn is_empty(&self) -> bool {
        self.holders == 0
    }
}

/// Whose turn it is, when a writer asks for a predicate lock.
pub enum Prospect {
    /// Its own.
    Clear,
    /// This writer's.
    Behind(WriterId),
    /// That of one who wants the whole database. The writer should ask for the lock, and so join the same line.
    Refused,
}

impl Scheduler {
    /// Whether it would be fair to give a predicate lock now.
    pub fn prospect_of_predicate_lock(
        &mut self,
        id: WriterId,
        predicates: impl FnOnce() -> Option<PredicateSet>,
        now: Instant,
    ) -> Prospect {
        if self.random.ignores_obstacle() {
            return Prospect::Clear;
        }
        // Predicate locks need not pass the entry queue, so a stream of them could keep it shut.
        if self.sole.is_some() || self.is_entry_queue_overdue(now) && !self.has_just_been_let_in(id, now) {
            return Prospect::Refused;
        }
        // A commit that waits goes first, or a stream of predicate locks would keep it out for ever.
        let waiting = &self.reserved.waiting;
        let Some(predicates) = (!waiting.is_empty()).then(predicates).flatten() else {
            return Prospect::Clear;
        };
        let work_budget = &mut { WorkBudget::RANGES };
        let first =
            waiting.iter().find(|(other, theirs)| *other != id && theirs.disturbs(&predicates, work_budget));
        first.map_or(Prospect::Clear, |(other, _)| Prospect::Behind(*other))
    }

    /// Has a request for a predicate lock wait for another writer, unless that would be a deadlock.
    pub fn queue_predicate_lock(&mut self, id: WriterId, other: WriterId, now: Instant) -> bool {
        self.follow(id, other, Wait::Reservation, now)
    }

    /// Has a commit wait for the holder of a reservation that it might break.
    pub fn queue_commit(&mut self, id: WriterId, rows: &Rows, holder: WriterId, now: Instant) {
        self.end_reservation(id, now);
        let parts: usize = self.reserved.waiting.iter().map(|(_, predicates)| predicates.parts()).sum();
        let predicates =
            if parts < MOST_PARTS { PredicateSet::of_commit(rows) } else { PredicateSet::unbounded() };
        self.reserved.waiting.push((id, predicates));
        self.wait_behind(id, holder, Wait::Reservation, now);
    }

    /// A writer has been granted a reservation. Its turn now lasts until it is told to end.
    pub fn note_reservation(&mut self, id: WriterId, now: Instant) {
        let was_reserved = std::mem::replace(&mut self.writer(id, 0, now).is_reserved, true);
        self.reserved.holders += usize::from(!was_reserved);
    }

    /// Those whom it takes to have a reservation.
    pub fn reserved_writers(&self) -> Vec<WriterId> {
        self.find(|_, writer| writer.is_reserved)
    }

    pub(super) fn end_reservation(&mut self, id: WriterId, now: Instant) {
        self.reserved.waiting.retain(|(waiter, _)| *waiter != id);
        if self.writers.get_mut(&id).is_some_and(|writer| std::mem::take(&mut writer.is_reserved)) {
            self.reserved.holders -= 1;
            self.wake_followers(id, |wait| wait == Wait::Reservation, now);
        }
    }
}
