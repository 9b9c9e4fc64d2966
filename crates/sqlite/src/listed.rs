//! Opening the files that `PAGEFOLD_FILES` lists.

use std::cell::Cell;
use std::env;
use std::path::{Path, PathBuf};

use pagefold_callbacks::{During, Failure};
use pagefold_client::{Connection, Files, Place, Resolved, note, record};

use crate::{alias, ffi};

thread_local! {
    /// SQLite asks for a file's full name just before it opens the file, and then gives only our answer.
    static OPENING: Cell<Option<(String, PathBuf)>> = const { Cell::new(None) };
}

/// The database that stands in for the file, or `None` for a local file.
pub fn database(files: &Files, path: &Path) -> Result<Option<String>, Failure> {
    let refuse = |why: String| Failure::new(ffi::CANTOPEN, why);
    match files.place(path) {
        Place::Pagefold(name) => {
            let file = Resolved::new(path).path;
            files.ensure_undisturbed(&file, &name).map_err(refuse)?;
            _ = OPENING.try_with(|opening| opening.set(Some((name.clone(), file))));
            Ok(Some(name))
        }
        Place::Refused(why) => Err(refuse(why)),
        _ if !path.exists() && path.to_str().and_then(alias::database).is_some() => Err(refuse(format!(
            "{} is what SQLite calls a connection's database, and no file; open the file that PAGEFOLD_FILES lists",
            path.display()
        ))),
        Place::Local | Place::Unlisted => Ok(None),
    }
}

/// Told when a database has been opened. Under `pagefold run` its file then gets a note, if the folder allows.
pub fn opened(files: &Files, name: &str, connection: &mut Connection) -> Result<(), Failure> {
    let opening = OPENING.try_with(Cell::take).ok().flatten().filter(|(expected, _)| expected == name);
    let Some((_, file)) = opening else { return Ok(()) };
    let since = files.deployed_at(&file);
    if record::ensure_undisturbed(&file, connection.database(), since).is_err() {
        // The process may only remember a database that has been dropped.
        connection.look().map_err(|error| Failure::of(&error, During::Open))?;
        record::ensure_undisturbed(&file, connection.database(), since)
            .map_err(|why| Failure::new(ffi::CANTOPEN, why))?;
    }
    if env::var_os(Files::HOME).is_some() {
        _ = note::leave(&file, name);
    }
    record::keep_if_new(&file, connection.database(), since);
    Ok(())
}
