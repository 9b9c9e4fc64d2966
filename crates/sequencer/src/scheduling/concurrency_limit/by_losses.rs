//! The limit of a class that is validated by pages.
//!
//! A transaction that waits for a page has read others, and loses if one of them changes meanwhile. So the limit keeps the
//! lines for pages just long enough that the busiest page is never idle, and everyone else waits outside, in order.

use super::Load;
use crate::scheduling::tuning::page_concurrency::*;

/// The share of recent attempts that were lost.
#[derive(Default)]
pub struct LossRate(f32);

impl LossRate {
    fn note(&mut self, lost: bool) {
        self.0 += (f32::from(lost) - self.0) / LOSS_MEMORY;
    }
}

pub struct ByLosses {
    limit: f32,
    /// Attempts since the last loss, which show at once that trouble has begun or ended.
    streak: u32,
    /// These show trouble that is rare but steady.
    losses: LossRate,
}

impl Default for ByLosses {
    fn default() -> Self {
        Self { limit: FIRST_LIMIT, streak: CALM, losses: LossRate::default() }
    }
}

impl ByLosses {
    /// A short line alone doesn't show that there is room: it may be short because nobody is asking.
    pub fn is_crowded(&self, load: &Load, writers: usize) -> bool {
        let could_flood =
            writers > 2 * self.limit as usize && (self.streak < CALM || self.losses.0 > LOSSES_NEGLIGIBLE);
        could_flood || !load.line.is_empty() || 2 * load.inside >= self.limit as usize
    }

    pub fn limit(&self) -> usize {
        self.limit as usize
    }

    pub fn add_calm(&mut self, attempts: u32) {
        self.streak = self.streak.saturating_add(attempts);
    }

    /// Adjusts the limit for an attempt that has just ended.
    pub fn learn(&mut self, lost: bool, load: &Load, overall: &mut LossRate) {
        self.losses.note(lost);
        overall.note(lost);
        self.streak = if lost { 0 } else { self.streak.saturating_add(1) };
        if lost {
            // The limit settles where this share of attempts is lost, unless the lines stop it before.
            let share = if overall.0 < LOSSES_ALLOWED { SHARE_WHEN_WELL } else { SHARE_OTHERWISE };
            self.limit *= 1.0 - STEP / share;
        } else if load.blocked > BLOCKED_ALLOWED.max(load.inside / 4) {
            self.limit *= 1.0 - 2.0 * STEP;
        } else if load.line.is_empty() {
            // The limit isn't what holds anyone back.
        } else if load.blocked == 0 && self.streak >= CALM {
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
    use crate::WriterId;
    use crate::scheduling::lock_table::LockTable;

    /// A concurrency limit at which somebody is always waiting.
    fn crowded() -> (ByLosses, Load, LossRate) {
        let mut load = Load::default();
        load.line.join(
            WriterId { link: 0, handle: 0 },
            LockTable::default().next_rank(Duration::ZERO, Instant::now()),
        );
        (ByLosses::default(), load, LossRate::default())
    }

    #[test]
    fn a_concurrency_limit_shuts_under_losses_and_opens_within_a_few_hundred_attempts_of_their_end() {
        let (mut concurrency_limit, load, mut overall) = crowded();
        (0..1000).for_each(|attempt| concurrency_limit.learn(attempt % 4 == 0, &load, &mut overall));
        assert_eq!(concurrency_limit.limit(), 1);
        (0..3 * CALM).for_each(|_| concurrency_limit.learn(false, &load, &mut overall));
        assert!(concurrency_limit.limit() > 50, "{}", concurrency_limit.limit());
    }

    #[test]
    fn a_concurrency_limit_narrows_while_those_inside_only_queue_for_pages() {
        let (mut concurrency_limit, mut load, mut overall) = crowded();
        load.blocked = 2 * BLOCKED_ALLOWED;
        (0..200).for_each(|_| concurrency_limit.learn(false, &load, &mut overall));
        assert!(concurrency_limit.limit() < FIRST_LIMIT as usize);
    }

    #[test]
    fn a_concurrency_limit_that_holds_nobody_back_stays_as_it_is() {
        let mut concurrency_limit = ByLosses::default();
        (0..1000).for_each(|_| concurrency_limit.learn(false, &Load::default(), &mut LossRate::default()));
        assert_eq!(concurrency_limit.limit(), FIRST_LIMIT as usize);
    }
}
