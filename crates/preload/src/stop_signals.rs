//! Letting a program be stopped while one of its calls waits for the cluster.
//!
//! Most handlers only set a flag, which the program would not see until the call returned. Nor can the call fail, since that
//! would be taken for a missing file. So these signals end the process meanwhile, as if it had no handler.

use std::mem::zeroed;
use std::ptr::{null, null_mut};
use std::time::Duration;

/// While it lives, this thread takes those that the program handles and does not block.
pub struct StopSignals {
    taken: libc::sigset_t,
}

impl StopSignals {
    pub fn take() -> Self {
        // SAFETY: zeros are valid for these types, and the calls only read or fill them.
        unsafe {
            let (mut taken, mut blocked, mut action) = (zeroed(), zeroed(), zeroed::<libc::sigaction>());
            libc::pthread_sigmask(libc::SIG_BLOCK, null(), &raw mut blocked);
            for signal in [libc::SIGINT, libc::SIGTERM] {
                libc::sigaction(signal, null(), &raw mut action);
                let is_handled = ![libc::SIG_IGN, libc::SIG_DFL].contains(&action.sa_sigaction);
                if is_handled && libc::sigismember(&raw const blocked, signal) == 0 {
                    libc::sigaddset(&raw mut taken, signal);
                }
            }
            libc::pthread_sigmask(libc::SIG_BLOCK, &raw const taken, null_mut());
            Self { taken }
        }
    }

    /// Sleeps, or ends the process if one has come.
    pub fn sleep(&self, time: Duration) {
        let time = libc::timespec { tv_sec: time.as_secs() as _, tv_nsec: time.subsec_nanos().into() };
        // SAFETY: both pointers are valid.
        unsafe {
            if let signal @ 1.. = libc::sigtimedwait(&raw const self.taken, null_mut(), &raw const time) {
                libc::signal(signal, libc::SIG_DFL);
                libc::pthread_sigmask(libc::SIG_UNBLOCK, &raw const self.taken, null_mut());
                libc::raise(signal);
                // The first process of a container outlives that.
                libc::_exit(128 + signal);
            }
        }
    }
}

impl Drop for StopSignals {
    fn drop(&mut self) {
        // SAFETY: the set is valid.
        unsafe { libc::pthread_sigmask(libc::SIG_UNBLOCK, &raw const self.taken, null_mut()) };
    }
}
