//! The VFS, which decides what each of SQLite's files really is.

use std::ffi::{CStr, OsStr, c_char, c_int};
use std::io::{self, Write};
use std::os::unix::ffi::OsStrExt;
use std::ptr;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use pagefold_callbacks::Failure;
use pagefold_client::{Files, Writers};

use crate::api::{Api, optional};
use crate::calls::guard;
use crate::ffi::{self, Vfs};
use crate::file::{self};
use crate::open::{self, Parameters};
use crate::{alias, listed, local_vfs, super_journal};

const NO_SUPER_JOURNAL: &str = "to commit to an attached database as well, SQLite needs a file in the \
    working directory in which the database was opened, or beside a listed file; make that writable, or commit to each database separately";

/// Our subclass of `sqlite3_vfs`.
#[repr(C)]
struct Pagefold {
    base: Vfs,
    api: Api,
    /// The operating system's VFS, for temporary and local files.
    local: *mut Vfs,
    /// If there are any, this VFS is given files' names rather than databases'.
    files: Option<Files>,
    /// The process that has last opened a file.
    process: AtomicU32,
}

/// Its address tells our VFS from that of another copy of the extension.
static NAME: &CStr = c"pagefold";

/// Whether another copy of the extension came first, as when a program under `pagefold run` loads its own.
pub fn is_another_copys(api: Api) -> bool {
    // SAFETY: a registered VFS lives for ever.
    unsafe { api.vfs_find(NAME.as_ptr()).as_ref().is_some_and(|vfs| vfs.name != NAME.as_ptr()) }
}

/// Registers the VFS `pagefold`, or with `files` the default VFS `pagefold-files`, unless it is there.
pub fn register(api: Api, files: Option<Files>) -> Result<(), &'static str> {
    let (name, default) = if files.is_some() { (c"pagefold-files", 1) } else { (NAME, 0) };
    // SAFETY: a registered VFS lives for ever, and so does ours.
    unsafe {
        let (mut vfs, local) = (api.vfs_find(name.as_ptr()), api.vfs_find(c"unix".as_ptr()));
        if local.is_null() {
            return Err("Pagefold needs SQLite's \"unix\" VFS for temporary files");
        }
        if vfs.is_null() {
            local_vfs::listen(api)?;
            // The services that are not named here are copied. They ignore which VFS calls them.
            let base = Vfs {
                version: 2,
                file_bytes: (*local).file_bytes.max(file::BYTES as c_int),
                name: name.as_ptr(),
                open,
                delete,
                access,
                full_pathname,
                ..*local
            };
            vfs = Box::into_raw(Box::new(Pagefold { base, api, local, files, process: 0.into() })).cast();
        }
        // `sqlite3_shutdown` makes the unix VFS the default again, so even an old one is registered.
        match api.vfs_register(vfs, default) {
            ffi::OK => Ok(()),
            _ => Err("SQLite refused to register Pagefold's VFS"),
        }
    }
}

/// Runs one of SQLite's calls on `vfs`, which must be ours.
unsafe fn enter(
    vfs: *mut Vfs,
    call: impl FnOnce(Api, *mut Vfs, Option<&Files>) -> Result<c_int, Failure>,
) -> c_int {
    let this = vfs.cast::<Pagefold>();
    // SAFETY: the caller's promise. SQLite changes only `base`.
    let (api, local, files) = unsafe { ((*this).api, (*this).local, (*this).files.as_ref()) };
    guard(ffi::IOERR, || {
        call(api, local, files).unwrap_or_else(|failure| {
            // There is no connection yet to ask for `pagefold_error`.
            api.log(failure.code, &failure.message);
            let _ = writeln!(io::stderr(), "pagefold: {}", failure.message);
            crate::shell::note_failure("a database could not be opened");
            failure.code
        })
    })
}

/// Whether `name` is a file on this machine, rather than a Pagefold database or its journal.
///
/// A super-journal is named after the main database, but must be real: SQLite rolls an attached local
/// file back after a crash only if it finds that name on the disk.
fn is_local(name: &CStr) -> bool {
    open::is_path(name.to_bytes()) || super_journal::is_name(name.to_bytes())
}

/// The name that `xOpen` was given for a main database. SQLite keeps the parameters behind it.
struct Uri(Api, *const c_char);

