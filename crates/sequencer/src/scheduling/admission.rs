//! Giving out the permits of each class's concurrency limit.

use std::time::Instant;

use pagefold_format::PageNo;

use super::concurrency_limit::ConcurrencyLimit;
use super::writer::Place;
use super::{HEAD_START, Scheduler, WriterId};

/// Classes are roots of trees, so only a hostile client would name more.
const MOST_CLASSES: usize = 4096;

impl Scheduler {
    /// A writer asks for a permit in its class's concurrency limit, before its first read.
    pub fn admit(&mut self, id: WriterId, class: PageNo, losses: u8, now: Instant) {
        // One who is alone or holds a page can't wait for a permit: those who have them may be waiting for it.
        let is_exempt = self.is_sole(id) || self.lease.is_zero();
        let writer = self.writer(id, losses, now);
        let needs_permit = writer.permit.is_none() && writer.page_locks.is_empty() && !is_exempt;
        match self.concurrency_limit(class).filter(|_| needs_permit) {
            Some(concurrency_limit) => {
                concurrency_limit.line.join(id, now, HEAD_START * 10 * losses.into());
                self.wait(id, Place::ConcurrencyLimit(class), now);
                self.fill_concurrency_limit(class, now);
            }
            None => self.wake(id, now),
        }
    }

    pub(super) fn concurrency_limit(&mut self, class: PageNo) -> Option<&mut ConcurrencyLimit> {
        let has_room =
            self.concurrency_limits.len() < MOST_CLASSES || self.concurrency_limits.contains_key(&class);
        has_room.then(|| self.concurrency_limits.entry(class).or_default())
    }

    pub(super) fn permit(&mut self, id: WriterId, class: PageNo) {
        if let Some(concurrency_limit) = self.concurrency_limit(class) {
            concurrency_limit.enter();
            self.writers.entry(id).and_modify(|writer| writer.permit = Some(class));
        }
    }

    pub(super) fn unseat(&mut self, id: WriterId, has_lost: bool, now: Instant) {
        let Some(class) = self.writers.get_mut(&id).and_then(|writer| writer.permit.take()) else { return };
        let concurrency_limit = self.concurrency_limits.entry(class).or_default();
        concurrency_limit.learn(has_lost, &mut self.losses);
        concurrency_limit.exit();
        self.fill_concurrency_limit(class, now);
    }

    fn fill_concurrency_limit(&mut self, class: PageNo, now: Instant) {
        while let Some(id) = self.concurrency_limits.get_mut(&class).and_then(ConcurrencyLimit::next) {
            self.permit(id, class);
            self.wake(id, now);
        }
    }
}
