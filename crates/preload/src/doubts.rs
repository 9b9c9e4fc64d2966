//! The files and folders about which a program may have been misled, as by a listing.
//!
//! One process may look and another open, as in `ls | grep || sqlite3`, so all those of one `pagefold run` share their doubts.
//! Each is an empty file, since that is the one thing that outlasts `exec`, closed descriptors and a change of user.

use std::collections::BTreeSet;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, PoisonError};

use pagefold_client::note;
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use xxhash_rust::xxh3::xxh3_64;

use crate::hearing;
use crate::setting::DOUBTS;

/// Says that the program may take this resolved file for missing, or any file within this resolved folder.
pub fn raise(path: &Path) {
    let Some(mark) = own().insert(path.into()).then(|| mark_of(path)).flatten() else { return };
    match rustix::fs::open(&mark, OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC, Mode::empty()) {
        Ok(_) | Err(Errno::EXIST) => {}
        Err(error) => crate::complain(&format!(
            "cannot make {}: {error}. Run `pagefold link`, or another process may take a database in {} for new",
            mark.display(),
            path.display()
        )),
    }
}

/// Whether the cluster has answered each look that any process of this `run` may have taken at this resolved file.
pub fn is_answered(file: &Path) -> bool {
    let is_unmarked =
        |path| mark_of(path).is_some_and(|it| rustix::fs::lstat(it).is_err_and(|it| it == Errno::NOENT));
    hearing::is_heard() && file.ancestors().all(|path| !own().contains(path) && is_unmarked(path))
}

fn mark_of(path: &Path) -> Option<PathBuf> {
    Some(note::with_suffix(DOUBTS.get()?, &format!("-{:016x}", xxh3_64(path.as_os_str().as_bytes()))))
}

/// This process's, which it keeps even if their files are cleared away.
fn own() -> MutexGuard<'static, BTreeSet<PathBuf>> {
    static OWN: Mutex<BTreeSet<PathBuf>> = Mutex::new(BTreeSet::new());
    OWN.lock().unwrap_or_else(PoisonError::into_inner)
}
