//! The threads of a process that wait where the cluster is stuck, or has been overloaded for a while.
//!
//! Only a few may wait out their busy timeouts there, and the rest are refused early, which frees them for other work. That
//! gains nothing if the application sends each of them straight back, so then it is left off for a while.

use std::cell::Cell;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant, UNIX_EPOCH};

use pagefold_format::DatabaseId;

use crate::lock;

/// No more may wait, nor more than half of a fixed pool of threads.
const MOST_WAITING: usize = 8;
/// An application whose threads have not ended for so many seconds is taken to have a fixed pool.
const POOL_IS_FIXED_AFTER: u64 = 10;
/// An application retries, if so many threads in a row have come back to the database that they were refused at.
const RETURNS_IN_A_ROW: usize = 32;
const RETRIES_FOR: Duration = Duration::from_secs(10);

thread_local! {
    /// Where this thread's last transaction was refused early.
    static REFUSED_AT: Cell<Option<DatabaseId>> = const { Cell::new(None) };
    static COUNTED: CountedThread = CountedThread::new();
}

/// The threads that have begun a transaction, and have not ended.
static THREADS: AtomicUsize = AtomicUsize::new(0);
/// When the last of them ended, in seconds since 1970.
static LAST_END: AtomicU64 = AtomicU64::new(0);

fn seconds() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

fn most_waiting() -> usize {
    let is_fixed = seconds().abs_diff(LAST_END.load(Relaxed)) > POOL_IS_FIXED_AFTER;
    if is_fixed { (THREADS.load(Relaxed) / 2).clamp(1, MOST_WAITING) } else { MOST_WAITING }
}

struct CountedThread;

impl CountedThread {
    fn new() -> Self {
        THREADS.fetch_add(1, Relaxed);
        Self
    }
}

impl Drop for CountedThread {
    fn drop(&mut self) {
        THREADS.fetch_sub(1, Relaxed);
        LAST_END.store(seconds(), Relaxed);
    }
}

#[derive(Default)]
pub struct Crowd {
    waiting: AtomicUsize,
    /// How many have come back in a row, and when that was last enough.
    returns: Mutex<(usize, Option<Instant>)>,
}

/// One thread's right to wait.
pub struct Permit(Arc<Crowd>);

impl Crowd {
    /// `None` if enough are waiting.
    pub fn join(self: &Arc<Self>) -> Option<Permit> {
        let most = most_waiting();
        let counted = self.waiting.fetch_update(Relaxed, Relaxed, |it| (it < most).then_some(it + 1));
        counted.ok().map(|_| Permit(self.clone()))
    }

    pub fn do_refusals_help(&self) -> bool {
        lock(&self.returns).1.is_none_or(|seen| seen.elapsed() > RETRIES_FOR)
    }

    pub fn note_refusal(&self, database: DatabaseId) {
        REFUSED_AT.set(Some(database));
    }

    /// This thread is beginning a transaction.
    pub fn note_begin(&self, database: DatabaseId) {
        _ = COUNTED.try_with(|_| ());
        let Some(refused_at) = REFUSED_AT.take() else { return };
        let (count, seen) = &mut *lock(&self.returns);
        *count = if refused_at == database { *count + 1 } else { 0 };
        if *count >= RETURNS_IN_A_ROW {
            *seen = Some(Instant::now());
        } else if *count == 0 {
            *seen = None;
        }
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.0.waiting.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
#[test]
fn refusals_stop_only_if_they_free_no_thread() {
    let crowd = Crowd::default();
    let refuse_and_begin = |next| {
        crowd.note_refusal(DatabaseId(1));
        crowd.note_begin(DatabaseId(next));
        crowd.do_refusals_help()
    };
    assert!((1..=100).all(|count| refuse_and_begin(if count % 10 == 0 { 2 } else { 1 })));
    assert_eq!((0..100).filter(|_| refuse_and_begin(1)).count(), RETURNS_IN_A_ROW - 1);
}
