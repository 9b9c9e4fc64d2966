//! The line of text that lies in a listed file's place, so that a SQLite without Pagefold refuses the file.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

const START: &str = "This SQLite database has moved to Pagefold";

/// Ends a note that has not taken the place of any data.
const FROM_RUN: &str = "Open it under `pagefold run`.";

/// What `pagefold import --retire` adds to the old file's name.
pub const RETIRED: &str = ".imported";

/// A file with this after the name shows that [`leave`] has written a note, as the retired file does for an import.
pub const NOTED: &str = ".noted";

/// What that file holds until a program has opened the database by this path. From then on it is empty.
const UNOPENED: &str = "No program has opened this file yet.\n";

pub(super) const LOG: &str = "-wal";

/// The length of every database is a multiple of this.
const SMALLEST_PAGE: u64 = 512;

/// What is at a path.
///
/// It goes by the length alone, since closing a database would drop the locks that this process's SQLite has on it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Contents {
    /// No file, or an empty one.
    Nothing,
    /// A note of ours, or one that was written by hand.
    Text,
    Database,
}

impl Contents {
    pub(super) fn at(file: &Path) -> Self {
        match file.metadata().ok().filter(|it| it.is_file()).map_or(0, |it| it.len()) {
            0 => Self::Nothing,
            length if length.is_multiple_of(SMALLEST_PAGE) => Self::Database,
            _ => Self::Text,
        }
    }
}

/// The note for the database `name`, followed by `more`.
pub fn text(name: &str, more: &str) -> String {
    let text = format!("{START}, as {name}. {more}\n");
    if (text.len() as u64).is_multiple_of(SMALLEST_PAGE) { text + "\n" } else { text }
}

/// The database that the note in `file` names, if there is one.
pub fn database_in(file: &Path) -> Option<String> {
    (Contents::at(file) == Contents::Text).then_some(())?;
    Some(
        start_of(&File::open(file).ok()?)?
            .strip_prefix(START)?
            .strip_prefix(", as ")?
            .split_once(". ")?
            .0
            .into(),
    )
}

/// The same if the note is from `pagefold import --retire`, so that the file's data went to that database.
pub fn imported_as(file: &Path) -> Option<String> {
    let name = database_in(file)?;
    let is_from_run = start_of(&File::open(file).ok()?)?.contains(FROM_RUN);
    (!is_from_run).then_some(name)
}

/// Whether the file has the length of a database, and so is no note.
pub fn is_local_database(file: &Path) -> bool {
    Contents::at(file) == Contents::Database
}

/// Whether the file is surely neither a database nor a note, as a log is.
///
/// A note that was written by hand can be any one line. So a line counts only if a program under `run` has made the file.
pub fn is_of_other_kind(file: &Path) -> bool {
    !is_empty_or_noted(file) && File::open(file).is_ok_and(|open| reads_as_other_kind(file, &open))
}

/// The same by a descriptor that is open already. Nobody keeps a database or a note open only to write it.
pub fn is_open_as_other_kind(file: &Path, open: &File) -> bool {
    !is_empty_or_noted(file) && (open.read_at(&mut [0], 0).is_err() || reads_as_other_kind(file, open))
}

fn is_empty_or_noted(file: &Path) -> bool {
    Contents::at(file) == Contents::Nothing || has_sign(file)
}

fn reads_as_other_kind(file: &Path, open: &File) -> bool {
    let Some(start) = start_of(open) else { return false };
    let is_one_line = start.trim_end().lines().count() < 2 && (start.len() as u64) < SMALLEST_PAGE;
    let is_ours = [START, "moved", "SQLite format 3"].iter().any(|it| start.starts_with(it));
    !is_ours && (!is_one_line || with_suffix(file, LOG).is_dir())
}

/// Whether no file is there, and nothing shows that it has had a note.
pub fn is_unused(file: &Path) -> bool {
    !file.exists() && !has_sign(file)
}

fn start_of(file: &File) -> Option<String> {
    let mut start = [0; SMALLEST_PAGE as usize];
    let length = file.read_at(&mut start, 0).ok()?;
    Some(String::from_utf8_lossy(&start[..length]).into())
}

/// Whether the name is that of something which we or SQLite put beside a database.
pub(super) fn is_companion(file: &Path) -> bool {
    let name = file.file_name().unwrap_or_default().to_string_lossy();
    name.contains(RETIRED) || [NOTED, LOG, "-shm", "-journal"].iter().any(|it| name.ends_with(it))
}

/// The database whose journal, super-journal, log or shared memory would have this path.
pub(super) fn owner_of_journal(file: &Path) -> Option<&Path> {
    let path = file.to_str()?;
    let is_serial = |it: &str| it.len() == 9 && it.bytes().all(|digit| digit.is_ascii_hexdigit());
    let of_super_journal =
        || path.rsplit_once("-mj").filter(|(_, end)| is_serial(end)).map(|(owner, _)| owner);
    [LOG, "-shm", "-journal"]
        .iter()
        .find_map(|end| path.strip_suffix(end))
        .or_else(of_super_journal)
        .map(Path::new)
}

