//! SQLite's functions that open a database. Each loads the extension, and then calls the real one.
//!
//! That can't be done as the program starts, since it initializes SQLite, and `sqlite3_config` fails from then on.

use std::ffi::{CStr, CString, OsStr, c_char, c_int, c_void};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::ptr::{null, null_mut};

use crate::library::{Library, own_path};
use crate::setting::GUARD;

const OK: c_int = 0;
const CANTOPEN: c_int = 14;

type Db = *mut c_void;
type Open = unsafe extern "C" fn(*const c_void, *mut Db) -> c_int;
type OpenV2 = unsafe extern "C" fn(*const c_void, *mut Db, c_int, *const c_char) -> c_int;

/// The start of `sqlite3_vfs`.
#[repr(C)]
struct Vfs {
    numbers: [c_int; 3],
    next: *const Vfs,
    name: *const c_char,
}

#[unsafe(no_mangle)]
unsafe extern "C" fn sqlite3_open(name: *const c_void, db: *mut Db) -> c_int {
    // SAFETY: the real function has this signature and contract.
    unsafe { forward(c"sqlite3_open", db, |open: Open| open(name, db)) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn sqlite3_open16(name: *const c_void, db: *mut Db) -> c_int {
    // SAFETY: the real function has this signature and contract.
    unsafe { forward(c"sqlite3_open16", db, |open: Open| open(name, db)) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn sqlite3_open_v2(
    name: *const c_void,
    db: *mut Db,
    flags: c_int,
    vfs: *const c_char,
) -> c_int {
    // SAFETY: the real function has this signature and contract.
    unsafe { forward(c"sqlite3_open_v2", db, |open: OpenV2| open(name, db, flags, vfs)) }
}

/// Gives `call` the real function `name`, whose type is `F`.
unsafe fn forward<F>(name: &CStr, db: *mut Db, call: impl FnOnce(F) -> c_int) -> c_int {
    // SAFETY: the caller's promise.
    let opened = Library::hidden_by_us(name)
        .ok_or_else(|| "cannot find this program's SQLite".into())
        .and_then(|sqlite| unsafe {
            // A file that Pagefold stands in for is then refused by `local_files`, and any other does no harm.
            load_extension(&sqlite)
                .unwrap_or_else(|why| crate::complain(&format!("cannot load the extension: {why}")));
            sqlite.function(name).map(call)
        });
    opened.unwrap_or_else(|message| {
        crate::complain(&message);
        // SAFETY: the program passes a place for the connection.
        unsafe { db.write(null_mut()) };
        CANTOPEN
    })
}

/// Loads the `libpagefold.so` that lies beside this library, unless that is done. Doing it twice does no harm.
fn load_extension(sqlite: &Library) -> Result<(), String> {
    type Find = unsafe extern "C" fn(*const c_char) -> *const Vfs;
    type Allow = unsafe extern "C" fn(Db, c_int) -> c_int;
    type Load = unsafe extern "C" fn(Db, *const c_char, *const c_char, *mut *mut c_char) -> c_int;
    type Release = unsafe extern "C" fn(*mut c_void);

    // It is only to be kept from the listed files, unless it has been told of a server.
    if GUARD.get().is_some_and(|guard| guard.is_inherited) && std::env::var_os("PAGEFOLD_URL").is_none() {
        return Ok(());
    }
    // SAFETY: the signatures are those of sqlite3.h, and each call keeps its contract.
    unsafe {
        let find: Find = sqlite.function(c"sqlite3_vfs_find")?;
        // `sqlite3_shutdown` makes that one the default again.
        let is_unix = find(null()).as_ref().is_some_and(|default| CStr::from_ptr(default.name) == c"unix");
        if !is_unix && !find(c"pagefold-files".as_ptr()).is_null() {
            return Ok(());
        }
        let open: Open = sqlite.function(c"sqlite3_open")?;
        let allow: Allow = sqlite.function(c"sqlite3_enable_load_extension")?;
        let load: Load = sqlite.function(c"sqlite3_load_extension")?;
        let (close, free): (Release, Release) =
            (sqlite.function(c"sqlite3_close")?, sqlite.function(c"sqlite3_free")?);
        let extension = extension().ok_or("cannot tell where it is")?;

        let (mut db, mut error) = (null_mut(), null_mut());
        let is_loaded = open(c":memory:".as_ptr().cast(), &mut db) == OK
            && allow(db, 1) == OK
            && load(db, extension.as_ptr(), null(), &mut error) == OK;
        let why = if error.is_null() {
            "out of memory".into()
        } else {
            CStr::from_ptr(error).to_string_lossy().into()
        };
        free(error.cast());
        close(db);
        if is_loaded { Ok(()) } else { Err(why) }
    }
}

fn extension() -> Option<CString> {
    let path = Path::new(OsStr::from_bytes(own_path()?.to_bytes())).with_file_name("libpagefold.so");
    CString::new(path.as_os_str().as_bytes()).ok()
}
