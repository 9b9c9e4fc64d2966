//! What lay in a listed file's place when this user last imported or opened it.
//!
//! A sign beside the file goes with its folder, or with `rm app.db*`, and a file that was not retired has none. So a record
//! is kept among the user's own state. It names the database, and counts for nothing once that has been dropped.
//! Where it can't be kept, the signs are all there is.
//!
//! The program often runs as another user than the import, so that also leaves a hash of its record where anybody can read it.

use std::fs::Metadata;
use std::io::Write;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::time::SystemTime;
use std::{env, fs};

use pagefold_format::DatabaseId;
use rustix::process::geteuid;
use tempfile::NamedTempFile;

use super::note::{self, Contents};

const NOTE: &str = "note";
const CHANGED: &str = "replaced or written";

/// Any user may write there, and it outlasts a reboot.
const SHARED_FOLDER: &str = "/var/tmp";

/// Records what is in this resolved path's place, unless nothing is.
pub fn keep(file: &Path, database: DatabaseId) -> Option<()> {
    let (place, contents) = (place_for(file)?, describe(file)?);
    let folder = place.parent()?;
    fs::DirBuilder::new().recursive(true).mode(0o700).create(folder).ok()?;
    // A rename follows no link, and shows nobody half of a record.
    let mut new = NamedTempFile::new_in(folder).ok()?;
    new.write_all(format!("{} {contents}\n", database.0).as_bytes()).ok()?;
    new.persist(place).ok().map(drop)
}

/// The same, unless that has been recorded `since`.
pub fn keep_if_new(file: &Path, database: DatabaseId, since: SystemTime) -> Option<()> {
    (read(file, since) != Some((database, describe(file)?))).then(|| keep(file, database))?
}

/// The same for the database that is on record.
pub fn refresh(file: &Path) -> Option<()> {
    keep(file, read(file, SystemTime::UNIX_EPOCH)?.0)
}

/// Tells this machine's other users what has been imported from this resolved path.
///
/// It is the text of a link, which is made in one step and read without opening anything.
pub fn share(file: &Path, database: DatabaseId) -> Option<()> {
    symlink(hash(file, database, &describe(file)?), shared_place_for(file, database)).ok()
}

/// Whether the file has stood for this database `since`.
pub fn is_known(file: &Path, database: DatabaseId, since: SystemTime) -> bool {
    read(file, since).is_some_and(|(recorded, _)| recorded == database)
}

/// Whether the file had a note when it was last recorded, for whichever database.
pub(super) fn is_of_note(file: &Path) -> bool {
    read(file, SystemTime::UNIX_EPOCH).is_some_and(|(_, contents)| contents == NOTE)
}

/// Fails if the file has been removed or replaced since it stood for this database. A record from before `since` does not count.
pub fn ensure_undisturbed(file: &Path, database: DatabaseId, since: SystemTime) -> Result<(), String> {
    // Another process may be leaving a note. It makes the record last, so we look at that first.
    let record = read(file, since).filter(|(recorded, _)| *recorded == database);
    let Some((_, before)) = record else { return ensure_as_shared(file, database, since) };
    match describe(file) {
        // It is right to delete a file that has been imported and not retired.
        None if before == NOTE => Err(note::disturbed(file, "removed or emptied")),
        Some(now) if now != NOTE && now != before => Err(note::disturbed(file, CHANGED)),
        _ => Ok(()),
    }
}

fn ensure_as_shared(file: &Path, database: DatabaseId, since: SystemTime) -> Result<(), String> {
    let is_changed = || {
        let (now, place) = (describe(file).filter(|it| it != NOTE)?, shared_place_for(file, database));
        place.symlink_metadata().ok()?.modified().ok().filter(|at| *at >= since)?;
        Some(fs::read_link(place).ok()? != Path::new(&hash(file, database, &now)))
    };
    if is_changed() == Some(true) { Err(note::disturbed(file, CHANGED)) } else { Ok(()) }
}

fn shared_place_for(file: &Path, database: DatabaseId) -> PathBuf {
    Path::new(SHARED_FOLDER).join(format!("pagefold-imported-{}", hash(file, database, "")))
}

/// A database's id is random, so whoever can't open it learns nothing from this, and can't foresee it.
fn hash(file: &Path, database: DatabaseId, contents: &str) -> String {
    let parts = [&database.0.to_le_bytes(), file.as_os_str().as_encoded_bytes(), b"\0", contents.as_bytes()];
    blake3::hash(&parts.concat()).to_hex().to_string()
}

fn describe(file: &Path) -> Option<String> {
    match Contents::at(file) {
        Contents::Nothing => None,
        Contents::Text => Some(NOTE.into()),
        Contents::Database => {
            let stamp =
                |it: Metadata| format!("{} {} {}.{:09}", it.len(), it.ino(), it.mtime(), it.mtime_nsec());
            // A program that is killed leaves its last commits there, and the file as it was.
            let log =
                note::with_suffix(file, note::LOG).metadata().ok().filter(|it| it.is_file() && it.len() > 0);
            let stamps: Vec<_> = [file.metadata().ok()?].into_iter().chain(log).map(stamp).collect();
            Some(stamps.join(" "))
        }
    }
}

/// One that a power loss has cut short has no end of line.
fn read(file: &Path, since: SystemTime) -> Option<(DatabaseId, String)> {
    let place = place_for(file)?;
    place.symlink_metadata().ok().filter(|it| it.is_file() && it.modified().is_ok_and(|at| at >= since))?;
    let text = fs::read_to_string(place).ok()?;
    let (database, contents) = text.strip_suffix('\n')?.split_once(' ')?;
    Some((DatabaseId(database.parse().ok()?), contents.into()))
}

/// There is none among another user's folders, where `sudo -E` leads. What we made there would be closed to that user.
fn place_for(file: &Path) -> Option<PathBuf> {
    let folder = |name| env::var_os(name).map(PathBuf::from).filter(|it| it.is_absolute());
    let state = folder("XDG_STATE_HOME").or_else(|| Some(folder("HOME")?.join(".local/state")))?;
    let records = state.join("pagefold/files");
    let nearest = records.ancestors().find_map(|it| it.metadata().ok())?;
    (nearest.uid() == geteuid().as_raw())
        .then(|| records.join(&*blake3::hash(file.as_os_str().as_encoded_bytes()).to_hex()))
}
