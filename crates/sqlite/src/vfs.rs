//! The extension's entry points, and the VFS, which decides what each of SQLite's files really is.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::io::Write;
use std::ptr;
use std::time::Duration;

use crate::api::{Api, optional};
use crate::ffi::{self, Vfs};
use crate::file::{self, guard};
use crate::open::{self, Parameters};
use crate::patience;

const NAME: &CStr = c"pagefold";
const OLDEST_SQLITE: c_int = 3_040_000;

/// Our subclass of `sqlite3_vfs`.
#[repr(C)]
struct Pagefold {
    base: Vfs,
    api: Api,
    /// The operating system's VFS, for temporary and local files.
    local: *mut Vfs,
}

/// What `.load libpagefold` calls. The VFS stays after the connection that loaded it has closed.
///
/// # Safety
///
/// Only SQLite may call this.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn sqlite3_pagefold_init(
    db: *mut c_void,
    error: *mut *mut c_char,
    routines: *const c_void,
) -> c_int {
    // SAFETY: the same contract.
    match unsafe { sqlite3_pagefold_auto_init(db, error, routines) } {
        ffi::OK => ffi::OK_LOAD_PERMANENTLY,
        code => code,
    }
}

/// The entry point for `sqlite3_auto_extension`, which takes "stay loaded" for an error.
///
/// # Safety
///
/// Only SQLite may call this.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn sqlite3_pagefold_auto_init(
    _db: *mut c_void,
    error: *mut *mut c_char,
    routines: *const c_void,
) -> c_int {
    // SAFETY: SQLite passes its table and a place for a message.
    guard(ffi::ERROR, || unsafe {
        let Some(api) = Api::new(routines) else { return ffi::ERROR };
        register(api).unwrap_or_else(|message| {
            *error = api.string(message);
            ffi::ERROR
        })
    })
}

fn register(api: Api) -> Result<c_int, &'static str> {
    // SAFETY: the version is checked first. A registered VFS lives for ever, and so does ours.
    unsafe {
        if api.libversion_number() < OLDEST_SQLITE {
            return Err("Pagefold needs SQLite 3.40 or newer");
        }
        if !api.vfs_find(NAME.as_ptr()).is_null() {
            return Ok(ffi::OK);
        }
        let local = api.vfs_find(c"unix".as_ptr());
        if local.is_null() {
            return Err("Pagefold needs SQLite's \"unix\" VFS for temporary files");
        }
        // The services that are not named here are copied. The unix VFS's ignore which VFS calls them.
        let base = Vfs {
            version: 2,
            file_bytes: (*local).file_bytes.max(file::BYTES as c_int),
            name: NAME.as_ptr(),
            open,
            delete,
            access,
            full_pathname,
            sleep,
            ..*local
        };
        Ok(api.vfs_register(Box::into_raw(Box::new(Pagefold { base, api, local })).cast(), 0))
    }
}

/// The VFS that SQLite is calling, which must be ours.
unsafe fn parts(vfs: *mut Vfs) -> (Api, *mut Vfs) {
    // SAFETY: the caller's promise.
    unsafe { ((*vfs.cast::<Pagefold>()).api, (*vfs.cast::<Pagefold>()).local) }
}

/// Whether `name` is a file on this machine, rather than a Pagefold database or its journal.
///
/// A super-journal is named after the main database, but must be real: SQLite rolls an attached local
/// file back after a crash only if it finds that name on the disk.
fn is_local(name: &CStr) -> bool {
    let name = name.to_bytes();
    let is_super_journal = name.last_chunk::<12>().is_some_and(|end| {
        end.starts_with(b"-mj") && end[9] == b'9' && end[3..].iter().all(u8::is_ascii_hexdigit)
    });
    open::is_path(name) || is_super_journal
}

/// The name that `xOpen` was given for a main database. SQLite keeps the parameters behind it.
struct Uri(Api, *const c_char);

impl Parameters for Uri {
    fn text(&self, key: &CStr) -> Option<String> {
        // SAFETY: the name came from `xOpen`.
        unsafe { optional(self.0.uri_parameter(self.1, key.as_ptr())) }
            .map(|text| text.to_string_lossy().into())
    }

