//! Counting the commits that no driver has reported.
//!
//! The Python package repeats a request only if nothing was saved for it. Its drivers tell it of their commits, but any
//! `sqlite3` connection can commit too, and only the extension sees those.

use std::cell::Cell;
use std::sync::atomic::{AtomicU64, Ordering};

static IN_PROCESS: AtomicU64 = AtomicU64::new(0);

thread_local! {
    static IN_THREAD: Cell<u64> = const { Cell::new(0) };
    static IS_REPORTING: Cell<bool> = const { Cell::new(false) };
}

/// Notes that this thread has saved something, or may have.
pub fn note_commit() {
    if !IS_REPORTING.get() {
        IN_THREAD.set(IN_THREAD.get() + 1);
        IN_PROCESS.fetch_add(1, Ordering::SeqCst);
    }
}

/// Says whether a driver reports what this thread commits from now on, and returns what was said before.
#[unsafe(no_mangle)]
pub extern "C" fn pagefold_set_reporting(is_reporting: bool) -> bool {
    IS_REPORTING.replace(is_reporting)
}

/// How many unreported commits this thread has made, or the whole process.
#[unsafe(no_mangle)]
pub extern "C" fn pagefold_unreported_commits(in_process: bool) -> u64 {
    if in_process { IN_PROCESS.load(Ordering::SeqCst) } else { IN_THREAD.get() }
}
