//! A path as the C library's functions are given it.

use std::ffi::{CStr, OsStr, c_char, c_int};
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;

use pagefold_client::Resolved;
use rustix::fs::{AtFlags, FileType, Stat};

pub type Text = *const c_char;

/// A path, and the folder from which it starts if it is relative.
#[derive(Clone, Copy)]
pub struct Entry<'a> {
    folder: c_int,
    pub path: &'a CStr,
}

impl<'a> Entry<'a> {
    /// A path from the working directory.
    pub fn at(path: &'a CStr) -> Self {
        Self { folder: libc::AT_FDCWD, path }
    }

    /// The path must be a C string, or null. One that is empty names no entry.
    pub unsafe fn new(folder: c_int, path: Text) -> Option<Self> {
        // SAFETY: the caller's promise.
        let path = (!path.is_null()).then(|| unsafe { CStr::from_ptr(path) })?;
        // A whole path needs no folder, and some callers then pass any number.
        let folder = if path.to_bytes().starts_with(b"/") { libc::AT_FDCWD } else { folder };
        (!path.is_empty() && (folder >= 0 || folder == libc::AT_FDCWD)).then_some(Self { folder, path })
    }

    /// It asks the kernel itself, and allocates nothing.
    pub fn status(self, flags: AtFlags) -> rustix::io::Result<Stat> {
        // SAFETY: it is only passed to the kernel, which checks it.
        let folder = unsafe { std::os::fd::BorrowedFd::borrow_raw(self.folder) };
        rustix::fs::statat(folder, self.path, flags)
    }

    pub fn is_folder(self) -> bool {
        let status = self.status(AtFlags::SYMLINK_NOFOLLOW);
        status.is_ok_and(|it| FileType::from_raw_mode(it.st_mode) == FileType::Directory)
    }

    pub fn absolute(self) -> PathBuf {
        let folder =
            if self.folder == libc::AT_FDCWD { ".".into() } else { format!("/proc/self/fd/{}", self.folder) };
        // A link on the way may be what lists the file, so only the folder is followed here.
        Resolved::new(folder.as_ref()).path.join(OsStr::from_bytes(self.path.to_bytes()))
    }
}
