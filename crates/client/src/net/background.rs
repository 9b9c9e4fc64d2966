//! The threads that the client starts in somebody else's process.

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::thread::{self, JoinHandle};

use nix::sys::signal::{SigSet, SigmaskHow, Signal};

/// A thread raises these itself. Were they blocked, the process would die without its handler being called.
const FAULTS: [Signal; 5] = [Signal::SIGSEGV, Signal::SIGBUS, Signal::SIGFPE, Signal::SIGILL, Signal::SIGSYS];

/// Starts a thread that takes none of the application's signals.
///
/// The kernel gives a signal to any thread that has not blocked it. So a program that blocks `SIGTERM` round some work
/// would otherwise be killed through us. A thread starts with its creator's mask, which leaves no moment for that.
pub fn spawn<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> io::Result<JoinHandle<T>> {
    let mut blocked = SigSet::all();
    FAULTS.into_iter().for_each(|fault| blocked.remove(fault));
    let own = blocked.thread_swap_mask(SigmaskHow::SIG_BLOCK)?;
    let thread = thread::Builder::new().name("pagefold".into()).spawn(work);
    own.thread_set_mask()?;
    thread
}

/// The same for a loop that nobody else would start again. After a panic it begins anew, so it must first sleep.
pub fn spawn_loop(run: impl Fn() + Send + 'static) -> io::Result<JoinHandle<()>> {
    spawn(move || while catch_unwind(AssertUnwindSafe(&run)).is_err() {})
}

#[test]
fn a_loop_outlasts_a_panic() {
    use std::sync::atomic::{AtomicU32, Ordering::SeqCst};
    static RUNS: AtomicU32 = AtomicU32::new(0);
    spawn_loop(|| assert!(RUNS.fetch_add(1, SeqCst) > 0, "a bug")).unwrap().join().unwrap();
    assert_eq!(RUNS.load(SeqCst), 2);
}
