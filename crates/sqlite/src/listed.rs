//! Opening the files that `PAGEFOLD_FILES` lists.

use std::cell::RefCell;
use std::env;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use pagefold_callbacks::{During, Failure};
use pagefold_client::{Connection, Files, Place, Resolved, note, record};

use crate::{alias, ffi};

thread_local! {
    /// SQLite asks for a file's full name just before it opens the file, and then gives only our answer.
    static OPENING: RefCell<Option<(String, PathBuf)>> = const { RefCell::new(None) };
}

/// The database that stands in for the file, or `None` for a local file.
pub fn database(files: &Files, path: &Path) -> Result<Option<String>, Failure> {
    let refuse = |why: String| Failure::new(ffi::CANTOPEN, why);
    match files.place(path) {
        Place::Pagefold(name) => {
            let file = Resolved::new(path).path;
            files.ensure_undisturbed(&file, &name).map_err(refuse)?;
            _ = OPENING.try_with(|opening| opening.replace(Some((name.clone(), file))));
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

/// Why this database must not be created for the file that is being opened: it would be empty, and the file's data is in another.
///
/// That is surely a mistake if the names differ only by the file's extension or stem, since an import of a folder and a pattern can
/// each leave one out. Any other name may be meant to be new.
pub fn why_not_create(name: &str) -> Option<String> {
    let opening = OPENING.try_with(|opening| opening.borrow().clone()).ok()?;
    let (_, file) = opening.filter(|(expected, _)| expected == name)?;
    let (stem, extension) = (file.file_stem()?.to_str()?, file.extension()?.to_str()?);
    let is_meant = |it: &String| name == format!("{it}.{extension}") || *it == format!("{name}/{stem}");
    let imported = note::imported_as(&file).filter(is_meant)?;
    Some(format!(
        "{0} was imported as {imported}, so correct PAGEFOLD_FILES. To start with an empty {name} instead, run `echo moved >{0}`",
        file.display()
    ))
}

/// Told when a database has been opened. Under `pagefold run` its file then gets a note, if the folder allows.
pub fn opened(files: &Files, name: &str, connection: &mut Connection) -> Result<(), Failure> {
    let opening = OPENING.try_with(RefCell::take).ok().flatten().filter(|(expected, _)| expected == name);
    let Some((_, file)) = opening else { return Ok(()) };
    let since = files.deployed_at(&file);
    if record::ensure_undisturbed(&file, connection.database(), since).is_err() {
        // The process may only remember a database that has been dropped.
        connection.look().map_err(|error| Failure::of(&error, During::Open))?;
        record::ensure_undisturbed(&file, connection.database(), since)
            .map_err(|why| Failure::new(ffi::CANTOPEN, why))?;
    }
    if !record::is_known(&file, connection.database(), since) {
        warn_if_empty(&file, name, connection);
    }
    if env::var_os(Files::HOME).is_some() {
        _ = note::leave(&file, name);
    }
    record::keep_if_new(&file, connection.database(), since);
    Ok(())
}

/// For a file whose data is elsewhere. That may be meant, as when a release brings a developer's file along, so it is no error.
fn warn_if_empty(file: &Path, name: &str, connection: &mut Connection) {
    let (what, cure) = match note::imported_as(file) {
        Some(other) if other != name => (format!("was imported as {other}"), "and correct PAGEFOLD_FILES"),
        _ if note::is_local_database(file) => {
            ("is still a local database".into(), "drop the empty one, and import the file with --retire")
        }
        _ => return,
    };
    if connection.look().is_ok() && connection.page_count() == 0 {
        _ = writeln!(
            io::stderr(),
            "pagefold: warning: {} {what}, and its data is not in {name}, which is empty and stands in for it. \
             To use that data, stop the program, {cure}",
            file.display()
        );
    }
}
