//! Refusing to SQLite's own VFS a listed file, and a URI of ours that a driver has taken for a file's name.
//!
//! A connection keeps the VFS that it was opened with, so the one that loaded the extension would `ATTACH` such a file locally.
//! So would one that names `unix` or a kind of it. They all call `open` through a table, which SQLite lets us change.

use std::ffi::{CStr, OsStr, c_char, c_int, c_void};
use std::io::{self, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::OnceLock;

use pagefold_client::{Files, Place};

use crate::alias;
use crate::api::Api;
use crate::calls::guard;
use crate::ffi::{self, Vfs};

/// Version 3 of `sqlite3_vfs`, as far as we need it.
#[repr(C)]
struct WithSystemCalls {
    base: Vfs,
    set_system_call: Option<unsafe extern "C" fn(*mut Vfs, *const c_char, *const c_void) -> c_int>,
}

const NO_URIS: &str = "this driver has taken a URI with vfs=pagefold for the name of a local file; open it with \
    SQLITE_OPEN_URI, or use a file's name and `pagefold run --files FILE=DATABASE`";

/// That call has no argument for them.
static FILES: OnceLock<Files> = OnceLock::new();

/// The first setting stays, as it does for the VFS.
pub fn refuse_ours(api: Api, files: Option<Files>) {
    files.map(|files| FILES.set(files));
    // SAFETY: a registered VFS lives for ever, its version says which methods it has, and our library is never unloaded.
    unsafe {
        let unix = api.vfs_find(c"unix".as_ptr());
        if unix.as_ref().is_some_and(|unix| unix.version >= 3) {
            (*unix.cast::<WithSystemCalls>())
                .set_system_call
                .map(|set| set(unix, c"open".as_ptr(), open as *const c_void));
        }
    }
}

unsafe extern "C" fn open(path: *const c_char, flags: c_int, mode: c_int) -> c_int {
    // SAFETY: SQLite passes a C string.
    let file = OsStr::from_bytes(unsafe { CStr::from_ptr(path) }.to_bytes());
    let verdict = guard(ffi::CANTOPEN, || {
        if file.to_string_lossy().split_once("/file:").is_some_and(|(_, uri)| uri.contains("vfs=pagefold")) {
            // The rest of it may hold a token.
            _ = writeln!(io::stderr(), "pagefold: {NO_URIS}");
            return ffi::CANTOPEN;
        }
        let files = FILES.get().filter(|files| files.may_list(file.as_bytes()) && !Path::new(file).is_dir());
        // A super-journal is named after an alias, and must be a local file.
        let files =
            files.filter(|files| !alias::is_in(file.as_bytes()) && !files.is_journal_of_local(file.as_ref()));
        let Some(Place::Pagefold(name)) = files.map(|files| files.place(file)) else { return ffi::OK };
        let advice = "use a connection that was opened after the extension was loaded, with the default VFS";
        _ = writeln!(
            io::stderr(),
            "pagefold: {} is to be the database {name}, and no local file; {advice}",
            file.display()
        );
        ffi::CANTOPEN
    });
    // SAFETY: the arguments are those of `open`. After this error SQLite does not try again for reading alone.
    unsafe {
        if verdict == ffi::OK {
            return libc::open64(path, flags, mode);
        }
        *libc::__errno_location() = libc::EISDIR;
    }
    -1
}
