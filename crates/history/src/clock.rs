//! Where the time comes from.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant, SystemTime};

use pagefold_format::Timestamp;
use parking_lot::Mutex;

/// A machine's two clocks.
pub trait Clock: Send + Sync + 'static {
    /// The date and time. It may be wrong, and may jump either way.
    fn wall(&self) -> Timestamp;

    /// The time since some moment in this process. It never jumps.
    fn steady(&self) -> Duration;
}

/// The operating system's clocks.
pub struct SystemClock;

impl Clock for SystemClock {
    fn wall(&self) -> Timestamp {
        Timestamp(micros(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()))
    }

    fn steady(&self) -> Duration {
        static START: LazyLock<Instant> = LazyLock::new(Instant::now);
        START.elapsed()
    }
}

/// A time that has come even if this machine's wall clock is wrong.
pub struct TrustedClock {
    clock: Arc<dyn Clock>,
    /// The last evidence, and the steady clock when it arrived.
    seen: Mutex<Option<(Timestamp, Duration)>>,
    /// Whether another machine has given evidence.
    is_seconded: AtomicBool,
}

impl TrustedClock {
    pub(crate) fn new(clock: Arc<dyn Clock>) -> Self {
        Self { clock, seen: Mutex::default(), is_seconded: false.into() }
    }

    /// Takes a time that another machine's clock has shown.
    pub fn second(&self, time: Timestamp) {
        self.set(time);
        self.is_seconded.store(true, Relaxed);
    }

    /// The wall clock, but no later than the other machines' clocks, if there are any.
    pub fn agreed(&self) -> Timestamp {
        self.now().filter(|_| !self.is_alone()).unwrap_or_else(|| self.clock.wall())
    }

    /// Whether it has only this machine's clock to go by.
    pub(crate) fn is_alone(&self) -> bool {
        !self.is_seconded.load(Relaxed)
    }

    /// Goes back to a time, if it is past it.
    pub(crate) fn go_back_to(&self, time: Timestamp) {
        self.set(self.now().map_or(time, |now| now.min(time)));
    }

    /// Takes a time that an earlier trusted clock gave.
    pub fn set(&self, time: Timestamp) {
        *self.seen.lock() = Some((time.min(self.clock.wall()), self.clock.steady()));
    }

    /// That time, plus what has passed since.
    pub fn now(&self) -> Option<Timestamp> {
        let (time, at) = (*self.seen.lock())?;
        Some(Timestamp(time.0 + micros(self.clock.steady().saturating_sub(at))).min(self.clock.wall()))
    }
}

pub(crate) fn micros(duration: Duration) -> u64 {
    duration.as_micros().try_into().unwrap_or(u64::MAX)
}