    fn flag(&self, key: &CStr) -> bool {
        // SAFETY: the name came from `xOpen`.
        unsafe { self.0.uri_boolean(self.1, key.as_ptr(), 0) != 0 }
    }
}

unsafe extern "C" fn open(
    vfs: *mut Vfs,
    path: *const c_char,
    file: *mut ffi::File,
    mut flags: c_int,
    granted: *mut c_int,
) -> c_int {
    // SAFETY: SQLite passes our VFS, a name or null, `file_bytes` of room, and a place or null.
    guard(ffi::CANTOPEN, || unsafe {
        let (api, local) = parts(vfs);
        (*file).methods = ptr::null();
        let uri = Uri(api, path);
        let asked_for_pagefold = || uri.text(c"vfs").is_some_and(|name| name.as_bytes() == NAME.to_bytes());
        match optional(path) {
            Some(name)
                if flags & ffi::OPEN_MAIN_DB != 0
                    && (asked_for_pagefold() || !open::is_path(name.to_bytes())) =>
            {
                match open::database(&name.to_string_lossy(), &uri, flags) {
                    Ok((database, read_only)) => {
                        file::open_database(file, api, database);
                        if read_only {
                            flags = flags & !(ffi::OPEN_READWRITE | ffi::OPEN_CREATE) | ffi::OPEN_READONLY;
                        }
                    }
                    Err(failure) => {
                        // There is no connection to ask for `pagefold_error`.
                        api.log(failure.code, &failure.message);
                        let _ = writeln!(std::io::stderr(), "pagefold: {}", failure.message);
                        return failure.code;
                    }
                }
            }
            Some(name) if !is_local(name) && flags & ffi::OPEN_MAIN_JOURNAL != 0 => {
                file::open_journal(file, api)
            }
            // A write-ahead log, which only locking_mode=EXCLUSIVE could have let SQLite try.
            Some(name) if !is_local(name) => return ffi::CANTOPEN,
            _ => return ((*local).open)(local, path, file, flags, granted),
        }
        if !granted.is_null() {
            *granted = flags;
        }
        ffi::OK
    })
}

unsafe extern "C" fn delete(vfs: *mut Vfs, path: *const c_char, sync_folder: c_int) -> c_int {
    // SAFETY: SQLite passes our VFS and a name.
    unsafe {
        let (_, local) = parts(vfs);
        if is_local(CStr::from_ptr(path)) { ((*local).delete)(local, path, sync_folder) } else { ffi::OK }
    }
}

unsafe extern "C" fn access(vfs: *mut Vfs, path: *const c_char, kind: c_int, exists: *mut c_int) -> c_int {
    // SAFETY: SQLite passes our VFS, a name and a place for the answer.
    unsafe {
        let (_, local) = parts(vfs);
        *exists = 0;
        if is_local(CStr::from_ptr(path)) { ((*local).access)(local, path, kind, exists) } else { ffi::OK }
    }
}

unsafe extern "C" fn full_pathname(
    vfs: *mut Vfs,
    path: *const c_char,
    room: c_int,
    full: *mut c_char,
) -> c_int {
    // SAFETY: SQLite passes our VFS, a name and `room` writable bytes.
    unsafe {
        let (_, local) = parts(vfs);
        let name = CStr::from_ptr(path).to_bytes_with_nul();
        if open::is_path(name) {
            return ((*local).full_pathname)(local, path, room, full);
        }
        if name.len() > room as usize {
            return ffi::CANTOPEN;
        }
        ptr::copy_nonoverlapping(path, full, name.len());
        ffi::OK
    }
}

unsafe extern "C" fn sleep(vfs: *mut Vfs, microseconds: c_int) -> c_int {
    if patience::skip_sleep(Duration::from_micros(microseconds.max(0) as u64)) {
        return microseconds;
    }
    // SAFETY: SQLite passes our VFS.
    unsafe {
        let (_, local) = parts(vfs);
        ((*local).sleep)(local, microseconds)
    }
}
