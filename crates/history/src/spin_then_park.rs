//! Locks that are held for microseconds, by threads that can't afford to sleep.
//!
//! Waking a thread takes ten times as long as these locks are held, more on a virtual machine, and the thread
//! that wakes it pays too. Once one waiter sleeps, more arrive than leave. parking_lot gives up after about a
//! microsecond and has no setting for it. journal/hand-over.md has the measurements.

use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard, RwLock, RwLockReadGuard, RwLockWriteGuard};

/// Past this, the holder has probably lost its processor.
const SPIN: Duration = Duration::from_micros(200);

/// A lock whose waiters spin for a while before they sleep.
pub struct SpinThenPark<L>(L);

impl<L> SpinThenPark<L> {
    /// Wraps a lock.
    pub fn new(lock: L) -> Self {
        Self(lock)
    }

    pub(crate) fn into_inner(self) -> L {
        self.0
    }
}

impl<T> SpinThenPark<Mutex<T>> {
    /// Locks it.
    pub fn lock(&self) -> MutexGuard<'_, T> {
        spin(|| self.0.try_lock()).unwrap_or_else(|| self.0.lock())
    }
}

impl<T> SpinThenPark<RwLock<T>> {
    /// Locks it for reading.
    pub fn read(&self) -> RwLockReadGuard<'_, T> {
        spin(|| self.0.try_read()).unwrap_or_else(|| self.0.read())
    }

    /// Locks it for writing.
    pub fn write(&self) -> RwLockWriteGuard<'_, T> {
        spin(|| self.0.try_write()).unwrap_or_else(|| self.0.write())
    }
}

fn spin<G>(attempt: impl Fn() -> Option<G>) -> Option<G> {
    attempt().or_else(|| {
        let start = Instant::now();
        std::iter::repeat_with(std::hint::spin_loop)
            .take_while(|()| start.elapsed() < SPIN.min(Duration::from_micros({ static V: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| std::env::var("TRIAL_SPIN").map_or(200, |it| it.parse().unwrap())); *V })))
            .find_map(|()| attempt())
    })
}
