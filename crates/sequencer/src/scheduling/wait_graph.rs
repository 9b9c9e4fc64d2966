//! Who waits for whom, whatever for.
//!
//! A writer waits for one other at a time, so the graph is a forest, and a deadlock shows as it is about to form. Those in
//! line for a permit are not in it. They hold nothing, so nobody waits for them.

use super::concurrency_limit::ConcurrencyLimit;
use super::writer::{Place, State, Writer};
use super::{Scheduler, WriterId};

impl Scheduler {
    /// Whether `from` is `to`, or waits for one who does, and so on.
    pub(super) fn waits_for(&self, from: WriterId, to: WriterId) -> bool {
        self.chain_from(from).any(|id| id == to)
    }

    /// A writer, the one that it waits for, and so on.
    pub(super) fn chain_from(&self, first: WriterId) -> impl Iterator<Item = WriterId> {
        let next = |id: &WriterId| match self.writers.get(id)?.state {
            State::Waiting { at: Place::PageLock { page, .. }, .. } => self.page_locks.holder(page),
            State::Waiting { at: Place::Behind(other, _), .. } => Some(other),
            State::Waiting { at: Place::Exit, .. } => self.sole,
            _ => None,
        };
        std::iter::successors(Some(first), next).take(self.writers.len())
    }

    /// Panics if a writer could wait for ever, or if anything is held by one that has gone.
    pub fn check_invariants(&self) {
        for (id, writer) in &self.writers {
            assert!(self.chain_from(*id).skip(1).all(|other| other != *id), "{id:?} is in a deadlock");
            assert!(writer.page_locks.iter().all(|page| self.page_locks.holder(*page) == Some(*id)));
            let State::Waiting { at, .. } = writer.state else { continue };
            let will_be_woken = match at {
                Place::EntryQueue => self.entry_queue.iter().any(|(other, _)| other == id),
                Place::ConcurrencyLimit(class) => {
                    !self.holds_anything(*id) && self.concurrency_limits[&class].load.inside > 0
                }
                Place::PageLock { page, .. } => self.page_locks.holder(page).is_some(),
                Place::Exit => self.sole.is_some(),
                Place::Log => self.at_log.contains(id),
                Place::Behind(leader, _) => {
                    self.writers.get(&leader).is_some_and(|it| it.followers.contains(id))
                }
                Place::ReleasedAllocation => self.allocations.has_released(),
            };
            assert!(will_be_woken, "{id:?} waits at {at:?} for nothing");
        }
        for (class, ConcurrencyLimit { load, .. }) in &self.concurrency_limits {
            let is_inside =
                |writer: &Writer| writer.membership.is_some_and(|it| it.class == *class && it.has_permit);
            let is_in_line = |writer: &Writer| matches!(writer.state, State::Waiting { at, .. } if at == Place::ConcurrencyLimit(*class));
            assert_eq!(load.inside, self.find(|_, writer| is_inside(writer)).len(), "{class:?}");
            assert_eq!(load.line.len(), self.find(|_, writer| is_in_line(writer)).len(), "{class:?}");
        }
        for holder in self.range_locks.holders().chain(self.allocations.holders()) {
            assert!(self.writers.contains_key(&holder), "{holder:?} has gone, and still holds something");
        }
    }
}
