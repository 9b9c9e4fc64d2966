//! The threads that the client starts in somebody else's process.

use std::io;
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