/// Whether this is what [`leave`] puts beside a note. A program that opens every file in a folder finds it too.
pub(super) fn is_sign(file: &Path) -> bool {
    let noted = file.to_str().and_then(|name| name.strip_suffix(NOTED));
    noted.is_some_and(|noted| Contents::at(noted.as_ref()) == Contents::Text)
}

/// Whether something beside the file shows that it has had a note.
pub(super) fn has_sign(file: &Path) -> bool {
    [RETIRED, NOTED].iter().any(|suffix| with_suffix(file, suffix).exists())
}

/// Writes a note if the file is missing or empty. From then on the program finds its file, as it would without Pagefold.
pub fn leave(file: &Path, name: &str) -> io::Result<()> {
    if is_unopened(file) {
        let sign = with_suffix(file, NOTED);
        // It may belong to the user who started `run`, in a folder that we can write all the same.
        _ = File::create(&sign).or_else(|error| match error.kind() {
            io::ErrorKind::PermissionDenied => fs::remove_file(&sign).and_then(|()| File::create_new(&sign)),
            _ => Err(error),
        });
    }
    leave_with_sign(file, name, "")
}

/// The same before any program has opened the file, so the note is no proof that the pattern is right.
pub fn leave_unopened(file: &Path, name: &str) -> io::Result<()> {
    leave_with_sign(file, name, UNOPENED)
}

/// Whether the note is from [`leave_unopened`], and [`leave`] has not come since.
pub(super) fn is_unopened(file: &Path) -> bool {
    is_unopened_sign(&with_suffix(file, NOTED))
}

/// Whether this is the sign beside such a note.
pub(super) fn is_unopened_sign(sign: &Path) -> bool {
    sign.as_os_str().as_encoded_bytes().ends_with(NOTED.as_bytes())
        && sign.symlink_metadata().is_ok_and(|it| it.is_file() && it.len() == UNOPENED.len() as u64)
}

fn leave_with_sign(file: &Path, name: &str, sign: &str) -> io::Result<()> {
    if Contents::at(file) == Contents::Nothing {
        let note = File::options().write(true).create(true).truncate(false).open(file)?;
        note.write_all_at(text(name, FROM_RUN).as_bytes(), 0)?;
        note.sync_all()?;
        _ = File::create_new(with_suffix(file, NOTED)).and_then(|mut it| it.write_all(sign.as_bytes()));
    } else if is_of_other_kind(file) {
        // Whatever it looks like, it now serves as a note.
        _ = File::create_new(with_suffix(file, NOTED));
    }
    release(file);
    Ok(())
}

/// Undoes [`reserve`]. It removes nothing but an empty folder, and there is usually none.
pub fn release(file: &Path) {
    _ = fs::remove_dir(with_suffix(file, LOG));
}

/// Makes a missing or empty file unusable to a SQLite without Pagefold, until it has its note.
///
/// A note would tell a program that its database exists, and it would never make its tables. So a folder is put in the place of
/// the write-ahead log. SQLite deletes the log of an empty file before any read or write, and fails if it can't.
pub fn reserve(file: &Path) -> io::Result<()> {
    if Contents::at(file) == Contents::Nothing { reserve_anyway(file) } else { Ok(()) }
}

/// The same for a file that a program has just put there or is about to empty.
pub fn reserve_anyway(file: &Path) -> io::Result<()> {
    fs::create_dir(with_suffix(file, LOG))
}

/// Fails if the file shows that somebody has tried to remove or replace the database, or has written it locally.
///
/// Where there has never been a note, a database that has not changed `since` is taken for the one that was imported.
pub(super) fn ensure_undisturbed(file: &Path, name: &str, since: SystemTime) -> Result<(), String> {
    // Another process may be leaving a note. It makes the sign last, so we look for that first.
    let had_note = has_sign(file);
    let is_reserved = with_suffix(file, LOG).is_dir();
    let changed = fs::metadata(file).and_then(|it| it.modified());
    let what = match Contents::at(file) {
        Contents::Nothing if had_note => "removed or emptied",
        Contents::Database if had_note || is_reserved => "replaced",
        // It is a copy of another listed file, and was meant to have that one's data.
        Contents::Text if is_reserved && database_in(file).is_some_and(|it| it != name) => "replaced",
        Contents::Database if changed.is_ok_and(|it| (since..SystemTime::now()).contains(&it)) => "written",
        _ => return Ok(()),
    };
    Err(disturbed(file, what))
}

/// Says that `what` has been done to the file, and how to go on.
pub(super) fn disturbed(file: &Path, what: &str) -> String {
    format!(
        "{0} has been {what} on this machine, which does nothing to its database. Use `pagefold drop` or `pagefold import` \
         for that. To go on with the database as it is, move away any file that is there, and run `echo moved >{0}`",
        file.display()
    )
}

/// The path with more at the end of its name.
pub fn with_suffix(path: &Path, suffix: &str) -> PathBuf {
    let mut name = path.as_os_str().to_owned();
    name.push(suffix);
    name.into()
}
