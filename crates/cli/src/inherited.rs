//! What this process was started with, and Rust's runtime changes before `main`.
//!
//! It ignores SIGPIPE, and makes that fatal for any program that it runs. It opens `/dev/null` for each standard stream that is closed.

#![allow(unsafe_code)]

use std::mem::MaybeUninit;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::ptr;
use std::sync::OnceLock;

use nix::libc;

#[derive(Clone, Copy)]
struct Inherited {
    ignores_sigpipe: bool,
    is_closed: [bool; 3],
}

static INHERITED: OnceLock<Inherited> = OnceLock::new();

#[used]
#[unsafe(link_section = ".init_array")]
static AT_START: extern "C" fn() = look;

extern "C" fn look() {
    let mut action = MaybeUninit::<libc::sigaction>::zeroed();
    // SAFETY: these calls only ask, and zeros are a valid `sigaction`.
    _ = INHERITED.set(unsafe {
        libc::sigaction(libc::SIGPIPE, ptr::null(), action.as_mut_ptr());
        Inherited {
            ignores_sigpipe: action.assume_init().sa_sigaction == libc::SIG_IGN,
            is_closed: [0, 1, 2].map(|descriptor| libc::fcntl(descriptor, libc::F_GETFD) < 0),
        }
    });
}

/// Has the command's program start as this one did.
pub fn pass_on(command: &mut Command) -> &mut Command {
    let Some(&Inherited { ignores_sigpipe, is_closed }) = INHERITED.get() else { return command };
    // SAFETY: the calls are safe between `fork` and `exec`, and close nothing before the latter.
    unsafe {
        command.pre_exec(move || {
            if ignores_sigpipe {
                libc::signal(libc::SIGPIPE, libc::SIG_IGN);
            }
            for (descriptor, _) in (0..).zip(is_closed).filter(|(_, is_closed)| *is_closed) {
                libc::fcntl(descriptor, libc::F_SETFD, libc::FD_CLOEXEC);
            }
            Ok(())
        })
    }
}
