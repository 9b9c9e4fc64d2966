//! Closing our sockets in a forked child.
//!
//! The child makes its own if it needs any. While it kept its parent's, no server would see that the parent had died,
//! and any lock would stay until it lapsed.

use std::mem::MaybeUninit;
use std::sync::atomic::{AtomicBool, Ordering};

/// Sees to that from now on. Our library must stay loaded.
pub fn close_sockets_in_children() {
    static IS_DONE: AtomicBool = AtomicBool::new(false);
    if !IS_DONE.swap(true, Ordering::Relaxed) {
        // SAFETY: the handler takes no lock and allocates nothing.
        unsafe { libc::pthread_atfork(None, None, Some(close_inherited)) };
    }
}

extern "C" fn close_inherited() {
    for (descriptor, inode) in pagefold_client::take_inherited_sockets() {
        let mut status = MaybeUninit::<libc::stat>::uninit();
        // The application may have closed it, and given the number to a file of its own.
        let is_ours =
            |it: libc::stat| it.st_mode & libc::S_IFMT == libc::S_IFSOCK && it.st_ino as u32 == inode;
        // SAFETY: `fstat` fills the status in if it succeeds. The socket's owner checks its descriptor before each use.
        unsafe {
            if libc::fstat(descriptor, status.as_mut_ptr()) == 0 && is_ours(status.assume_init()) {
                libc::close(descriptor);
            }
        }
    }
}
