//! Keeping programs that miss Pagefold away from listed files that were not retired.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::os::fd::IntoRawFd;

use nix::fcntl::{FcntlArg, fcntl};
use nix::libc;
use pagefold_client::{Files, Place, Resolved};
use rustix::io::{FdFlags, fcntl_dupfd_cloexec, fcntl_setfd};

use crate::{output, source};

/// Locks each database that `files` stands in for and that can be found, for as long as this process or a child lives.
pub fn lock_all(files: &Files) {
    let folders: BTreeSet<_> = files.folders().map(|folder| Resolved::new(folder).path).collect();
    let entries = folders.iter().filter_map(|folder| fs::read_dir(folder).ok()).flatten().flatten();
    let mut found: Vec<_> = entries.map(|entry| entry.path()).collect();
    found.retain(|path| {
        matches!(files.place(path), Place::Pagefold(_))
            && path.is_file()
            && source::has_header(path).unwrap_or(false)
    });
    found.sort();
    let Some(first) = found.first() else { return };
    output::complain(format!(
        "warning: {} is still a local database, and is locked while this runs if it can be; \
         a program that misses Pagefold could use it, unless you import it with --retire",
        first.display()
    ));
    // Another `pagefold run` may have the lock.
    let opened =
        found.iter().take(MOST_LOCKED).filter_map(|path| File::options().write(true).open(path).ok());
    for file in opened.filter(|file| lock(file).is_ok()) {
        let file = fcntl_dupfd_cloexec(&file, FIRST_DESCRIPTOR).unwrap_or_else(|_| file.into());
        _ = fcntl_setfd(&file, FdFlags::empty());
        _ = file.into_raw_fd();
    }
}

/// Each takes one of the program's file descriptors.
const MOST_LOCKED: usize = 64;
/// Far from those that a program or a shell expects to be free.
const FIRST_DESCRIPTOR: i32 = 900;

/// Keeps every SQLite out of a file that is open for writing, until that is closed.
pub fn lock(file: &File) -> nix::Result<()> {
    let whole = libc::flock { l_type: libc::F_WRLCK as _, l_whence: 0, l_start: 0, l_len: 0, l_pid: 0 };
    // This kind belongs to the descriptor, and keeps even this process's SQLite out.
    fcntl(file, FcntlArg::F_OFD_SETLK(&whole)).map(drop)
}
