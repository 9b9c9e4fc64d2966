//! Limiting the time that one tenant's long requests take from the threads that all tenants share.
//!
//! A thread can't leave a request half done, so taking turns does not help against a tenant whose every request is as
//! long as one may be. This measures each request, whatever its kind, and has a tenant wait whose long ones take more
//! than its share. Ordinary requests are far shorter, and are never counted, however many there are.

use std::cell::Cell;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use tokio::sync::Semaphore;

use crate::metrics::counters::LONG_REQUESTS;

/// A request that takes more processor time than this is long.
const LONG: Duration = Duration::from_millis(2);
/// A tenant's long requests may take one part in this many of one core's time.
const SHARE: u32 = 4;
/// After a pause they may take this much at once.
const BURST: Duration = Duration::from_millis(100);
/// Reading a thread's processor time takes a system call, so a reading is used for this long.
const READING_LASTS: Duration = Duration::from_millis(1);
/// While another tenant writes, a tenant may have so much on its way into the log, whichever databases it is for. Small commits
/// don't count, and a large one takes all of it.
pub const LOG_BYTES: u32 = 128 << 10;

thread_local! {
    /// When this thread's processor time was last read, and what it was.
    static READING: Cell<Option<(Instant, Duration)>> = const { Cell::new(None) };
    /// How much of that time has been looked at, so that work within other work is counted once.
    static COUNTED: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// One tenant's account of its long requests.
pub struct Throttle {
    created: Instant,
    /// When its share will have covered all of them so far, in microseconds after that.
    paid_at: AtomicU64,
    /// What is free of its [`LOG_BYTES`].
    pub log_bytes: Semaphore,
}

/// Measures some work that stays on one thread.
pub struct Stopwatch {
    began: Instant,
    processor_time: Duration,
}

impl Default for Throttle {
    fn default() -> Self {
        Self {
            created: Instant::now(),
            paid_at: AtomicU64::new(0),
            log_bytes: Semaphore::new(LOG_BYTES as usize),
        }
    }
}

impl Throttle {
    /// How long the tenant must wait before its next request, if it must.
    pub fn delay(&self) -> Option<Duration> {
        let paid_at = Duration::from_micros(self.paid_at.load(Relaxed));
        let due = paid_at.checked_sub(BURST * SHARE)?;
        due.checked_sub(self.created.elapsed())
    }

    /// Returns once it need not.
    pub async fn wait(&self) {
        while let Some(delay) = self.delay() {
            tokio::time::sleep(delay).await;
        }
    }

    /// Whether nothing would be lost by forgetting it.
    pub fn is_paid(&self) -> bool {
        Duration::from_micros(self.paid_at.load(Relaxed)) <= self.created.elapsed()
    }

    /// Counts the work that a stopwatch has measured. A thread that waited for a lock or for the processor was not
    /// working, so a crowded machine throttles nobody.
    pub fn count(&self, watch: Stopwatch) {
        let passed = watch.elapsed();
        if passed > LONG {
            let now = processor_time();
            self.charge(passed.min(now - COUNTED.replace(now).max(watch.processor_time)));
        }
    }

    /// Counts one request that took so much processor time.
    pub fn charge(&self, work: Duration) {
        if work > LONG {
            let [now, cost] = [self.created.elapsed(), work * SHARE].map(|time| time.as_micros() as u64);
            self.paid_at.fetch_max(now, Relaxed);
            self.paid_at.fetch_add(cost, Relaxed);
            LONG_REQUESTS.inc();
        }
    }
}

/// Lets other tasks run, for as long as a tenant has to wait.
pub async fn give_way(throttle: Option<&Throttle>) {
    tokio::task::yield_now().await;
    if let Some(throttle) = throttle {
        throttle.wait().await;
    }
}

/// Does some work, and counts it if there is a throttle.
pub fn measure<T>(throttle: Option<&Throttle>, work: impl FnOnce() -> T) -> T {
    let (watch, result) = (throttle.map(|_| Stopwatch::start()), work());
    if let Some((throttle, watch)) = throttle.zip(watch) {
        throttle.count(watch);
    }
    result
}

impl Stopwatch {
    pub fn start() -> Self {
        let began = Instant::now();
        let recent = READING.get().filter(|(at, _)| began - *at < READING_LASTS);
        let reading = recent.unwrap_or_else(|| (began, processor_time()));
        READING.set(Some(reading));
        Self { began, processor_time: reading.1 }
    }

    pub fn elapsed(&self) -> Duration {
        self.began.elapsed()
    }
}

fn processor_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("processor time is not negative")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Keeps this thread busy for so much processor time.
    fn work_for(time: Duration) {
        let end = processor_time() + time;
        while processor_time() < end {}
    }

    #[test]
    fn only_long_requests_beyond_a_burst_are_paid_for() {
        let throttle = Throttle::default();
        (0..100_000).for_each(|_| throttle.charge(LONG));
        throttle.charge(BURST);
        assert_eq!(throttle.delay(), None);
        throttle.charge(Duration::from_secs(100));
        assert!(throttle.delay() > Some(Duration::from_secs(300)));
    }

    #[test]
    fn work_within_other_work_is_counted_once() {
        let (inner, outer) = (Throttle::default(), Throttle::default());
        measure(Some(&outer), || measure(Some(&inner), || work_for(5 * LONG)));
        assert_eq!([inner, outer].map(|throttle| throttle.paid_at.into_inner() > 0), [true, false]);
    }

    #[test]
    fn work_counts_and_waiting_does_not() {
        for (authorization, counts) in [(std::thread::sleep as fn(Duration), false), (work_for, true)] {
            let (throttle, watch) = (Throttle::default(), Stopwatch::start());
            authorization(5 * LONG);
            throttle.count(watch);
            assert_eq!(throttle.paid_at.load(Relaxed) > 0, counts);
        }
    }
}
