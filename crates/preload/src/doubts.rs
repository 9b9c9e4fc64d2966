//! The files and folders about which a program may have been misled, as by a listing.
//!
//! One process may look and another open, as in `ls | grep || sqlite3`, so all those of one `pagefold run` share their doubts.
//! Each is an empty file, since that is the one thing that outlasts `exec`, closed descriptors and a change of user.

use std::collections::BTreeSet;
use std::ffi::CString;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};

use pagefold_client::note;
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use xxhash_rust::xxh3::xxh3_64;

/// See [`pagefold_client::Files::DOUBTS`].
static PLACE: OnceLock<PathBuf> = OnceLock::new();
/// The mark of the root folder, which is made where nothing may be allocated.
static MARK_OF_ALL: OnceLock<CString> = OnceLock::new();

/// Says where the marks are.
pub fn keep_at(place: &Path) -> Option<()> {
    PLACE.set(place.into()).ok()?;
    MARK_OF_ALL.set(CString::new(mark_of("/".as_ref())?.as_os_str().as_bytes()).ok()?).ok()
}

/// Says that the program may take any file for missing.
pub fn raise_for_all() {
    if MARK_OF_ALL.get().is_some_and(|mark| make(&**mark).is_err()) {
        let warning = "pagefold: cannot write in PAGEFOLD_FILES_DOUBTS. Run `pagefold link`, or a database may be taken for new\n";
        // SAFETY: it has that many bytes.
        unsafe { libc::write(libc::STDERR_FILENO, warning.as_ptr().cast(), warning.len()) };
    }
}

fn make(mark: impl rustix::path::Arg) -> Result<(), Errno> {
    match rustix::fs::open(mark, OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC, Mode::empty()) {
        Ok(_) | Err(Errno::EXIST) => Ok(()),
        Err(error) => Err(error),
    }
}

/// Says that the program may take this resolved file for missing, or any file within this resolved folder.
pub fn raise(path: &Path) {
    let Some(mark) = own().insert(path.into()).then(|| mark_of(path)).flatten() else { return };
    if let Err(error) = make(&mark) {
        crate::complain(&format!(
            "cannot make {}: {error}. Run `pagefold link`, or another process may take a database in {} for new",
            mark.display(),
            path.display()
        ));
    }
}

/// Whether no process of this `run` has a doubt about this resolved file.
pub fn has_none(file: &Path) -> bool {
    let is_unmarked =
        |path| mark_of(path).is_some_and(|it| rustix::fs::lstat(it).is_err_and(|it| it == Errno::NOENT));
    file.ancestors().all(|path| !own().contains(path) && is_unmarked(path))
}

fn mark_of(path: &Path) -> Option<PathBuf> {
    Some(note::with_suffix(PLACE.get()?, &format!("-{:016x}", xxh3_64(path.as_os_str().as_bytes()))))
}

/// This process's, which it keeps even if their files are cleared away.
fn own() -> MutexGuard<'static, BTreeSet<PathBuf>> {
    static OWN: Mutex<BTreeSet<PathBuf>> = Mutex::new(BTreeSet::new());
    OWN.lock().unwrap_or_else(PoisonError::into_inner)
}
