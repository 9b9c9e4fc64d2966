//! Which of a database's relays are too slow for its clients just now.
//!
//! A writer keeps its locks and its id while its requests pass a relay, so the slowest relay sets the pace of all. One that takes
//! much longer than the typical one *rests*: it stays attached, and clients are not told of it. An idle relay looks quicker than
//! it is, so it is judged by its old delay until its rest is over, and each rest is longer than the last.
//! journal/slow-relays.md has the figures.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::assessment::median;
use super::relaying::FEWEST;

/// A relay's delay is what all but two of so many measurements have reached. A few stalls say little of the next second.
const MEASUREMENTS: usize = 8;
const PASSED_OVER: usize = 2;
/// It is slow if that is so many times the typical relay's, and so many seconds more.
const SLOW: f32 = 1.5;
const LEAST_EXCESS: f32 = 0.003;
/// One that is so slow rests though the others have no room for its clients.
const UNBEARABLE: f32 = 8.0;
/// A resting relay's delay counts so many times, or one near the limit would come and go.
const RELUCTANCE: f32 = 1.2;
/// No more than one in so many rests.
const ONE_IN: usize = 3;
const FIRST_REST: Duration = Duration::from_secs(2);
const LONGER_EACH_TIME: u32 = 4;
const LONGEST_REST: Duration = Duration::from_secs(32);
const LONG_REST: Duration = Duration::from_secs(10);
/// After so long at work, a relay's next rest is a first one.
const FORGIVEN_AFTER: Duration = Duration::from_secs(30);

/// Those of one database's relays.
#[derive(Default)]
pub struct Paces(BTreeMap<String, Pace>);

#[derive(Default)]
struct Pace {
    /// In seconds, the latest last.
    delays: VecDeque<f32>,
    is_resting: bool,
    last_rest: Option<Rest>,
}

struct Rest {
    /// The delay that has brought it about.
    delay: f32,
    length: Duration,
    until: Duration,
}

impl Pace {
    fn delay(&self) -> Option<f32> {
        let mut all = Vec::from_iter(self.delays.iter().copied());
        (all.len() == MEASUREMENTS).then(|| *all.select_nth_unstable_by(PASSED_OVER, f32::total_cmp).1)
    }

    /// The delay that its clients are likely to meet.
    fn expected(&self, now: Duration) -> Option<f32> {
        let (delay, rest) = (self.delay()?, self.last_rest.as_ref().filter(|_| self.is_resting));
        Some(rest.map_or(delay, |it| RELUCTANCE * if now < it.until { delay.max(it.delay) } else { delay }))
    }

    fn rest(&mut self, now: Duration) {
        let last = self.last_rest.take().filter(|it| now < it.until + FORGIVEN_AFTER);
        let length = last.map_or(FIRST_REST, |it| LONGEST_REST.min(it.length * LONGER_EACH_TIME));
        self.last_rest = self.delay().map(|delay| Rest { delay, length, until: now + length });
    }
}

impl Paces {
    /// Takes in each attached relay's delay since the last call, which should be a quarter of a second ago. The others have room for
    /// the clients of `spare` of them.
    pub fn review(
        &mut self,
        now: Duration,
        delays: impl Iterator<Item = (String, Option<Duration>)>,
        spare: usize,
    ) {
        let mut before = std::mem::take(&mut self.0);
        for (address, delay) in delays {
            let mut pace = before.remove(&address).unwrap_or_default();
            pace.delays.extend(delay.map(|it| it.as_secs_f32()));
            pace.delays.drain(..pace.delays.len().saturating_sub(MEASUREMENTS));
            self.0.insert(address, pace);
        }
        let typical = median(self.0.values().filter(|it| !it.is_resting).filter_map(Pace::delay));
        let limit = (SLOW * typical).max(typical + LEAST_EXCESS);
        let most = (self.0.len() / ONE_IN).min(self.0.len().saturating_sub(FEWEST));
        let mut all = Vec::from_iter(self.0.values_mut().filter_map(|it| Some((it.expected(now)?, it))));
        all.sort_by(|one, other| other.0.total_cmp(&one.0));
        for (place, (delay, pace)) in all.into_iter().enumerate() {
            let is_slow =
                place < most && delay > limit && place < spare.max(usize::from(delay > UNBEARABLE * typical));
            if !std::mem::replace(&mut pace.is_resting, is_slow) && is_slow {
                pace.rest(now);
            }
        }
    }

    /// The addresses of those that rest.
    pub fn resting(&self) -> Vec<String> {
        self.0.iter().filter(|(_, it)| it.is_resting).map(|(address, _)| address.clone()).collect()
    }

    /// The one that has rested for longest, if that is more than any spell of work of its own would explain.
    pub fn slowest(&self, now: Duration) -> Option<String> {
        let began =
            |it: &Pace| it.last_rest.as_ref().filter(|_| it.is_resting).map(|it| it.until - it.length);
        let (began, address) = self.0.iter().filter_map(|(address, it)| Some((began(it)?, address))).min()?;
        (now >= began + LONG_REST).then(|| address.clone())
    }

    /// Each relay's delay, in milliseconds.
    pub fn delays(&self) -> BTreeMap<&str, u32> {
        self.0.iter().filter_map(|(address, it)| Some((&**address, (1e3 * it.delay()?) as u32))).collect()
    }
}

#[cfg(test)]
mod tests;
