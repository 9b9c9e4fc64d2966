//! Making a file unusable once Pagefold stands in for it.
//!
//! A program has many ways to miss the extension, and would then write the file with no error. So the old file is
//! copied, and then *overwritten* with a note. Renaming it would leave it usable through an open descriptor or another link.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt, fchown};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use nix::errno::Errno;
use nix::fcntl::{FcntlArg, fcntl};
use nix::libc;
use pagefold_client::Name;
use pagefold_client::note::{self, RETIRED, with_suffix};

use crate::source::{self, ALL_SIDE_FILES, SIDE_FILES};

/// Ends the name of a copy until that is whole.
const UNFINISHED: &str = ".imported-part";
const IN_USE: &str = "it is in use; stop every program that has it open";

/// A file that no SQLite can use while this lives.
pub struct Retiring {
    path: PathBuf,
    locked: File,
}

impl Retiring {
    pub fn begin(file: &Path) -> anyhow::Result<Self> {
        let path = source::resolve(file)?;
        let kept = with_suffix(&path, RETIRED);
        // A try that was interrupted may have left the copy.
        let is_free =
            kept.symlink_metadata().is_err() || source::hash(&kept, &[""])? == source::hash(&path, &[""])?;
        ensure!(is_free, "{} exists already; move it away", kept.display());
        let locked = source::open(&path, File::options().read(true).write(true))?;
        lock(&locked).context(IN_USE)?;
        ensure!(!is_open_elsewhere(&locked, &path), IN_USE);
        Ok(Self { path, locked })
    }

    /// Each step is on the disk before the next begins. It can be repeated if it is interrupted before the note is there.
    pub fn finish(self, name: &Name) -> anyhow::Result<()> {
        let kept = with_suffix(&self.path, RETIRED);
        let folder = File::open(self.path.parent().context("it has no folder")?)?;
        for suffix in SIDE_FILES.into_iter().chain([""]) {
            let from = with_suffix(&self.path, suffix);
            if source::is_present(&from)? {
                self.keep(&from, &with_suffix(&kept, suffix)).context("cannot keep a copy beside it")?;
            }
        }
        folder.sync_all()?;

        let note = note::text(name.as_str(), &format!("The old file is {}.", kept.display()));
        self.locked.write_all_at(note.as_bytes(), 0)?;
        self.locked.set_len(note.len() as u64)?;
        self.locked.sync_all()?;
        note::unbar(&self.path);
        for side_file in ALL_SIDE_FILES.map(|suffix| with_suffix(&self.path, suffix)) {
            fs::remove_dir(&side_file).or_else(|_| remove(&side_file))?;
        }
        Ok(folder.sync_all()?)
    }

    /// Makes a copy that only the file's owner can read. Others may write the folder, so it opens nothing that is there.
    fn keep(&self, from: &Path, to: &Path) -> anyhow::Result<()> {
        let unfinished = with_suffix(&self.path, UNFINISHED);
        remove(&unfinished)?;
        let mut original = source::open(from, File::options().read(true))?;
        let mut copy = File::options().write(true).create_new(true).mode(0o600).open(&unfinished)?;
        let owner = original.metadata()?;
        // If we may not give it away, it stays ours.
        _ = fchown(&copy, Some(owner.uid()), Some(owner.gid()));
        let copied = io::copy(&mut original, &mut copy).and_then(|_| copy.sync_all());
        copied.inspect_err(|_| _ = remove(&unfinished))?;
        Ok(fs::rename(unfinished, to)?)
    }
}

/// Keeps every SQLite out of a file that is open for writing, until that is closed.
fn lock(file: &File) -> nix::Result<()> {
    let whole = libc::flock { l_type: libc::F_WRLCK as _, l_whence: 0, l_start: 0, l_len: 0, l_pid: 0 };
    // This kind belongs to the descriptor, and keeps even this process's SQLite out.
    fcntl(file, FcntlArg::F_OFD_SETLK(&whole)).map(drop)
}

fn remove(file: &Path) -> io::Result<()> {
    fs::remove_file(file)
        .or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

/// An idle connection holds no lock, but the kernel gives no lease on a file that anybody else has open.
///
/// That takes the file's owner or root, and some file systems give none at all. Such a connection then fails at its next use.
fn is_open_elsewhere(file: &File, path: &Path) -> bool {
    let gives_leases = || {
        let unused = path.parent().and_then(|folder| tempfile::tempfile_in(folder).ok());
        unused.is_none_or(|unused| try_lease(&unused).is_ok())
    };
    try_lease(file) == Err(Errno::EAGAIN) && gives_leases()
}

#[allow(unsafe_code)]
fn try_lease(file: &File) -> nix::Result<()> {
    const F_SETSIG: libc::c_int = 10;
    // SAFETY: the descriptor is open, and these commands take a number.
    let set =
        |command, value: libc::c_int| Errno::result(unsafe { libc::fcntl(file.as_raw_fd(), command, value) });
    // Somebody who opened it meanwhile would otherwise end this process with SIGIO.
    set(F_SETSIG, libc::SIGURG)?;
    set(libc::F_SETLEASE, libc::F_WRLCK)?;
    set(libc::F_SETLEASE, libc::F_UNLCK).map(drop)
}

/// Whether [`Retiring::finish`] or `pagefold run` has left this, be it a note or a copy.
pub fn is_retired(file: &Path) -> bool {
    let is_note = |file: &Path| note::database_in(file).is_some();
    // An interruption leaves the copy beside a file that is still a database.
    let is_copy_of = |it: &Path| {
        let hash = |file| source::hash(file, &[""]).ok();
        is_note(it) || hash(it).is_some_and(|original| Some(original) == hash(file))
    };
    let name = file.to_string_lossy();
    is_note(file)
        || name.ends_with(UNFINISHED)
        || name.strip_suffix(RETIRED).is_some_and(|it| is_copy_of(it.as_ref()))
}
