//! How much of the time the serial part is judging requests.

use std::time::{Duration, Instant};

use crate::metrics::counters::SERIAL_TIME;

const PERIOD: Duration = Duration::from_millis(100);
/// Beyond this share of a period, a thread of its own is worth its cost.
const BUSY: f32 = 0.45;

pub struct Load {
    since: Instant,
    worked: Duration,
    /// For tests: whether any work counts as busy.
    is_forced: bool,
}

impl Load {
    pub fn new(now: Instant, is_forced: bool) -> Self {
        Self { since: now, worked: Duration::ZERO, is_forced }
    }

    /// Counts a visit.
    pub fn add(&mut self, began: Instant, ended: Instant) {
        self.worked += ended - began;
    }

    /// Ends the period if it is over, and says whether it was a busy one.
    pub fn has_been_busy(&mut self, now: Instant) -> bool {
        if now < self.since + PERIOD {
            return false;
        }
        let (period, worked) =
            (now - std::mem::replace(&mut self.since, now), std::mem::take(&mut self.worked));
        SERIAL_TIME.inc_by(worked.as_secs_f64());
        self.is_forced || worked > period.mul_f32(BUSY)
    }
}