impl Parameters for Uri {
    fn keys(&self) -> Vec<String> {
        // SAFETY: the name came from `xOpen`.
        let keys = (0..).map_while(|index| unsafe { optional(self.0.uri_key(self.1, index)) });
        keys.map(|key| key.to_string_lossy().into()).collect()
    }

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
    unsafe {
        (*file).methods = ptr::null();
        enter(vfs, |api, local, files| {
            // As the unix VFS does. Or all children of one parent would draw the same random numbers.
            let process = pagefold_client::process_id();
            if (*vfs.cast::<Pagefold>()).process.swap(process, Relaxed) != process {
                api.randomness(0, ptr::null_mut());
            }
            let open_locally = || Ok(((*local).open)(local, path, file, flags, granted));
            let Some(name) = optional(path) else { return open_locally() };
            if flags & ffi::OPEN_MAIN_DB != 0 {
                let alias = OsStr::from_bytes(name.to_bytes()).as_ref();
                let (name, uri) = (name.to_string_lossy(), Uri(api, path));
                if open::stays_local(&name, &uri, files)? {
                    return open_locally();
                }
                let database = match files {
                    Some(files) => listed::open(files, alias, &uri, flags)?,
                    None => open::database(&alias::or_name(&name), &uri, flags, Writers::Many, None)?,
                };
                if database.connection.is_read_only() {
                    flags = flags & !(ffi::OPEN_READWRITE | ffi::OPEN_CREATE) | ffi::OPEN_READONLY;
                }
                file::open_database(file, api, database);
            } else if is_local(name) {
                if flags & ffi::OPEN_CREATE != 0 && alias::is_in(name.to_bytes()) {
                    // If this fails then so does the opening, which says what to change.
                    _ = alias::restore_folder(OsStr::from_bytes(name.to_bytes()).as_ref());
                }
                let code = open_locally()?;
                if code != ffi::OK && !open::is_path(name.to_bytes()) {
                    return Err(Failure::new(code, NO_SUPER_JOURNAL));
                }
                return Ok(code);
            } else if flags & ffi::OPEN_MAIN_JOURNAL != 0 {
                file::open_journal(file, api);
            } else {
                return Err(Failure::new(ffi::CANTOPEN, "a Pagefold database cannot have a write-ahead log"));
            }
            if !granted.is_null() {
                *granted = flags;
            }
            Ok(ffi::OK)
        })
    }
}

unsafe extern "C" fn delete(vfs: *mut Vfs, path: *const c_char, sync_folder: c_int) -> c_int {
    // SAFETY: SQLite passes our VFS and a name.
    unsafe {
        enter(vfs, |_, local, _| {
            Ok(if is_local(CStr::from_ptr(path)) {
                ((*local).delete)(local, path, sync_folder)
            } else {
                ffi::OK
            })
        })
    }
}

unsafe extern "C" fn access(vfs: *mut Vfs, path: *const c_char, kind: c_int, exists: *mut c_int) -> c_int {
    // SAFETY: SQLite passes our VFS, a name and a place for the answer.
    unsafe {
        *exists = 0;
        enter(vfs, |_, local, _| {
            Ok(if is_local(CStr::from_ptr(path)) {
                ((*local).access)(local, path, kind, exists)
            } else {
                ffi::OK
            })
        })
    }
}

/// Gives a local file its absolute path and a Pagefold database an alias, so that every later call can
/// tell them apart.
unsafe extern "C" fn full_pathname(
    vfs: *mut Vfs,
    path: *const c_char,
    room: c_int,
    full: *mut c_char,
) -> c_int {
    // SAFETY: SQLite passes our VFS, a name and `room` writable bytes.
    unsafe {
        enter(vfs, |_, local, files| {
            let answer = |name: Vec<u8>| {
                if name.len() >= room as usize {
                    return Err(Failure::new(ffi::CANTOPEN, "that name is too long for a database"));
                }
                ptr::copy_nonoverlapping(name.as_ptr().cast(), full, name.len());
                *full.add(name.len()) = 0;
                Ok(ffi::OK)
            };
            let given = CStr::from_ptr(path).to_bytes();
            let name = match files {
                Some(files) => listed::alias(files, OsStr::from_bytes(given).as_ref())?,
                // An application may open again what `sqlite3_db_filename` told it.
                None if open::is_path(given) => None,
                None => Some(alias::new(&alias::or_name(&String::from_utf8_lossy(given)))?.into()),
            };
            name.map_or_else(|| Ok(((*local).full_pathname)(local, path, room, full)), answer)
        })
    }
}
