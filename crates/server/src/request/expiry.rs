//! The time after which a commit must not take effect, since its client may have called its outcome unknown.
//!
//! Whoever looks for its rows from then on must get the final answer. So it is not ordered after that time, and if it was
//! ordered earlier and is still not durable, no transaction begins until it is settled.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Instant;

use pagefold_protocol::stopwatch::Reading;

#[cfg(test)]
thread_local! {
    /// The stopwatch of the simulated server that this thread is running.
    pub static SIMULATED: std::cell::Cell<Option<Reading>> = const { std::cell::Cell::new(None) };
}

/// What this process's stopwatch shows.
pub fn reading() -> Reading {
    #[cfg(test)]
    if let Some(reading) = SIMULATED.get() {
        return reading;
    }
    static START: LazyLock<(u64, Instant)> = LazyLock::new(|| (fastrand::u64(..), Instant::now()));
    Reading { stopwatch: START.0, millis: 0 }.after(START.1.elapsed())
}

/// A time on that stopwatch.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Expiry(u64);

impl Expiry {
    pub const NEVER: Self = Self(u64::MAX);

    /// A time on another server's counts as past.
    pub fn at(limit: Reading) -> Self {
        Self(if limit.stopwatch == reading().stopwatch { limit.millis } else { 0 })
    }

    pub fn has_passed(self) -> bool {
        self != Self::NEVER && self.0 <= reading().millis
    }
}

/// The first expiry among the commits that are ordered and not yet in the history. It is changed under the owner's lock.
pub struct FirstExpiry(AtomicU64);

impl Default for FirstExpiry {
    fn default() -> Self {
        Self(Expiry::NEVER.0.into())
    }
}

impl FirstExpiry {
    pub fn set(&self, pending: impl Iterator<Item = Expiry>) {
        self.0.store(pending.min().unwrap_or(Expiry::NEVER).0, SeqCst);
    }

    pub fn add(&self, expiry: Expiry) {
        self.0.fetch_min(expiry.0, SeqCst);
    }

    pub fn has_passed(&self) -> bool {
        Expiry(self.0.load(SeqCst)).has_passed()
    }
}
