//! Noticing a `fork`, and closing our sockets in the child.
//!
//! The child makes its own if it needs any. While it kept its parent's, no server would see that the parent had died,
//! and any lock would stay until it lapsed.

use std::mem::MaybeUninit;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};

/// Where the process's id is kept.
static PROCESS_ID: OnceLock<&AtomicU32> = OnceLock::new();

/// Sees to that from now on. Our library must stay loaded.
pub fn watch() {
    static IS_DONE: AtomicBool = AtomicBool::new(false);
    if !IS_DONE.swap(true, Ordering::Relaxed) {
        // SAFETY: the handler takes no lock and allocates nothing.
        unsafe { libc::pthread_atfork(None, None, Some(in_child)) };
        #[cfg(target_os = "linux")]
        if let Some(place) = wiped_by_fork() {
            pagefold_client::keep_process_id_in(PROCESS_ID.get_or_init(|| place));
        }
    }
}

/// A word that the kernel sets to 0 in any child, even one that runs no handlers.
#[cfg(target_os = "linux")]
fn wiped_by_fork() -> Option<&'static AtomicU32> {
    let (length, access) = (size_of::<AtomicU32>(), libc::PROT_READ | libc::PROT_WRITE);
    // SAFETY: the page is new, zeroed, and never unmapped.
    unsafe {
        let page =
            libc::mmap(std::ptr::null_mut(), length, access, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS, -1, 0);
        (page != libc::MAP_FAILED && libc::madvise(page, length, libc::MADV_WIPEONFORK) == 0)
            .then(|| &*page.cast())
    }
}

extern "C" fn in_child() {
    // Some emulators accept the advice to wipe a page, and then ignore it.
    PROCESS_ID.get().inspect(|place| place.store(0, Ordering::Relaxed));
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

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use pagefold_client::process_id;

    #[test]
    fn a_child_that_runs_no_handlers_still_has_its_own_id() {
        super::watch();
        let parent = process_id();
        // SAFETY: the child makes only system calls.
        unsafe {
            let child = libc::syscall(libc::SYS_clone, libc::c_long::from(libc::SIGCHLD), 0, 0, 0, 0);
            if child == 0 {
                libc::_exit((process_id() == parent).into());
            }
            let mut status = -1;
            libc::waitpid(child as libc::pid_t, &mut status, 0);
            assert_eq!(status, 0);
        }
    }

    #[test]
    fn a_child_to_which_the_kernel_gives_its_parents_id_still_has_its_own() {
        super::watch();
        // SAFETY: the child makes only system calls.
        unsafe {
            let child = libc::fork();
            if child == 0 {
                // All that a further fork changes, if the id stays.
                let parent = process_id();
                super::in_child();
                libc::_exit((process_id() == parent).into());
            }
            let mut status = -1;
            libc::waitpid(child, &mut status, 0);
            assert_eq!(status, 0);
        }
    }
}
