//! Making a file unusable once Pagefold stands in for it.
//!
//! A program has many ways to miss the extension, and would then write the file with no error. These stop them all.

use std::fs::{self, File};
use std::os::fd::IntoRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use nix::fcntl::{FcntlArg, fcntl};
use nix::libc;
use pagefold_client::{Files, Name, Place};
use rustix::io::{FdFlags, fcntl_setfd};

use crate::output;
use crate::source::{self, ALL_SIDE_FILES, with_suffix};

const RETIRED: &str = ".imported";
const NOTE: &str = "This SQLite database has moved to Pagefold";

/// A file that no SQLite can use while this lives, and that none had open in WAL mode.
///
/// Such a connection would go on writing a file that has been renamed. One with a rollback journal notices.
pub struct Retiring {
    file: PathBuf,
    _lock: File,
}

impl Retiring {
    pub fn begin(file: &Path) -> anyhow::Result<Self> {
        let file = file.canonicalize()?;
        let kept = with_suffix(&file, RETIRED);
        ensure!(!kept.exists() || is_same(&file, &kept), "{} exists already; move it away", kept.display());
        let lock = lock(&file).context("cannot lock it; stop every program that has it open")?;
        Ok(Self { file, _lock: lock })
    }

    /// Gives the file another name, and puts a note in its place that no SQLite will open. It can be repeated if it is
    /// interrupted before the note is there.
    pub fn finish(self, name: &Name) -> anyhow::Result<()> {
        let (file, kept) = (&self.file, with_suffix(&self.file, RETIRED));
        let sides: Vec<_> = ALL_SIDE_FILES.into_iter().filter(|it| with_suffix(file, it).exists()).collect();
        for suffix in sides.iter().chain(&[""]) {
            let (from, to) = (with_suffix(file, suffix), with_suffix(&kept, suffix));
            if !is_same(&from, &to) {
                fs::hard_link(from, to)?;
            }
        }
        let note = with_suffix(&kept, "-note");
        fs::write(&note, format!("{NOTE}, as {name}. The old file is {}.\n", kept.display()))?;
        fs::rename(note, file)?;
        Ok(sides.iter().try_for_each(|suffix| fs::remove_file(with_suffix(file, suffix)))?)
    }
}

fn is_same(one: &Path, other: &Path) -> bool {
    let identity = |path: &Path| path.metadata().ok().map(|it| (it.dev(), it.ino()));
    identity(one).is_some() && identity(one) == identity(other)
}

/// Whether [`Retiring::finish`] has left this, be it the note or the old file.
pub fn is_retired(file: &Path) -> bool {
    let is_note = |file: &Path| source::start_of(file).is_ok_and(|start| start.starts_with(NOTE.as_bytes()));
    let is_original = |it: &str| is_note(it.as_ref()) || is_same(it.as_ref(), file);
    is_note(file) || file.to_string_lossy().strip_suffix(RETIRED).is_some_and(is_original)
}

/// Locks each database that `files` stands in for and that can be found, for as long as this process or a child lives.
pub fn lock_all(files: &Files) {
    let entries = files.folders().filter_map(|folder| fs::read_dir(folder).ok()).flatten().flatten();
    let mut found: Vec<_> = entries.filter_map(|entry| std::path::absolute(entry.path()).ok()).collect();
    found.retain(|path| {
        matches!(files.place(path), Place::Pagefold(_))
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
    for file in found.iter().take(MOST_LOCKED).filter_map(|path| lock(path).ok()) {
        _ = fcntl_setfd(&file, FdFlags::empty());
        _ = file.into_raw_fd();
    }
}

/// Each takes one of the program's file descriptors.
const MOST_LOCKED: usize = 64;

fn lock(path: &Path) -> anyhow::Result<File> {
    let file = File::options().write(true).open(path)?;
    let whole = libc::flock { l_type: libc::F_WRLCK as _, l_whence: 0, l_start: 0, l_len: 0, l_pid: 0 };
    // This kind belongs to the descriptor, and keeps even this process's SQLite out.
    fcntl(&file, FcntlArg::F_OFD_SETLK(&whole))?;
    Ok(file)
}
