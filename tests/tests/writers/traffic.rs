//! Writers in the background.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use pagefold_tests::{Pagefold, retry};

const WRITERS: usize = 6;

/// Transfers between accounts, each of which replaces one of 100 letters with one of another length.
#[derive(Default)]
pub struct Traffic {
    commits: AtomicU64,
    is_over: AtomicBool,
}

/// Stops the writers, even if the test panics.
struct Stop<'a>(&'a Traffic);

impl Traffic {
    /// Runs a test once the traffic flows.
    pub fn during<T>(pagefold: &Pagefold, test: impl FnOnce(&Self) -> T) -> T {
        let traffic = Self::default();
        thread::scope(|scope| {
            let _stop = Stop(&traffic);
            for _ in 0..WRITERS {
                scope.spawn(|| traffic.write(pagefold));
            }
            traffic.wait_for(50);
            test(&traffic)
        })
    }

    /// Waits for this many more commits.
    pub fn wait_for(&self, commits: u64) {
        let (goal, deadline) =
            (self.commits.load(Relaxed) + commits, Instant::now() + Duration::from_secs(180));
        while self.commits.load(Relaxed) < goal {
            assert!(Instant::now() < deadline, "the traffic has stopped");
            thread::sleep(Duration::from_millis(1));
        }
    }

    fn write(&self, pagefold: &Pagefold) {
        let db = pagefold.open("db");
        while !self.is_over.load(Relaxed) {
            let sql = transfer();
            retry(&db, || db.execute_batch(&sql));
            self.commits.fetch_add(1, Relaxed);
        }
    }
}

impl Drop for Stop<'_> {
    fn drop(&mut self) {
        self.0.is_over.store(true, Relaxed);
    }
}

/// One of the traffic's transactions.
pub fn transfer() -> String {
    let (from, to) = (fastrand::u32(1..=200), fastrand::u32(1..=200));
    let (letter, length) = (fastrand::u32(1..=100), fastrand::u32(..20_000));
    format!(
        "BEGIN IMMEDIATE; \
         UPDATE accounts SET balance = balance - 1 WHERE id = {from}; \
         UPDATE accounts SET balance = balance + 1 WHERE id = {to}; \
         REPLACE INTO letters VALUES ({letter}, zeroblob({length})); \
         COMMIT;"
    )
}
