//! Making a file unusable once Pagefold stands in for it.
//!
//! A program has many ways to miss the extension, and would then write the file with no error. These stop them all.

use std::fs::{self, File};
use std::os::fd::IntoRawFd;
use std::path::Path;

use anyhow::ensure;
use nix::fcntl::{FcntlArg, fcntl};
use nix::libc;
use pagefold_client::{Files, Name, Place};
use rustix::io::{FdFlags, fcntl_setfd};

use crate::output;
use crate::source::{self, ALL_SIDE_FILES, with_suffix};

const RETIRED: &str = ".imported";
const NOTE: &str = "This SQLite database has moved to Pagefold";

/// Fails if [`retire`] would overwrite something.
pub fn ensure_retirable(file: &Path) -> anyhow::Result<()> {
    let kept = with_suffix(&file.canonicalize()?, RETIRED);
    ensure!(!kept.exists(), "{} exists already; move it away", kept.display());
    Ok(())
}

/// Renames the file, and leaves a note in its place that no SQLite will open.
pub fn retire(file: &Path, name: &Name) -> anyhow::Result<()> {
    ensure_retirable(file)?;
    let file = file.canonicalize()?;
    let kept = with_suffix(&file, RETIRED);
    for suffix in [""].into_iter().chain(ALL_SIDE_FILES) {
        if with_suffix(&file, suffix).exists() {
            fs::rename(with_suffix(&file, suffix), with_suffix(&kept, suffix))?;
        }
    }
    Ok(fs::write(&file, format!("{NOTE}, as {name}. The old file is {}.\n", kept.display()))?)
}

/// Whether [`retire`] has left this, be it the note or the old file.
pub fn is_retired(file: &Path) -> bool {
    let is_note = |file: &Path| source::start_of(file).is_ok_and(|start| start.starts_with(NOTE.as_bytes()));
    is_note(file) || file.to_string_lossy().strip_suffix(RETIRED).is_some_and(|it| is_note(it.as_ref()))
}

/// Locks each database that `files` stands in for and that can be found, for as long as this process or a child lives.
pub fn lock_all(files: &Files) {
    let entries = files.folders().filter_map(|folder| fs::read_dir(folder).ok()).flatten().flatten();
    let mut found: Vec<_> = entries.filter_map(|entry| std::path::absolute(entry.path()).ok()).collect();
    found.retain(|path| {
        matches!(files.place(&path.to_string_lossy()), Place::Pagefold(_))
            && path.is_file()
            && source::has_header(path).unwrap_or(false)
    });
    found.sort();
    found.dedup();
    let Some(first) = found.first() else { return };
    output::complain(format!(
        "warning: {} is still a local database, and is locked while this runs if it can be; \
         a program that misses Pagefold could use it, unless you import it with --retire",
        first.display()
    ));
    // Another `pagefold run` may have the lock.
    found.iter().take(MOST_LOCKED).for_each(|path| _ = lock(path));
}

/// Each takes one of the program's file descriptors.
const MOST_LOCKED: usize = 64;

fn lock(path: &Path) -> anyhow::Result<()> {
    let file = File::options().write(true).open(path)?;
    let whole = libc::flock { l_type: libc::F_WRLCK as _, l_whence: 0, l_start: 0, l_len: 0, l_pid: 0 };
    // This kind belongs to the descriptor, and keeps even this process's SQLite out.
    fcntl(&file, FcntlArg::F_OFD_SETLK(&whole))?;
    fcntl_setfd(&file, FdFlags::empty())?;
    _ = file.into_raw_fd();
    Ok(())
}
