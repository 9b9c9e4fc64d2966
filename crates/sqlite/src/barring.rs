//! Keeping every SQLite from a local file whose commit is in doubt.
//!
//! The file's journal gets a second name, and a symbolic link to that takes its place. SQLite opens no journal through a link,
//! and takes one that it can't open for hot. So it fails, and changes nothing. See journal/barred-files.md.
//!
//! This module calls the kernel itself, since under `pagefold run` a look through the C library might ask the cluster.

use std::ffi::OsStr;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use pagefold_client::note::with_suffix;
use rustix::fs::{Mode, OFlags};

/// How a journal's second name ends. It is all that `ls` can tell somebody who finds the link.
const ADVICE: &str = ".in-doubt.run-pagefold-settle";

/// A journal of a transaction over several files ends with its super-journal's name, that name's length, a checksum and this.
const MAGIC: [u8; 8] = [0xd9, 0xd5, 0x05, 0xf9, 0x20, 0xa1, 0x63, 0xd7];

/// The file that holds this journal while it is barred. `None` if it is not.
pub fn second_name(journal: &Path) -> Option<PathBuf> {
    let target = rustix::fs::readlink(journal, []).ok()?;
    let target = target.as_bytes();
    (target.ends_with(ADVICE.as_bytes()) && !target.contains(&b'/'))
        .then(|| journal.with_file_name(OsStr::from_bytes(target)))
}

/// The file that has the vouchers of the journal with this second name, for whoever does not find the super-journal.
pub fn vouchers_of(second: &Path) -> PathBuf {
    second.with_extension("vouchers")
}

/// The super-journal that the journal in this file names. `None` if it names none, or is missing or a link.
pub fn super_journal_of(journal: &Path) -> io::Result<Option<PathBuf>> {
    let file = match open(journal, OFlags::NOFOLLOW | OFlags::NONBLOCK) {
        Err(error)
            if matches!(error.raw_os_error(), Some(libc::ENOENT | libc::ELOOP | libc::ENAMETOOLONG)) =>
        {
            return Ok(None);
        }
        file => file?,
    };
    let (status, mut end) = (file.metadata()?, [0; 16]);
    let Some(at) = status.len().checked_sub(end.len() as u64).filter(|_| status.is_file()) else {
        return Ok(None);
    };
    file.read_exact_at(&mut end, at)?;
    let length = u64::from(u32::from_be_bytes([end[0], end[1], end[2], end[3]]));
    if !end.ends_with(&MAGIC) || length > at.min(libc::PATH_MAX as u64) {
        return Ok(None);
    }
    let mut name = vec![0; length as usize];
    file.read_exact_at(&mut name, at - length)?;
    Ok(Some(OsStr::from_bytes(&name).into()))
}

/// Has a barred journal name no super-journal, so that SQLite undoes its file whether or not that exists.
pub fn detach(second: &Path) -> io::Result<()> {
    let journal = open(second, OFlags::WRONLY | OFlags::NOFOLLOW)?;
    if super_journal_of(second)?.is_none() {
        return Ok(());
    }
    journal.write_all_at(&[0; MAGIC.len()], journal.metadata()?.len().saturating_sub(MAGIC.len() as u64))?;
    journal.sync_data()
}

/// Bars a journal, if it names this super-journal and is not barred yet.
pub fn bar_if_named(journal: &Path, super_journal: &Path) -> io::Result<()> {
    let is_named = super_journal_of(journal)?.is_some_and(|it| it == super_journal);
    if is_named { bar(journal, super_journal) } else { Ok(()) }
}

