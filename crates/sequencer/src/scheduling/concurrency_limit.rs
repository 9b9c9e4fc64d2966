//! Admission: how many transactions of one class may be under way.
//!
//! A transaction that waits for a page has read others, and loses if one of them changes meanwhile. One that
//! waits here has read nothing and can't lose. So the concurrency limit keeps the lines for pages just long enough that
//! the busiest page is never idle, and everyone else waits outside, in order.

use super::WriterId;
use super::tuning::concurrency_limit::*;
use super::wait_queue::WaitQueue;

/// The share of recent attempts that were lost.
#[derive(Default)]
pub struct LossRate(f32);

impl LossRate {
    fn note(&mut self, lost: bool) {
        self.0 += (f32::from(lost) - self.0) / LOSS_MEMORY;
    }
}

/// The concurrency limit of one class.
pub struct ConcurrencyLimit {
    limit: f32,
    inside: usize,
    /// How many of those inside are waiting for a page.
    pub blocked: usize,
    /// Attempts since the last loss, which show at once that trouble has begun or ended.
    streak: u32,
    /// These show trouble that is rare but steady.
    losses: LossRate,
    pub line: WaitQueue,
}

impl Default for ConcurrencyLimit {
    fn default() -> Self {
        Self {
            limit: FIRST_LIMIT,
            inside: 0,
            blocked: 0,
            streak: CALM,
            losses: LossRate::default(),
            line: WaitQueue::default(),
        }
    }
}

impl ConcurrencyLimit {
    pub fn has_room(&self) -> bool {
        self.inside < self.limit as usize
    }

    /// Whether newcomers should ask before they start. Otherwise they save the round trip.
    ///
    /// A short line alone doesn't show that there is room: it may be short because nobody is asking.
    pub fn is_crowded(&self, writers: usize) -> bool {
        let could_flood =
            writers > 2 * self.limit as usize && (self.streak < CALM || self.losses.0 > LOSSES_NEGLIGIBLE);
        could_flood || !self.line.is_empty() || 2 * self.inside >= self.limit as usize
    }

    pub fn limit(&self) -> usize {
        self.limit as usize
    }

    pub fn enter(&mut self) {
        self.inside += 1;
    }

    pub fn exit(&mut self) {
        self.inside -= 1;
    }

    /// The next in line, if there is room.
    pub fn next(&mut self) -> Option<WriterId> {
        if self.has_room() { self.line.next() } else { None }
    }

    /// Adjusts the limit for an attempt that has just ended.
    pub fn learn(&mut self, lost: bool, overall: &mut LossRate) {
        self.losses.note(lost);
        overall.note(lost);
        self.streak = if lost { 0 } else { self.streak.saturating_add(1) };
        if lost {
            // The limit settles where this share of attempts is lost, unless the lines stop it before.
            let share = if overall.0 < LOSSES_ALLOWED { SHARE_WHEN_WELL } else { SHARE_OTHERWISE };
            self.limit *= 1.0 - STEP / share;
        } else if self.blocked > BLOCKED_ALLOWED.max(self.inside / 4) {
            self.limit *= 1.0 - 2.0 * STEP;
        } else if self.line.is_empty() {
            // The limit isn't what holds anyone back.
        } else if self.blocked == 0 && self.streak >= CALM {
            self.limit += QUICK_STEP;
        } else {
            self.limit *= 1.0 + STEP;
        }
        self.limit = self.limit.clamp(1.0, HIGHEST_LIMIT);
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use super::*;

    /// A concurrency limit at which somebody is always waiting.
    fn crowded() -> (ConcurrencyLimit, LossRate) {
        let mut concurrency_limit = ConcurrencyLimit::default();
        concurrency_limit.line.join(WriterId { link: 0, handle: 0 }, Instant::now(), Duration::ZERO);
        (concurrency_limit, LossRate::default())
    }

    #[test]
    fn a_concurrency_limit_shuts_under_losses_and_opens_within_a_few_hundred_attempts_of_their_end() {
        let (mut concurrency_limit, mut overall) = crowded();
        (0..1000).for_each(|attempt| concurrency_limit.learn(attempt % 4 == 0, &mut overall));
        assert_eq!(concurrency_limit.limit(), 1);
        (0..3 * CALM).for_each(|_| concurrency_limit.learn(false, &mut overall));
        assert!(concurrency_limit.limit() > 50, "{}", concurrency_limit.limit());
    }

    #[test]
    fn a_concurrency_limit_narrows_while_those_inside_only_queue_for_pages() {
        let (mut concurrency_limit, mut overall) = crowded();
        concurrency_limit.blocked = 2 * BLOCKED_ALLOWED;
        (0..200).for_each(|_| concurrency_limit.learn(false, &mut overall));
        assert!(concurrency_limit.limit() < FIRST_LIMIT as usize);
    }

    #[test]
    fn a_concurrency_limit_that_holds_nobody_back_stays_as_it_is() {
        let mut concurrency_limit = ConcurrencyLimit::default();
        (0..1000).for_each(|_| concurrency_limit.learn(false, &mut LossRate::default()));
        assert_eq!(concurrency_limit.limit(), FIRST_LIMIT as usize);
    }
}
