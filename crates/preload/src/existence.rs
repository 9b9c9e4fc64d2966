//! Letting the cluster answer whether a listed file exists.
//!
//! Before a call that names a missing file, the cluster is asked. If the database has data, the file gets its note, and the
//! kernel answers that call and all later ones. Nothing is allocated unless the path is missing and may lead to a listed file.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::Duration;

use pagefold_client::{Asker, Existence, Files, Place, Resolved, note};
use rustix::fs::AtFlags;
use rustix::io::Errno;

use crate::entry::Entry;
use crate::hearing;
use crate::setting::{FILES, GUARD};

const BETWEEN_TRIES: Duration = Duration::from_millis(200);

thread_local! {
    /// Our own work comes to the functions that we hide, too.
    static IS_ANSWERING: Cell<bool> = const { Cell::new(false) };
}

/// Leaves the note that this entry is, or that it is the folder of, if that is missing and its database has data.
///
/// If the entry is due a note that can't be written, it returns the database. The caller must then answer for that note.
pub fn prepare(entry: Entry<'_>) -> Option<String> {
    let files = FILES.get()?;
    let may_be_listed = files.may_list(entry.path.to_bytes());
    if !(may_be_listed || files.ends_within_folder().next().is_some()) || IS_ANSWERING.get() {
        return None;
    }
    match entry.status(AtFlags::empty()) {
        Ok(status) if status.st_size == 0 && may_be_listed => {}
        Err(Errno::NOENT) => {}
        _ => return None,
    }
    IS_ANSWERING.set(true);
    let unwritten = leave_notes(files, &entry.absolute());
    IS_ANSWERING.set(false);
    unwritten
}

/// It takes much of the stack, so it is not to be part of its caller.
#[inline(never)]
fn leave_notes(files: &Files, path: &Path) -> Option<String> {
    for end in files.ends_within_folder() {
        leave_note(files, &path.join(end));
    }
    leave_note(files, path)
}

fn leave_note(files: &Files, path: &Path) -> Option<String> {
    // The extension's own super-journal, in the middle of a commit.
    if path.as_os_str().as_bytes().starts_with(b"/./") && note::owner_of_journal(path).is_some() {
        return None;
    }
    let Place::Pagefold(name) = files.place(path) else { return None };
    let file = Resolved::new(path).path;
    // A note would hide from the next open that the program has been told otherwise, or that the file has been removed.
    let is_wanted = note::is_missing(&file)
        && !note::is_removed(&file)
        && !files.is_journal_of_local(&file)
        && has_answered(&file);
    if !is_wanted {
        return None;
    }
    match ask(&name) {
        Some(Existence::HasData) => note::leave(&file, &name).is_err().then_some(name),
        Some(Existence::Missing | Existence::Empty) => None,
        None => {
            unanswered().insert(file);
            None
        }
    }
}

/// What the cluster has of this database, unless this process's settings don't let it ask.
///
/// It waits for an outage to end. Most programs take any error for a missing file, and the cluster could be back for their next call.
pub fn ask(name: &str) -> Option<Existence> {
    if GUARD.get().is_some_and(|guard| guard.is_inherited) && !Asker::has_url() {
        return None;
    }
    let mut has_complained = false;
    loop {
        match Asker::from_env().and_then(|asker| asker.existence(name)) {
            Err(error) if Asker::is_outage(&error) => {
                if !std::mem::replace(&mut has_complained, true) {
                    crate::complain(&format!(
                        "waiting for the cluster to say whether {name} exists: {error}"
                    ));
                }
                thread::sleep(BETWEEN_TRIES);
            }
            answer => return answer.ok(),
        }
    }
}

/// The resolved files that this process has been told are missing, without the cluster's word for it.
fn unanswered() -> MutexGuard<'static, BTreeSet<PathBuf>> {
    static UNANSWERED: Mutex<BTreeSet<PathBuf>> = Mutex::new(BTreeSet::new());
    UNANSWERED.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Whether the cluster has answered each look that the program may have taken at this resolved file.
pub fn has_answered(file: &Path) -> bool {
    hearing::is_heard() && !unanswered().contains(file)
}
