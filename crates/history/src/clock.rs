//! Where the time comes from.

use std::sync::LazyLock;
use std::time::{Duration, Instant, SystemTime};

use pagefold_format::Timestamp;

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

pub(crate) fn micros(duration: Duration) -> u64 {
    duration.as_micros().try_into().unwrap_or(u64::MAX)
}
