//! The limit of a class that is validated by rows, which only keeps it from thrashing.
//!
//! Its conflicts are real, so some losses may be the price of any concurrency at all. A class that loses much is therefore
//! cut down to a little over twice as many transactions as are doing useful work. That is about where throughput peaks if
//! waste grows in step with concurrency. A class that loses little has no limit, however long its transactions wait for
//! each other.

use std::time::{Duration, Instant};

use super::Outcome;
use crate::scheduling::tuning::row_concurrency::*;

pub struct ByThroughput {
    limit: f32,
    /// Until a round has had too many losses, the limit grows as TCP's window does in slow start.
    has_thrashed: bool,
    round: Option<Round>,
}

/// The attempts that have ended since the limit was last adjusted.
struct Round {
    began: Instant,
    attempts: u32,
    losses: u32,
    /// The commits since the last loss.
    streak: u32,
    /// How long those that committed had run, in all.
    useful: Duration,
}

impl Round {
    fn new(began: Instant) -> Self {
        Self { began, attempts: 0, losses: 0, streak: 0, useful: Duration::ZERO }
    }
}

impl Default for ByThroughput {
    fn default() -> Self {
        Self { limit: FIRST_LIMIT, has_thrashed: false, round: None }
    }
}

impl ByThroughput {
    pub fn limit(&self) -> usize {
        self.limit as usize
    }

    pub fn is_crowded(&self, writers: usize) -> bool {
        self.has_thrashed && writers > self.limit()
    }

    /// Notes an attempt that has just ended with so many inside, and adjusts the limit if that completes a round.
    pub fn learn(&mut self, outcome: Outcome, inside: usize, now: Instant) {
        let round = self.round.get_or_insert_with(|| Round::new(now));
        match outcome {
            Outcome::Committed(useful) => {
                (round.useful, round.streak) = (round.useful + useful, round.streak + 1)
            }
            Outcome::Lost => (round.losses, round.streak) = (round.losses + 1, 0),
            Outcome::Ended => return,
        }
        round.attempts += 1;
        let limit = if round.streak >= CALM {
            self.limit * QUICK_GROWTH
        } else if round.attempts < ROUND {
            return;
        } else if round.losses < TOO_MANY_LOSSES {
            self.limit * CAUTIOUS_GROWTH
        } else {
            self.has_thrashed = true;
            // By Little's law, this many were at useful work at any one time.
            let at_work = round.useful.div_duration_f32((now - round.began).max(Duration::from_micros(1)));
            let least = self.limit.min(inside as f32) * DEEPEST_CUT;
            (at_work * PERMITS_FOR_EACH_AT_WORK).clamp(least, self.limit * CAUTIOUS_GROWTH)
        };
        (self.limit, self.round) = (limit.clamp(LOWEST_LIMIT, HIGHEST_LIMIT), Some(Round::new(now)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WORK: Duration = Duration::from_millis(10);

    /// Ends some attempts of 200 writers, any two of which conflict with this probability if they overlap. Returns the
    /// commits for each `WORK` of time.
    fn run(steering: &mut ByThroughput, now: &mut Instant, conflict: f32, attempts: u32) -> f32 {
        let (mut rng, began, mut commits) = (fastrand::Rng::with_seed(1), *now, 0.0);
        for _ in 0..attempts {
            let inside = steering.limit().min(200);
            let is_lost = rng.f32() > (1.0 - conflict).powi(inside as i32 - 1);
            *now += WORK / inside as u32;
            commits += f32::from(!is_lost);
            steering.learn(if is_lost { Outcome::Lost } else { Outcome::Committed(WORK) }, inside, *now);
        }
        commits / (*now - began).div_duration_f32(WORK)
    }

    #[test]
    fn a_class_that_would_thrash_stays_near_its_best_rate_and_is_freed_once_its_conflicts_end() {
        let (mut steering, mut now) = (ByThroughput::default(), Instant::now());
        let best = (1..200).map(|inside| inside as f32 * 0.95_f32.powi(inside - 1)).fold(0.0, f32::max);
        let rate = run(&mut steering, &mut now, 0.05, 5000);
        assert!(rate > 0.8 * best && steering.is_crowded(200), "{rate} of {best}");
        run(&mut steering, &mut now, 0.0, 300);
        assert!(!steering.is_crowded(200), "{}", steering.limit());
    }

    #[test]
    fn a_class_that_seldom_loses_keeps_its_rate() {
        let (mut steering, mut now) = (ByThroughput::default(), Instant::now());
        let rate = run(&mut steering, &mut now, 0.000_1, 100_000);
        assert!(rate > 0.95 * 200.0, "{rate}");
    }
}
