//! Room for work that may not fit on the stack of the application's thread.

use std::ops::Range;
use std::sync::{Arc, Mutex, mpsc};
use std::time::Duration;

use super::background;
use crate::lock;

/// A TLS handshake takes some 40 KB.
const ENOUGH: usize = 64 << 10;
/// One of SQLite's calls takes under 24 KB without that. The application's callbacks should leave its stack only if they must.
const ENOUGH_FOR_A_CALL: usize = 32 << 10;
const SPARE: usize = 256 << 10;
/// No thread gets to its work while a library's constructor is running, and that may be our caller.
const LONGEST_START: Duration = Duration::from_secs(2);
const STEPS: u32 = 20;

/// Does the work on a thread of its own if this one is known to be short of stack. Any other caller does it itself, as does
/// one whose thread fails to start. A thread that takes the work has ended when this returns, so a later fork inherits
/// none of its locks.
pub fn with_room<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    let Some(own) = room().filter(|&room| room < ENOUGH) else { return work() };
    let (waiting, (taken, was_taken)) = (Arc::new(Mutex::new(Some(work))), mpsc::channel::<()>());
    let offered = waiting.clone();
    let thread = background::spawn(move || {
        // A program's thread-local data comes out of each stack, and may leave this one less than its caller.
        let work = room().is_none_or(|room| room > own).then(|| lock(&offered).take()).flatten();
        drop(taken);
        work.map(|work| work())
    });
    // In steps, so that a pause of the whole process costs only one.
    _ = (0..STEPS)
        .find(|_| was_taken.recv_timeout(LONGEST_START / STEPS) != Err(mpsc::RecvTimeoutError::Timeout));
    let left = lock(&waiting).take();
    let outcome = left.map(|work| work()).or_else(|| thread.ok()?.join().ok()?);
    outcome.expect("the thread that took the work has done it")
}

/// Does the work on this thread, and on a stack of our own if the thread's is known to be too short for it.
#[inline]
pub fn on_enough_stack<T>(work: impl FnOnce() -> T) -> T {
    if room().is_some_and(|room| room < ENOUGH_FOR_A_CALL) { stacker::grow(SPARE, work) } else { work() }
}

/// How many bytes are left on this thread's stack. A coroutine's is elsewhere, and gives `None`.
fn room() -> Option<usize> {
    thread_local!(static BOUNDS: Option<Range<usize>> = bounds());
    let here = 0;
    let here = (&raw const here).addr();
    BOUNDS.with(|it| Some(here - it.as_ref().filter(|it| it.contains(&here))?.start))
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
fn bounds() -> Option<Range<usize>> {
    use nix::libc;

    let (mut attributes, mut lowest, mut size) = (std::mem::MaybeUninit::uninit(), std::ptr::null_mut(), 0);
    // SAFETY: the attributes are read and destroyed only if they have been filled in.
    let is_known = unsafe {
        if libc::pthread_getattr_np(libc::pthread_self(), attributes.as_mut_ptr()) != 0 {
            return None;
        }
        let code = libc::pthread_attr_getstack(attributes.as_ptr(), &mut lowest, &mut size);
        libc::pthread_attr_destroy(attributes.as_mut_ptr());
        code == 0
    };
    is_known.then(|| lowest.addr()..lowest.addr() + size)
}

#[cfg(not(target_os = "linux"))]
fn bounds() -> Option<Range<usize>> {
    None
}
