//! Counting the commits that no driver has reported.
//!
//! The Python package repeats a request only if nothing was saved for it. Its drivers tell it of their commits, but any
//! `sqlite3` connection can commit too, and only the extension sees those.

use std::cell::Cell;
use std::sync::atomic::{AtomicU64, Ordering};

static OUTSIDE_REQUESTS: AtomicU64 = AtomicU64::new(0);

thread_local! {
    static IN_THREAD: Cell<u64> = const { Cell::new(0) };
    static IS_REPORTING: Cell<bool> = const { Cell::new(false) };
    /// How many requests it is serving. Greenlets share a thread, and end in any order.
    static REQUESTS: Cell<u64> = const { Cell::new(0) };
}

/// Notes that this thread has saved something, or may have.
pub fn note_commit() {
    if !IS_REPORTING.get() {
        IN_THREAD.set(IN_THREAD.get() + 1);
        if REQUESTS.get() == 0 {
            OUTSIDE_REQUESTS.fetch_add(1, Ordering::SeqCst);
        }
    }
}

/// Says that this thread begins or ends a request. What it commits meanwhile is no concern of other threads' requests.
#[unsafe(no_mangle)]
pub extern "C" fn pagefold_note_request(begins: bool) {
    REQUESTS.set(REQUESTS.get().saturating_add_signed(if begins { 1 } else { -1 }));
}

/// Says whether a driver reports what this thread commits from now on, and returns what was said before.
#[unsafe(no_mangle)]
pub extern "C" fn pagefold_set_reporting(is_reporting: bool) -> bool {
    IS_REPORTING.replace(is_reporting)
}

/// How many unreported commits this thread has made, or the whole process outside any request.
#[unsafe(no_mangle)]
pub extern "C" fn pagefold_unreported_commits(outside_requests: bool) -> u64 {
    if outside_requests { OUTSIDE_REQUESTS.load(Ordering::SeqCst) } else { IN_THREAD.get() }
}
