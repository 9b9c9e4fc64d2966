//! Giving out the permits of each class's concurrency limit.

use std::time::{Duration, Instant};

use super::concurrency_limit::{Class, ConcurrencyLimit, Outcome};
use super::tuning::LONG_HEAD_START;
use super::writer::{Membership, Place};
use super::{Scheduler, WriterId};

/// Classes are roots of trees, so only a hostile client would name more.
const MOST_CLASSES: usize = 4096;

impl Scheduler {
    /// A writer asks for a permit in its class's concurrency limit, before its first read. Says whether it has to wait.
    pub fn admit(&mut self, id: WriterId, class: Class, losses: u8, now: Instant) -> bool {
        // A statement that has not passed the entry queue may be a reader's.
        let may_only_read = matches!(class, Class::Rows(_)) && !self.is_writing(id);
        let present = self.writer(id, losses, now).membership.map(|it| it.class);
        let is_new = matches!((present, class), (None, _) | (Some(Class::Rows(_)), Class::Pages(_)));
        self.classify(id, class, now);
        let has_to_wait = is_new
            && !may_only_read
            && self.writers[&id].membership.is_some_and(|it| !it.has_permit)
            && !self.is_exempt_from_admission(id, losses);
        match self.concurrency_limits.get_mut(&class).filter(|_| has_to_wait) {
            Some(concurrency_limit) => {
                concurrency_limit.join(id, self.locks.next_rank(LONG_HEAD_START * losses.into(), now), now);
                self.wait(id, Place::ConcurrencyLimit(class), now);
            }
            None => self.wake(id, now),
        }
        has_to_wait
    }

    /// Notes a writer's class, unless it has one, and counts it in if there is room. It's too late to make it wait.
    pub fn classify(&mut self, id: WriterId, class: Class, now: Instant) {
        let present = self.writers.get(&id).and_then(|writer| writer.membership);
        match (present.map(|it| it.class), class) {
            // It would keep its permit for too long.
            _ if self.is_protected(id) => return,
            (None, _) => {}
            // Fewer writers of rows would not spare it a conflict on a page.
            (Some(Class::Rows(_)), Class::Pages(_)) => self.leave_class(id, Outcome::Ended, now),
            (Some(_), _) => return,
        }
        let is_known =
            self.concurrency_limits.len() < MOST_CLASSES || self.concurrency_limits.contains_key(&class);
        let Some(writer) = self.writers.get_mut(&id).filter(|_| is_known) else { return };
        let concurrency_limit =
            self.concurrency_limits.entry(class).or_insert_with(|| ConcurrencyLimit::new(class));
        let has_permit = concurrency_limit.has_room();
        concurrency_limit.load.inside += usize::from(has_permit);
        let outside = if writer.is_committing() { Duration::ZERO } else { now - writer.since };
        writer.membership = Some(Membership { class, has_permit, outside });
    }

    /// Passes on a writer's permit.
    pub(super) fn leave_class(&mut self, id: WriterId, outcome: Outcome, now: Instant) {
        let Some(writer) = self.writers.get_mut(&id) else { return };
        let Some(Membership { class, has_permit, .. }) = writer.membership.take() else { return };
        self.concurrency_limits.entry(class).and_modify(|it| {
            if let Some(escalation) = it.escalation() {
                escalation.note_trees(writer.leaves.iter().map(|(_, tree)| *tree));
            }
            // Those who came in without asking say nothing of the limit.
            if writer.was_jammed && has_permit {
                it.note_jam();
            }
            if matches!(outcome, Outcome::Committed(_)) && writer.overlong_wait().is_some() {
                it.hurry();
            }
            it.leave(has_permit, outcome, &mut self.losses, now)
        });
        while let Some(next) = self.concurrency_limits.get_mut(&class).and_then(ConcurrencyLimit::admit_next)
        {
            let membership = self.writers.get_mut(&next).and_then(|writer| writer.membership.as_mut());
            membership.expect("one that waits for a permit has a class").has_permit = true;
            self.wake(next, now);
        }
    }

    /// Lets those in line go on without permits, in each class that has stalled.
    pub(super) fn admit_past_stalls(&mut self, now: Instant) {
        let limits = self.concurrency_limits.values_mut();
        let passed: Vec<_> = limits.flat_map(|it| std::iter::from_fn(|| it.next_if_stalled(now))).collect();
        passed.into_iter().for_each(|id| self.wake(id, now));
    }

    fn is_exempt_from_admission(&self, id: WriterId, losses: u8) -> bool {
        // Those who have the permits may be waiting for one that holds anything, or for a loser to take its ids again.
        self.holds_anything(id) || losses > 0 && self.allocations.has_released() || self.lease.is_zero()
    }

    pub(super) fn holds_anything(&self, id: WriterId) -> bool {
        self.is_sole(id)
            || self.trees_held_by(id).next().is_some()
            || self.locks.pages_of(id).next().is_some()
    }
}
