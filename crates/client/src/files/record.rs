//! What lay in a listed file's place when this user last imported or opened it.
//!
//! A sign beside the file goes with its folder, or with `rm app.db*`, and a file that was not retired has none. So a record
//! is kept among the user's own state. It names the database, and counts for nothing once that has been dropped.
//! Where it can't be kept, the signs are all there is.

use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::{env, fs};

use pagefold_format::DatabaseId;

use super::note::{self, Contents};

const NOTE: &str = "note";

/// Records what is in this resolved path's place, unless nothing is.
pub fn keep(file: &Path, database: DatabaseId) -> Option<()> {
    let (place, record) = (place_for(file)?, (database, describe(file)?));
    if read(file).as_ref() != Some(&record) {
        fs::DirBuilder::new().recursive(true).mode(0o700).create(place.parent()?).ok()?;
        fs::write(place, format!("{} {}\n", record.0.0, record.1)).ok()?;
    }
    Some(())
}

/// The same for the database that is on record.
pub fn refresh(file: &Path) -> Option<()> {
    keep(file, read(file)?.0)
}

/// Fails if the file has been removed or replaced since it stood for this database.
pub fn ensure_undisturbed(file: &Path, database: DatabaseId) -> Result<(), String> {
    // Another process may be leaving a note. It makes the record last, so we look at that first.
    let Some((_, before)) = read(file).filter(|(recorded, _)| *recorded == database) else { return Ok(()) };
    match describe(file) {
        // It is right to delete a file that has been imported and not retired.
        None if before == NOTE => Err(note::disturbed(file, "removed or emptied")),
        Some(now) if now != NOTE && now != before => Err(note::disturbed(file, "replaced or written")),
        _ => Ok(()),
    }
}

fn describe(file: &Path) -> Option<String> {
    match Contents::at(file) {
        Contents::Nothing => None,
        Contents::Text => Some(NOTE.into()),
        Contents::Database => {
            let it = file.metadata().ok()?;
            Some(format!("{} {} {}.{:09}", it.len(), it.ino(), it.mtime(), it.mtime_nsec()))
        }
    }
}

/// One that is only half written has no end of line.
fn read(file: &Path) -> Option<(DatabaseId, String)> {
    let text = fs::read_to_string(place_for(file)?).ok()?;
    let (database, contents) = text.strip_suffix('\n')?.split_once(' ')?;
    Some((DatabaseId(database.parse().ok()?), contents.into()))
}

fn place_for(file: &Path) -> Option<PathBuf> {
    let folder = |name| env::var_os(name).map(PathBuf::from).filter(|it| it.is_absolute());
    let state = folder("XDG_STATE_HOME").or_else(|| Some(folder("HOME")?.join(".local/state")))?;
    Some(state.join("pagefold/files").join(&*blake3::hash(file.as_os_str().as_encoded_bytes()).to_hex()))
}
