//! The C library's `open`, which refuses SQLite a file that Pagefold stands in for.
//!
//! Only a SQLite without the extension asks for one. It is known by an absolute path and `O_NOFOLLOW`, which it has always
//! passed since 3.31. The program's own look at the file is left alone.

use std::ffi::{CStr, OsStr, c_char, c_int};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use pagefold_client::Place;

use crate::setting::FILES;

const ADVICE: &str = "This program has its own copy of SQLite, bypasses the default VFS, or has cleared its \
    environment. Build it with the system's SQLite and let it keep the PAGEFOLD_ settings, \
    or have it load libpagefold.so before it opens the file: docs/unchanged-programs.md shows how in each language";

/// Such a file may be no database at all, so tools that only read it or copy onto it are left alone. So are SQLite's
/// temporary files, which it makes with `O_EXCL`.
const SQLITE_WRITES: c_int = libc::O_RDWR | libc::O_CLOEXEC;

/// `mode` is optional in C. Linux's calling conventions pass it as if it were not, and the flags say whether it counts.
#[unsafe(no_mangle)]
unsafe extern "C" fn open(path: *const c_char, flags: c_int, mode: libc::mode_t) -> c_int {
    // SAFETY: the same contract.
    unsafe { if is_refused(path, flags) { -1 } else { libc::openat(libc::AT_FDCWD, path, flags, mode) } }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn open64(path: *const c_char, flags: c_int, mode: libc::mode_t) -> c_int {
    // SAFETY: the same contract.
    unsafe { if is_refused(path, flags) { -1 } else { libc::openat64(libc::AT_FDCWD, path, flags, mode) } }
}

/// If so, it has said why and set `errno`. The path must be a C string, or null.
unsafe fn is_refused(path: *const c_char, flags: c_int) -> bool {
    let may_be_sqlite = flags & (libc::O_NOFOLLOW | libc::O_DIRECTORY) == libc::O_NOFOLLOW && !path.is_null();
    let Some(files) = FILES.get().filter(|_| may_be_sqlite) else { return false };
    // SAFETY: the caller's promise.
    let path = unsafe { CStr::from_ptr(path) }.to_bytes();
    // SQLite resolves a database's path, so one that begins with `/./` is a super-journal.
    if !path.starts_with(b"/") || path.starts_with(b"/./") || !files.may_list(path) {
        return false;
    }
    let path = Path::new(OsStr::from_bytes(path));
    match files.place(path) {
        _ if files.is_journal_of_local(path) => return false,
        Place::Pagefold(name) => crate::complain(&format!(
            "{} is to be the database {name}, and must not be opened as a local file. {ADVICE}",
            path.display()
        )),
        Place::Refused(why) if flags & (SQLITE_WRITES | libc::O_EXCL) == SQLITE_WRITES => {
            crate::complain(&why)
        }
        _ => return false,
    }
    // SAFETY: each thread has its own. After this error SQLite does not try again for reading alone.
    unsafe { *libc::__errno_location() = libc::EISDIR };
    true
}
