//! The C library's functions that list a folder.
//!
//! A listing shows only the notes that this machine has. So a program that has listed the folder of a `*`, and then opens a
//! file that was not there, may have taken it for new.

use std::collections::BTreeSet;
use std::env;
use std::ffi::{c_int, c_void};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, PoisonError};

use libc::AT_FDCWD;
use pagefold_client::{Files, Resolved};

use crate::entry::{Entry, Text};
use crate::library::interpose;
use crate::looks::answered;
use crate::setting::FILES;

type Opaque = *mut c_void;

interpose! {
    fn opendir(path: Text) -> Opaque => |next| { remember(AT_FDCWD, path); answered(AT_FDCWD, path, |it| next(it)) };
    fn fdopendir(folder: c_int) -> Opaque => |next| { remember(folder, c".".as_ptr()); next(folder) };
    fn scandir(path: Text, found: Opaque, filter: Opaque, order: Opaque) -> c_int =>
        |next| { remember(AT_FDCWD, path); answered(AT_FDCWD, path, |it| next(it, found, filter, order)) };
    fn scandir64(path: Text, found: Opaque, filter: Opaque, order: Opaque) -> c_int =>
        |next| { remember(AT_FDCWD, path); answered(AT_FDCWD, path, |it| next(it, found, filter, order)) };
}

/// Whether a listing could have shown this resolved file, or the folder that is its own, had it been there.
pub fn may_have_missed(file: &Path) -> bool {
    let listed = listed();
    file.ancestors().skip(1).any(|folder| listed.contains(folder))
}

/// The path must be a C string, or null.
unsafe fn remember(folder: c_int, path: Text) {
    // SAFETY: the caller's promise.
    let (Some(files), Some(entry)) = (FILES.get(), unsafe { Entry::new(folder, path) }) else { return };
    let folder = files.folders_with_star().next().map(|_| Resolved::new(&entry.absolute()).path);
    let is_of_star =
        |folder: &PathBuf| files.folders_with_star().any(|it| folder.starts_with(Resolved::new(it).path));
    if let Some(folder) = folder.filter(is_of_star).filter(|folder| !is_listed_for_imports(folder)) {
        listed().insert(folder);
    }
}

/// Python lists the program's own folder to find modules, so there a listing says nothing.
fn is_listed_for_imports(folder: &Path) -> bool {
    // SAFETY: the name is a C string.
    let is_python =
        || !unsafe { libc::dlsym(libc::RTLD_DEFAULT, c"PyImport_ImportModule".as_ptr()) }.is_null();
    env::var_os(Files::HOME).is_some_and(|home| folder == home) && is_python()
}

fn listed() -> MutexGuard<'static, BTreeSet<PathBuf>> {
    static LISTED: Mutex<BTreeSet<PathBuf>> = Mutex::new(BTreeSet::new());
    LISTED.lock().unwrap_or_else(PoisonError::into_inner)
}
