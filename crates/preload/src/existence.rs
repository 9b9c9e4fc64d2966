//! Letting the cluster answer whether a listed file exists.
//!
//! Before a call that names a missing file, the cluster is asked. If the database has data, the file gets its note, and the
//! kernel answers that call and all later ones. Nothing is allocated unless the path is missing and may lead to a listed file.

use std::cell::Cell;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::time::Duration;

use pagefold_client::{Asker, Error, Existence, Files, Place, Resolved, note};
use rustix::fs::AtFlags;
use rustix::io::Errno;

use crate::doubts;
use crate::entry::Entry;
use crate::setting::{FILES, GUARD};
use crate::stop_signals::StopSignals;

const BETWEEN_TRIES: Duration = Duration::from_millis(200);

thread_local! {
    /// Our own work comes to the functions that we hide, too.
    static IS_ANSWERING: Cell<bool> = const { Cell::new(false) };
}

/// Leaves the note that this entry is, or makes the folder that it is, if that is missing and a database there has data.
///
/// If the entry is due a note that is not written, it returns the database. The caller must then answer for that note.
pub fn prepare(entry: Entry<'_>) -> Option<String> {
    let (files, path) = (FILES.get()?, entry.path.to_bytes());
    let may_be_listed = files.may_list(path);
    let may_be_folder = || files.ends_within_folder().next().is_some() || files.may_be_folder_of_star(path);
    if !(may_be_listed || may_be_folder()) || IS_ANSWERING.get() {
        return None;
    }
    match entry.status(AtFlags::empty()) {
        Ok(status) if status.st_size == 0 && may_be_listed => {}
        Err(Errno::NOENT) => {}
        _ => return None,
    }
    IS_ANSWERING.set(true);
    let unwritten = answer_for(files, &entry.absolute());
    IS_ANSWERING.set(false);
    unwritten
}

/// It takes much of the stack, so it is not to be part of its caller.
#[inline(never)]
fn answer_for(files: &Files, path: &Path) -> Option<String> {
    for file in files.ends_within_folder().map(|end| path.join(end)) {
        // Nothing stands in for a folder.
        if leave_note(files, &file).is_some() {
            doubts::raise(&Resolved::new(&file).path);
        }
    }
    leave_note(files, path).or_else(|| {
        make_folder(files, path);
        None
    })
}

fn leave_note(files: &Files, path: &Path) -> Option<String> {
    // The extension's own super-journal, in the middle of a commit.
    if path.as_os_str().as_bytes().starts_with(b"/./") && note::owner_of_journal(path).is_some() {
        return None;
    }
    let Place::Pagefold(name) = files.place(path) else { return None };
    let file = Resolved::new(path).path;
    // A note would hide from the next open that the file has been removed.
    if !note::is_missing(&file) || note::is_removed(&file) || files.is_journal_of_local(&file) {
        return None;
    }
    match ask(&name) {
        // It would also hide that the program may have been told otherwise.
        Some(Existence::HasData) if !crate::hearing::has_answered(&file) => Some(name),
        Some(Existence::HasData) => note::leave(&file, &name).is_err().then_some(name),
        Some(Existence::Missing | Existence::Empty) => None,
        None => {
            doubts::raise(&file);
            None
        }
    }
}

/// A program that finds no folder may well set up all the databases that belong there.
fn make_folder(files: &Files, path: &Path) {
    let folder = Resolved::new(path).path;
    if rustix::fs::stat(&folder).is_ok() || note::owner_of_journal(&folder).is_some() {
        return;
    }
    let is_within = |name: &str| files.files_for(name).any(|it| Resolved::new(&it).path.starts_with(&folder));
    // So that no tenant can shut another out by the choice of a name.
    let make = || !matches!(files.place(&folder), Place::Pagefold(_)) && fs::create_dir_all(&folder).is_ok();
    for prefix in files.prefixes_within(&folder) {
        let has_data = patiently(&folder.to_string_lossy(), |asker| asker.has_any_data(&prefix, is_within));
        if has_data.is_none_or(|has_data| has_data && !make()) {
            doubts::raise(&folder);
        }
    }
}

/// What the cluster has of this database, unless this process's settings don't let it ask.
pub fn ask(name: &str) -> Option<Existence> {
    patiently(name, |asker| asker.existence(name))
}

/// It waits for an outage to end. Most programs take any error for a missing file, and the cluster could be back for their next call.
fn patiently<T>(subject: &str, question: impl Fn(Asker) -> Result<T, Error>) -> Option<T> {
    if GUARD.get().is_some_and(|guard| guard.is_inherited) && !Asker::has_url() {
        return None;
    }
    let mut signals = None;
    loop {
        match Asker::from_env().and_then(&question) {
            Err(error) if Asker::is_outage(&error) => {
                let signals = signals.get_or_insert_with(|| {
                    let signals = StopSignals::take();
                    crate::complain(&format!(
                        "waiting for the cluster to say whether {subject} exists: {error}"
                    ));
                    signals
                });
                signals.sleep(BETWEEN_TRIES);
            }
            answer => return answer.ok(),
        }
    }
}
