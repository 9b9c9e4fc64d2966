//! The limit of a class that is validated by rows, which only keeps it from thrashing.
//!
//! Its conflicts are real, so some losses may be the price of any concurrency at all. A class that loses much is therefore
//! cut down to a little over twice as many transactions as are doing useful work. That is about where throughput peaks if
//! waste grows in step with concurrency.
//!
//! Locks turn losses into waits, and those can thrash too. A line for a row whose holder is at work wastes nothing, however
//! long it is. But a row whose holder waits for another row serves nobody. That is a *jam*, and a class that is often in one
//! gets fewer permits.

use std::time::{Duration, Instant};

use super::Outcome;
use crate::scheduling::tuning::row_concurrency::*;

pub struct ByThroughput {
    limit: f32,
    /// Until a round has had too many losses, the limit grows as TCP's window does in slow start.
    has_thrashed: bool,
    /// How many rounds in a row have ended in calm.
    calm_rounds: u8,
    round: Option<Round>,
}

/// The attempts that have ended since the limit was last adjusted.
struct Round {
    began: Instant,
    attempts: u32,
    losses: u32,
    jams: u32,
    /// The commits since the last loss or jam.
    streak: u32,
    /// How long those that committed had run, in all.
    useful: Duration,
}

impl Round {
    fn new(began: Instant) -> Self {
        Self { began, attempts: 0, losses: 0, jams: 0, streak: 0, useful: Duration::ZERO }
    }

    /// The share of the permits in use that its jams leave, if it has had too many.
    fn share_after_jams(&self) -> Option<f32> {
        let share = (JAMS_ALLOWED / self.jams as f32).sqrt();
        (share < 1.0).then_some(share)
    }
}

impl Default for ByThroughput {
    fn default() -> Self {
        Self { limit: FIRST_LIMIT, has_thrashed: false, calm_rounds: 0, round: None }
    }
}

impl ByThroughput {
    pub fn limit(&self) -> usize {
        self.limit as usize
    }

    pub fn is_crowded(&self, writers: usize) -> bool {
        self.has_thrashed && writers > self.limit()
    }

    pub fn note_jam(&mut self) {
        self.round.iter_mut().for_each(|round| (round.jams, round.streak) = (round.jams + 1, 0));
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
        let in_use = self.limit.min(inside as f32);
        let limit = if round.streak >= CALM {
            let may_be_luck = self.has_thrashed && self.calm_rounds < CALM_ROUNDS;
            self.limit * if may_be_luck { CAUTIOUS_GROWTH } else { QUICK_GROWTH }
        } else if round.attempts < ROUND {
            return;
        } else if round.losses < TOO_MANY_LOSSES {
            self.limit * CAUTIOUS_GROWTH
        } else {
            self.has_thrashed = true;
            // By Little's law, this many were at useful work at any one time.
            let at_work = round.useful.div_duration_f32((now - round.began).max(Duration::from_micros(1)));
            let least = in_use * DEEPEST_CUT;
            (at_work * PERMITS_FOR_EACH_AT_WORK).clamp(least, self.limit * CAUTIOUS_GROWTH)
        };
        let limit = round.share_after_jams().map_or(limit, |share| limit.min(in_use * share));
        self.has_thrashed |= limit < self.limit;
        self.calm_rounds = if round.streak >= CALM { self.calm_rounds.saturating_add(1) } else { 0 };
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
    fn a_class_that_never_loses_is_limited_by_its_jams() {
        let (mut steering, mut rng) = (ByThroughput::default(), fastrand::Rng::with_seed(1));
        for _ in 0..5000 {
            let inside = steering.limit().min(200);
            if rng.f32() < (inside as f32 / 40.0).powi(2) {
                steering.note_jam();
            }
            steering.learn(Outcome::Committed(WORK), inside, Instant::now());
            assert!((12..=40).contains(&steering.limit()), "{}", steering.limit());
        }
    }

    #[test]
    fn a_class_that_seldom_loses_keeps_its_rate() {
        let (mut steering, mut now) = (ByThroughput::default(), Instant::now());
        let rate = run(&mut steering, &mut now, 0.000_1, 100_000);
        assert!(rate > 0.95 * 200.0, "{rate}");
    }
}
