//! A time that doubles with each failure, and starts afresh after a while without one.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

pub struct Backoff {
    least: Duration,
    most: Duration,
    /// The time that it has grown to, and when.
    grown: Mutex<Option<(Duration, Instant)>>,
}

impl Backoff {
    /// So many times the longest wait passes before failures are forgotten.
    const MEMORY: u32 = 6;

    pub fn new(least: Duration, most: Duration) -> Self {
        Self { least, most, grown: Mutex::default() }
    }

    pub fn current(&self) -> Duration {
        let grown = self.grown.lock().filter(|(_, when)| when.elapsed() < self.most * Self::MEMORY);
        grown.map_or(self.least, |(time, _)| time)
    }

    /// Has it be at least twice what something has just taken.
    pub fn allow_for(&self, took: Duration) {
        let (current, wanted) = (self.current(), self.most.min(took * 2));
        if wanted > self.least.max(current / 2) {
            *self.grown.lock() = Some((wanted.max(current), Instant::now()));
        }
    }

    pub fn double(&self) {
        let doubled = self.most.min(self.current() * 2);
        *self.grown.lock() = Some((doubled, Instant::now()));
    }
}
