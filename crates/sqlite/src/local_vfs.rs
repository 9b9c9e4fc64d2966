//! Listening to SQLite's own VFS for super-journals and barred journals, and for the sleep of a busy handler that we have called. All else passes through.
//!
//! A connection whose main database is a local file makes its super-journal there, and any connection may be the first to
//! open a file after a crash. Our own VFS hands local files to the same methods.

use std::ffi::{CStr, c_char, c_int};
use std::io::{self, Write};
use std::sync::OnceLock;
use std::time::Duration;

use crate::api::Api;
use crate::calls::guard;
use crate::ffi::{self, Vfs};
use crate::file::{self};
use crate::{busy_handler, super_journal};

type Delete = unsafe extern "C" fn(*mut Vfs, *const c_char, c_int) -> c_int;
type Access = unsafe extern "C" fn(*mut Vfs, *const c_char, c_int, *mut c_int) -> c_int;
type Sleep = unsafe extern "C" fn(*mut Vfs, c_int) -> c_int;

/// The methods that each listener stands in front of. A VFS may be a copy, so its address would not tell.
static ORIGINALS: [OnceLock<(Api, Delete, Access, Sleep)>; LISTENERS.len()] =
    [const { OnceLock::new() }; LISTENERS.len()];

macro_rules! listeners {
    ($($index:literal)*) => { [$((delete::<$index>, access::<$index>, sleep::<$index>)),*] };
}
/// One for each copy of SQLite.
static LISTENERS: [(Delete, Access, Sleep); 16] = listeners!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);

/// Gets in front of each kind of the unix VFS, unless that has been done.
pub fn listen(api: Api) -> Result<(), &'static str> {
    // SAFETY: a registered VFS lives for ever, SQLite itself writes to it, and our library is never unloaded.
    unsafe {
        let kinds =
            [c"unix", c"unix-excl", c"unix-dotfile", c"unix-none"].map(|it| api.vfs_find(it.as_ptr()));
        let mut kinds = kinds.into_iter().filter(|it| !it.is_null()).peekable();
        let Some((delete, access, sleep)) =
            kinds.peek().map(|&unix| ((*unix).delete, (*unix).access, (*unix).sleep))
        else {
            return Ok(());
        };
        for (original, listener) in ORIGINALS.iter().zip(&LISTENERS) {
            if original.set((api, delete, access, sleep)).is_ok() {
                kinds.for_each(|kind| ((*kind).delete, (*kind).access, (*kind).sleep) = *listener);
                return Ok(());
            }
            if original.get().is_some_and(|it| it.0 == api) {
                return Ok(());
            }
        }
    }
    Err("Pagefold cannot be loaded into more than 16 copies of SQLite in one process")
}

unsafe extern "C" fn delete<const INDEX: usize>(
    vfs: *mut Vfs,
    path: *const c_char,
    sync_folder: c_int,
) -> c_int {
    let Some((_, delete, ..)) = ORIGINALS[INDEX].get() else { return ffi::IOERR };
    // SAFETY: SQLite passes a VFS and a name. A file that waits is in the middle of this thread's commit.
    unsafe {
        let name = CStr::from_ptr(path);
        let delete = || delete(vfs, path, sync_folder);
        match super_journal::take_waiting(name, sync_folder) {
            Some(waiting) => waiting.conclude(|file| file::commit_last(file, name), delete),
            None => delete(),
        }
    }
}

unsafe extern "C" fn access<const INDEX: usize>(
    vfs: *mut Vfs,
    path: *const c_char,
    kind: c_int,
    exists: *mut c_int,
) -> c_int {
    let Some((api, _, access, _)) = ORIGINALS[INDEX].get() else { return ffi::IOERR };
    // SAFETY: SQLite passes a VFS, a name and a place for the answer.
    unsafe {
        let name = CStr::from_ptr(path);
        guard(ffi::IOERR_ACCESS, || {
            if let Err(failure) = super_journal::settle_before_look(name) {
                api.log(failure.code, &failure.message);
                _ = writeln!(io::stderr(), "pagefold: {}", failure.message);
                return failure.code;
            }
            let code = access(vfs, path, kind, exists);
            if code == ffi::OK && *exists == 0 && super_journal::is_name(name.to_bytes()) {
                super_journal::note_free(name);
            }
            code
        })
    }
}

unsafe extern "C" fn sleep<const INDEX: usize>(vfs: *mut Vfs, microseconds: c_int) -> c_int {
    if busy_handler::skip_sleep(Duration::from_micros(microseconds.max(0) as u64)) {
        return microseconds;
    }
    // SAFETY: SQLite passes a VFS, which this method ignores.
    ORIGINALS[INDEX].get().map_or(0, |(.., sleep)| unsafe { sleep(vfs, microseconds) })
}
