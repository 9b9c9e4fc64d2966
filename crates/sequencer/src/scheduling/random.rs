//! For tests: a scheduler that often answers at random. Since all scheduling is advice, no promise may break under it.
//!
//! It grants what others hold, delays and refuses requests, takes away what writers have, hands out wrong ids, and gives
//! wrong hints. Its other answers are sensible, so that transactions still commit.

use std::time::Instant;

use fastrand::Rng;
use pagefold_format::PageNo;
use pagefold_protocol::transaction::LockHints;

use super::writer::{Place, State};
use super::{Scheduler, WriterId};

/// Roots and interior pages are among the first pages of a small database.
const PAGES: std::ops::Range<u32> = 1..40;

/// It does nothing unless it has been seeded.
#[derive(Default)]
pub struct RandomAdvice(Option<Rng>);

/// What is done to a request for no reason.
pub enum Interference {
    /// It has been made to wait.
    Delayed,
    Refused,
}

impl RandomAdvice {
    pub fn seeded(seed: u64) -> Self {
        Self(Some(Rng::with_seed(seed)))
    }

    fn once_in(&mut self, occasions: u32) -> Option<&mut Rng> {
        let rng = self.0.as_mut()?;
        (rng.u32(..occasions) == 0).then_some(rng)
    }

    /// Whether a writer should go on although another is in its way.
    pub fn ignores_obstacle(&mut self) -> bool {
        self.once_in(3).is_some()
    }

    /// An allocation of exact ids to give in place of the right one, in a table that has this maximum rowid.
    pub fn allocation(&mut self, max_rowid: i64) -> Option<Option<(i64, Option<u32>)>> {
        let rng = self.once_in(6)?;
        let (max_rowid, count) = (max_rowid.saturating_add(rng.i64(-2..4)), rng.bool().then(|| rng.u32(..4)));
        Some((rng.u8(..4) > 0).then_some((max_rowid, count)))
    }

    pub fn falsify(&mut self, hints: &mut LockHints) {
        let Some(rng) = self.once_in(3) else { return };
        let mut some_pages = || PAGES.filter(|_| rng.bool()).map(PageNo).collect();
        (hints.crowded, hints.escalated_locks) = (some_pages(), some_pages());
        hints.recent.0 = rng.u64(..=hints.recent.0 + 100);
        hints.headroom = rng.u32(..=hints.headroom);
    }
}

impl Scheduler {
    pub fn answer_at_random(&mut self, seed: u64) {
        self.random = RandomAdvice::seeded(seed);
    }

    /// Perhaps gets in the way of a writer whose request is about to be judged, or of another.
    pub fn interfere(&mut self, id: WriterId, now: Instant) -> Option<Interference> {
        let rng = self.random.once_in(12)?;
        let (choice, place) = (rng.u8(..4), rng.usize(..));
        // A reservation is no advice. And a writer that is the only one, such as a test's set-up, need not retry.
        if self.writers.get(&id)?.is_reserved || self.writers.len() == 1 {
            return None;
        }
        match choice {
            0 => return Some(Interference::Refused),
            1 => {
                self.wait(id, Place::Tick, now);
                return Some(Interference::Delayed);
            }
            _ => {}
        }
        let running = self.find(|other, it| {
            other != id
                && matches!(it.state, State::Running { .. })
                && !it.is_reserved
                && !self.ready.contains(&other)
        });
        self.end(*running.get(place % running.len().max(1))?, now);
        None
    }

    pub(super) fn end_delays(&mut self, now: Instant) {
        for id in self.find(|_, writer| matches!(writer.state, State::Waiting { at: Place::Tick, .. })) {
            self.wake(id, now);
        }
    }
}
