//! How long a server's threads have worked on one database's requests. Placement divides the server's processor time by it.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// A longer stretch has most likely waited for a core or a lock.
const LONGEST_STRETCH: Duration = Duration::from_millis(5);

thread_local! {
    /// Up to when this thread's time has been counted, so that work within other work is counted once.
    static COUNTED_UNTIL: Cell<Option<Instant>> = const { Cell::new(None) };
}

#[derive(Default)]
pub struct WorkTime {
    nanos: AtomicU64,
}

impl WorkTime {
    pub fn total(&self) -> Duration {
        Duration::from_nanos(self.nanos.load(Relaxed))
    }

    pub fn add(&self, time: Duration) {
        self.nanos.fetch_add(time.as_nanos() as u64, Relaxed);
    }

    /// Does some work, and counts it.
    pub fn count<T>(&self, work: impl FnOnce() -> T) -> T {
        let (began, result, ended) = (Instant::now(), work(), Instant::now());
        let from = COUNTED_UNTIL.replace(Some(ended)).map_or(began, |counted| counted.max(began));
        self.add((ended - from).min(LONGEST_STRETCH));
        result
    }

    /// The same for a task, each time that it runs.
    pub async fn count_task<T>(&self, mut task: Pin<&mut impl Future<Output = T>>) -> T {
        poll_fn(|context| self.count(|| task.as_mut().poll(context))).await
    }
}
