//! Opening the files that `PAGEFOLD_FILES` lists. If the folder and the cluster disagree, the open fails.

use std::collections::BTreeSet;
use std::env;
use std::ffi::{c_int, c_void};
use std::mem::transmute;
use std::path::{self, Path, PathBuf};
use std::sync::Mutex;

use pagefold_callbacks::{During, Failure};
use pagefold_client::note::{self, Contents};
use pagefold_client::{Files, Place, Resolved, Writers};

use crate::database::Database;
use crate::open::{self, Parameters};
use crate::{alias, ffi};

/// The files at which this process has found or left a note, under `pagefold run --never-asks`.
static NOTED: Mutex<BTreeSet<PathBuf>> = Mutex::new(BTreeSet::new());

/// What SQLite is to call the file, or `None` for a local file.
pub fn alias(files: &Files, path: &Path) -> Result<Option<Vec<u8>>, Failure> {
    match files.place(path) {
        listed @ Place::Pagefold(_) => {
            // A link on the way may be what lists the file.
            let resolved = Some(Resolved::new(path).path).filter(|it| files.place(it) == listed);
            let file = resolved.map_or_else(|| path::absolute(path), Ok);
            Ok(Some(alias::of_file(&file.map_err(|error| refusal(error.to_string()))?)))
        }
        Place::Refused(why) => Err(refusal(why)),
        _ if !path.exists() && path.to_str().and_then(alias::database).is_some() => Err(refusal(format!(
            "{} is what SQLite calls a database that was opened by its URI, and no file; open that URI",
            path.display()
        ))),
        Place::Local | Place::Unlisted => Ok(None),
    }
}

/// Opens the database of the listed file with this alias. Under `pagefold run` the file then has a note, if its folder allows.
pub fn open(files: &Files, alias: &Path, uri: &dyn Parameters, flags: c_int) -> Result<Database, Failure> {
    let file = Resolved::new(alias).path;
    let path = file.display();
    let Place::Pagefold(name) = files.place(alias) else {
        return Err(refusal(format!("{path} has moved while it was being opened")));
    };
    // Nobody has taught a program that comes in through `PAGEFOLD_FILES` to retry.
    let open = |why_not_create| open::database(&name, uri, flags, Writers::One, why_not_create);
    match Contents::at(&file) {
        Contents::Other => Err(refusal(format!(
            "{path} is a local file, though the database {name} is to stand in for it. To use its data, run \
             `pagefold import --retire {path} {name}`. If {name} has that already, move the file away"
        ))),
        Contents::Note(Some(noted)) if noted != name && files.is_anothers_note(&file, &noted) => {
            Err(refusal(format!(
                "{path} says that it has moved to {noted}, which PAGEFOLD_FILES gives to another file. A file that is \
                 copied or moved does nothing to a database; use `pagefold fork` for that. Correct the patterns, or to go \
                 on with {name} as it is, run `echo moved >{path}`"
            )))
        }
        Contents::Note(noted) => {
            let noted = noted.as_ref().unwrap_or(&name);
            remember_note(&file);
            open(Some(&format!(
                "{path} says that it has moved to {noted}, so check PAGEFOLD_URL and PAGEFOLD_FILES. To start with an \
                 empty {name} instead, remove the file"
            )))
        }
        Contents::Nothing => {
            let mut database = open(None)?;
            if let Some(why) = why_note_is_needed(&file, &name, uri) {
                database.connection.look().map_err(|error| Failure::of(&error, During::Open))?;
                // Another process of this machine may have set it up just now. That left its note first.
                if database.connection.page_count() > 0 && note::is_missing(&file) {
                    return Err(refusal(why));
                }
            }
            if is_under_run() {
                _ = note::leave(&file, &name);
                remember_note(&file);
            }
            Ok(database)
        }
    }
}

/// Why a program must not be given this missing file's database if that has data.
fn why_note_is_needed(file: &Path, name: &str, uri: &dyn Parameters) -> Option<String> {
    let path = file.display();
    if note::is_removed(file) || NOTED.try_lock().is_ok_and(|noted| noted.contains(file)) {
        return Some(format!(
            "{path} has been removed or emptied, which does nothing to its database. Use `pagefold drop {name}` for \
             that. To go on with the database as it is, run `echo moved >{path}`"
        ));
    }
    // Any answer came from the servers in the environment.
    let is_answered = || uri.text(c"url").is_none() && has_been_answered(file);
    (is_under_run() && !never_asks() && !is_answered()).then(|| {
        format!(
            "{name} has data, but {path} is missing, and the program may have taken it for new: one of its processes has listed \
             the folder, or asks for files in a way that the cluster cannot answer, as Go does. Run `pagefold link` with the same \
             patterns, and start it again. If it never asks whether a file exists, use `pagefold run --never-asks`"
        )
    })
}

/// Such a program may remove a note by system calls of its own, which nothing can refuse.
fn remember_note(file: &Path) {
    if never_asks() && !note::is_missing(file) {
        // A fork may have left it locked.
        _ = NOTED.try_lock().map(|mut noted| noted.insert(file.into()));
    }
}

fn never_asks() -> bool {
    env::var_os(Files::NEVER_ASKS).is_some_and(|it| it == "1")
}

fn is_under_run() -> bool {
    env::var_os(Files::HOME).is_some()
}

/// Asks the library of `pagefold run`, which knows whether the cluster has answered each of the program's looks at the file.
#[allow(unsafe_code)]
fn has_been_answered(file: &Path) -> bool {
    let path = file.as_os_str().as_encoded_bytes();
    // SAFETY: `crates/preload/src/lib.rs` defines the function with this signature.
    unsafe {
        let found = libc::dlsym(libc::RTLD_DEFAULT, c"pagefold_has_answered".as_ptr());
        let ask = transmute::<*mut c_void, Option<unsafe extern "C" fn(*const u8, usize) -> bool>>(found);
        ask.is_some_and(|ask| ask(path.as_ptr(), path.len()))
    }
}

fn refusal(why: String) -> Failure {
    Failure::new(ffi::CANTOPEN, why)
}