/// Bars a journal of the transaction that has this super-journal. That outlasts a power cut.
pub fn bar(journal: &Path, super_journal: &Path) -> io::Result<()> {
    check_link_is_followed(journal)?;
    let bar = || {
        let (second, link) = names(journal, super_journal);
        rustix::fs::link(journal, &second)?;
        rustix::fs::symlink(second.file_name().unwrap_or_default(), &link)?;
        let flags = OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
        rustix::fs::open(vouchers_of(&second), flags, Mode::from_raw_mode(0o666))?;
        // SQLite would take a link that leads nowhere for no journal, and keep the file as it is.
        sync_folder_of(journal)?;
        rustix::fs::rename(&link, journal)?;
        sync_folder_of(journal)
    };
    bar().map_err(|error: io::Error| {
        let why = format!(
            "{} cannot be barred to other programs ({error}); a transaction that writes both Pagefold and a local file \
             needs hard and symbolic links in that file's folder",
            journal.display()
        );
        io::Error::new(error.kind(), why)
    })
}

/// In a folder such as `/tmp`, Linux lets no other user follow a link unless the folder's owner has made it. That user's SQLite
/// would see no journal, and read the file as it is.
fn check_link_is_followed(journal: &Path) -> io::Result<()> {
    let (folder, file) = (rustix::fs::stat(journal.parent().unwrap_or(journal))?, rustix::fs::stat(journal)?);
    let is_shared = Mode::from_raw_mode(folder.st_mode).contains(Mode::SVTX | Mode::WOTH);
    // SQLite gives a journal the permissions of its file.
    let has_other_readers = Mode::from_raw_mode(file.st_mode).intersects(Mode::RGRP | Mode::ROTH);
    if is_shared && has_other_readers && folder.st_uid != rustix::process::geteuid().as_raw() {
        return Err(io::Error::other(format!(
            "{} cannot be barred to other users in a folder that all share; a transaction that writes both Pagefold and \
             a local file needs that file in another folder, or readable by its owner alone",
            journal.display()
        )));
    }
    Ok(())
}

/// The second name of a journal that the transaction of this super-journal has barred.
pub fn barred_by(journal: &Path, super_journal: &Path) -> Option<PathBuf> {
    second_name(journal).filter(|second| *second == names(journal, super_journal).0)
}

/// Undoes as much of [`bar`] as was done. Several processes may do that at once.
pub fn unbar(journal: &Path, super_journal: &Path) -> io::Result<()> {
    match second_name(journal) {
        Some(second) if second == names(journal, super_journal).0 => put_back(&second, journal),
        Some(_) => Ok(()),
        None => {
            let (second, link) = names(journal, super_journal);
            for litter in [link, vouchers_of(&second), second] {
                _ = rustix::fs::unlink(litter);
            }
            Ok(())
        }
    }
}

/// Each transaction has second names of its own, so a process that comes late can't unbar a later one.
pub fn put_back(second: &Path, journal: &Path) -> io::Result<()> {
    match rustix::fs::rename(second, journal).map_err(io::Error::from) {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            if second_name(journal).as_deref() != Some(second) {
                return Ok(());
            }
            let (second, journal) = (second.display(), journal.display());
            Err(io::Error::other(format!(
                "its journal {second} is missing; put that back, or remove {journal} to keep the file as it is"
            )))
        }
        renamed => renamed.map(|()| _ = rustix::fs::unlink(vouchers_of(second))),
    }
}

/// Makes the names in a file's folder outlast a power cut.
pub fn sync_folder_of(file: &Path) -> io::Result<()> {
    open(file.parent().unwrap_or(file), OFlags::DIRECTORY)?.sync_all()
}

/// It creates nothing.
pub fn open(path: &Path, flags: OFlags) -> io::Result<File> {
    Ok(rustix::fs::open(path, flags | OFlags::CLOEXEC, Mode::empty())?.into())
}

/// The journal's second name, and the link's first. They have the end of the super-journal's, which SQLite has drawn at random.
fn names(journal: &Path, super_journal: &Path) -> (PathBuf, PathBuf) {
    let whole = super_journal.to_string_lossy();
    let serial = whole.rsplit("-mj").next().unwrap_or_default();
    (with_suffix(journal, &format!(".{serial}{ADVICE}")), with_suffix(journal, &format!(".{serial}.link")))
}
