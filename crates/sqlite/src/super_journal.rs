//! Having local files follow the cluster, when SQLite commits them along with a Pagefold database.
//!
//! SQLite writes and syncs each file in turn, and then commits them all by deleting the *super-journal*. Until then it can
//! undo any local file from its journal, but our commit is final. So that waits for the deletion.
//!
//! The process may die between the two, or never learn the outcome. So each attempt's voucher is first added to the
//! super-journal. SQLite undoes a file only after it has asked whether that exists, and the cluster gives the answer.
//! journal/two-files.md says what this can't cure.

use std::cell::RefCell;
use std::ffi::{CStr, CString, OsStr, c_int};
use std::fs::{self, OpenOptions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::time::{Duration, Instant};

use pagefold_callbacks::Failure;
use pagefold_client::{Voucher, VoucherKeeper};

use crate::ffi;

/// Follows a voucher whose attempt is known not to have been saved.
const NOT_SAVED: &str = "pagefold-commit not saved";

/// A rollback asks for each of its files. For this long after the cluster has given no answer, none waits for it again.
const RESPITE: Duration = Duration::from_millis(250);

thread_local! {
    /// The super-journal that this thread has last made, and the file whose commit waits for it. SQLite makes, syncs and
    /// deletes within one step, so a file that is found here is still open.
    static OPEN: RefCell<Option<(CString, Option<*mut ffi::File>)>> = const { RefCell::new(None) };
    /// The one whose outcome it has last failed to learn, with when and why.
    static IN_DOUBT: RefCell<Option<(CString, Instant, String)>> = const { RefCell::new(None) };
}

/// Whether a name has the form that SQLite gives to a super-journal's.
pub fn is_name(name: &[u8]) -> bool {
    name.last_chunk::<12>().is_some_and(|end| {
        end.starts_with(b"-mj") && end[9] == b'9' && end[3..].iter().all(u8::is_ascii_hexdigit)
    })
}

/// SQLite has found this name free, as it does before it makes a super-journal, through a VFS whose deletions we hear of.
pub fn note_free(name: &CStr) {
    _ = OPEN.try_with(|open| open.replace(Some((name.into(), None))));
}

/// Has the file's commit wait for the deletion of this super-journal. False if we would not hear of that.
pub fn wait_for(name: &CStr, file: *mut ffi::File) -> bool {
    OPEN.with_borrow_mut(|open| match open {
        Some((made, waiting @ None)) if made.as_c_str() == name => waiting.replace(file).is_none(),
        _ => false,
    })
}

/// The file's write has ended, in whatever way.
pub fn forget(file: *mut ffi::File) {
    // A file may be closed as its thread ends.
    _ = OPEN.try_with(|open| open.borrow_mut().take_if(|(_, waiting)| *waiting == Some(file)));
}

/// The file that must commit before this one is deleted. A rollback deletes it too, but does not sync the folder.
pub fn take_waiting(name: &CStr, sync_folder: c_int) -> Option<*mut ffi::File> {
    let open = OPEN.try_with(|open| open.borrow_mut().take_if(|(made, _)| made.as_c_str() == name));
    open.ok()??.1.filter(|_| sync_folder != 0)
}

/// Keeps the vouchers of that commit. Every local file must have been synced, since it may be kept as it is.
pub fn voucher_keeper(name: &CStr) -> VoucherKeeper {
    let path = path(name).to_owned();
    Box::new(move |voucher| append(&path, &voucher.to_string())?.sync_data())
}

/// That commit has failed, and SQLite is about to roll back.
pub fn note_failure(name: &CStr, failure: &Failure) {
    if failure.code == ffi::IOERR_FSYNC {
        note_doubt(name, &failure.message);
    } else {
        // This only spares a question.
        _ = append(path(name), NOT_SAVED);
    }
}

/// Whether the cluster has saved the commit that a super-journal has the voucher of. False if it has none.
pub fn is_committed(name: &CStr) -> Result<bool, Failure> {
    let refusal = |why: &str| {
        let path = path(name).display();
        let message = format!(
            "a local file can't be used until it is known whether Pagefold has saved the transaction that last wrote it \
             ({why}); set PAGEFOLD_URL and the token, or open that database first; \
             if the cluster will never tell, look for that transaction's rows, and then delete {path} to keep the \
             file's part, or overwrite it with a word to undo that"
        );
        Failure::new(ffi::IOERR_ACCESS, message)
    };
    let Some(voucher) = last_voucher(path(name)).map_err(|error| refusal(&error.to_string()))? else {
        return Ok(false);
    };
    let doubt = IN_DOUBT.try_with(|doubt| doubt.borrow().clone()).ok().flatten();
    if let Some((.., why)) = doubt.filter(|(it, since, _)| it.as_c_str() == name && since.elapsed() < RESPITE)
    {
        return Err(refusal(&why));
    }
    let was_saved = voucher.was_saved().map_err(|error| {
        note_doubt(name, &error.to_string());
        refusal(&error.to_string())
    })?;
    if !was_saved {
        _ = append(path(name), NOT_SAVED);
    }
    Ok(was_saved)
}

fn note_doubt(name: &CStr, why: &str) {
    _ = IN_DOUBT.try_with(|doubt| doubt.replace(Some((name.into(), Instant::now(), why.into()))));
}

/// SQLite takes each entry for the name of a journal, and passes over those that don't exist.
fn append(path: &Path, entry: &str) -> io::Result<fs::File> {
    let mut file = OpenOptions::new().append(true).open(path)?;
    file.write_all(format!("{entry}\0").as_bytes())?;
    Ok(file)
}

/// An attempt is made only once the one before is known to have failed, and is sent only once its voucher is whole.
fn last_voucher(path: &Path) -> io::Result<Option<Voucher>> {
    let entries = match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        read => read?,
    };
    let last = entries.strip_suffix(b"\0").and_then(|it| it.rsplit(|byte| *byte == 0).next());
    Ok(last.and_then(|it| str::from_utf8(it).ok()?.parse().ok()))
}

fn path(name: &CStr) -> &Path {
    OsStr::from_bytes(name.to_bytes()).as_ref()
}
