//! The line of text that lies in a listed file's place. It tells a program that its database exists, and makes a SQLite
//! without Pagefold refuse the file.
//!
//! This module calls the kernel itself, since under `pagefold run` a look through the C library would ask the cluster.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rustix::fs::{FileType, Mode, OFlags};

const START: &str = "This SQLite database has moved to Pagefold";

/// How a note starts that was written by hand, as with `echo moved >app.db`.
const BY_HAND: &str = "moved";

/// What `pagefold import --retire` adds to the old file's name.
pub const RETIRED: &str = ".imported";

/// How the name of the hidden, empty file ends to which the link of [`bar`] leads.
const BAR: &str = "-is-in-pagefold";

/// The length of every database is a multiple of this, and that of no note.
const SMALLEST_PAGE: u64 = 512;

/// What is at a path.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Contents {
    /// No file, or an empty one.
    Nothing,
    /// It names its database, unless it was written by hand.
    Note(Option<String>),
    /// Anything else, such as a local database or a log.
    Other,
}

impl Contents {
    /// It opens no database, since closing that would drop the locks that this process's SQLite has on it.
    pub fn at(file: &Path) -> Self {
        let Ok(status) = rustix::fs::stat(file) else { return Self::Nothing };
        match (FileType::from_raw_mode(status.st_mode), status.st_size as u64) {
            (FileType::RegularFile, 0) => Self::Nothing,
            (FileType::RegularFile, length) if may_have_length(length) => {
                rustix::fs::open(file, OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty())
                    .map_or(Self::Other, |open| Self::of(&open.into()))
            }
            _ => Self::Other,
        }
    }

    /// The same for a file that is open already, and is not empty.
    pub fn of(file: &File) -> Self {
        let mut start = [0; SMALLEST_PAGE as usize];
        let length = file.read_at(&mut start, 0).unwrap_or_default();
        let start = String::from_utf8_lossy(&start[..length]);
        match start.strip_prefix(START) {
            Some(rest) => {
                let name = rest.strip_prefix(", as ").and_then(|rest| rest.split_once(". "));
                Self::Note(name.map(|(name, _)| name.into()))
            }
            None if start.starts_with(BY_HAND) => Self::Note(None),
            None => Self::Other,
        }
    }
}

/// Whether a note can be so long. No database is.
pub fn may_have_length(length: u64) -> bool {
    !length.is_multiple_of(SMALLEST_PAGE)
}

/// Whether [`Contents::at`] would find nothing. It opens no file.
pub fn is_missing(file: &Path) -> bool {
    rustix::fs::stat(file)
        .ok()
        .is_none_or(|it| it.st_size == 0 && FileType::from_raw_mode(it.st_mode) == FileType::RegularFile)
}

/// Whether anything is at the path.
pub(super) fn exists(path: &Path) -> bool {
    rustix::fs::stat(path).is_ok()
}

/// Whether the file is missing though `pagefold import --retire` has left a note there. Somebody has then removed that.
pub fn is_removed(file: &Path) -> bool {
    is_missing(file) && exists(&with_suffix(file, RETIRED))
}

/// The note for the database `name`, followed by `more`.
pub fn text(name: &str, more: &str) -> String {
    let text = format!("{START}, as {name}. {more}\n");
    if (text.len() as u64).is_multiple_of(SMALLEST_PAGE) { text + "\n" } else { text }
}

/// The note that [`leave`] writes.
pub fn usual_text(name: &str) -> String {
    text(name, "Open it under `pagefold run`.")
}

/// The database that the note in `file` names, if there is one.
pub fn database_in(file: &Path) -> Option<String> {
    match Contents::at(file) {
        Contents::Note(name) => name,
        _ => None,
    }
}

/// Writes a note if the file is missing or empty, and makes its folder if need be.
pub fn leave(file: &Path, name: &str) -> io::Result<()> {
    if !is_missing(file) {
        return Ok(());
    }
    file.parent().filter(|folder| !exists(folder)).map_or(Ok(()), fs::create_dir_all)?;
    let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::CLOEXEC;
    let note = File::from(rustix::fs::open(file, flags, Mode::from_raw_mode(0o666))?);
    note.write_all_at(usual_text(name).as_bytes(), 0)?;
    note.sync_all()?;
    unbar(file);
    Ok(())
}

/// Keeps a SQLite without Pagefold from writing a file that has no note yet, until [`leave`] gives it one.
///
/// A note would say that the database exists. This is a link in its journal's place, which SQLite refuses to follow. It leads to
/// a file of its own, so that other programs can read it, copy it and change its mode.
pub fn bar(file: &Path) -> io::Result<()> {
    let (journal, end) = (with_suffix(file, "-journal"), end_of_bar(file));
    if !is_barred(file) {
        rustix::fs::symlink(&end, journal)?;
    }
    let flags = OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
    Ok(rustix::fs::open(file.with_file_name(end), flags, Mode::from_raw_mode(0o666)).map(drop)?)
}

/// Undoes that, as far as it can.
pub fn unbar(file: &Path) {
    if is_barred(file) {
        _ = rustix::fs::unlink(with_suffix(file, "-journal"));
    }
    _ = rustix::fs::unlink(file.with_file_name(end_of_bar(file)));
}

/// Whether it has the link of [`bar`].
pub fn is_barred(file: &Path) -> bool {
    rustix::fs::readlink(with_suffix(file, "-journal"), [])
        .is_ok_and(|it| it.to_bytes() == end_of_bar(file).as_bytes())
}

fn end_of_bar(file: &Path) -> String {
    format!(".{}{BAR}", file.file_name().unwrap_or_default().display())
}

/// The database whose journal, super-journal, log or shared memory would have this path.
pub fn owner_of_journal(file: &Path) -> Option<&Path> {
    let path = file.to_str()?;
    let is_serial = |it: &str| it.len() == 9 && it.bytes().all(|digit| digit.is_ascii_hexdigit());
    let of_super_journal =
        || path.rsplit_once("-mj").filter(|(_, end)| is_serial(end)).map(|(owner, _)| owner);
    ["-wal", "-shm", "-journal"]
        .iter()
        .find_map(|end| path.strip_suffix(end))
        .or_else(of_super_journal)
        .map(Path::new)
}

/// The path with more at the end of its name.
pub fn with_suffix(path: &Path, suffix: &str) -> PathBuf {
    let mut name = path.as_os_str().to_owned();
    name.push(suffix);
    name.into()
}
