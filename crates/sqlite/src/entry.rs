//! The extension's entry points.

use std::env;
use std::ffi::{OsString, c_char, c_int, c_void};
use std::mem::MaybeUninit;
use std::sync::OnceLock;

use pagefold_client::Files;

use crate::api::Api;
use crate::calls::guard;
use crate::{ffi, fork, internals, local_open, too_late, trace, vfs};

const OLDEST_SQLITE: c_int = 3_040_000;

/// What `.load libpagefold` calls. The VFS stays after the connection that loaded it has closed.
///
/// # Safety
///
/// Only SQLite may call this.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn sqlite3_pagefold_init(
    _db: *mut c_void,
    error: *mut *mut c_char,
    routines: *const c_void,
) -> c_int {
    // SAFETY: the same contract.
    match unsafe { enter(error, routines) } {
        ffi::OK => ffi::OK_LOAD_PERMANENTLY,
        code => code,
    }
}

/// The entry point for `sqlite3_auto_extension`, which takes "stay loaded" for an error. It need only run once.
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
    // SAFETY: the same contract.
    unsafe { enter(error, routines) }
}

unsafe fn enter(error: *mut *mut c_char, routines: *const c_void) -> c_int {
    // SAFETY: SQLite passes its table and a place for a message.
    guard(ffi::ERROR, || unsafe {
        let Some(api) = Api::new(routines) else { return ffi::ERROR };
        keep_loaded(api);
        if let Err(message) = register(api) {
            *error = api.string(&message);
            return ffi::ERROR;
        }
        fork::watch();
        // If SQLite is going through its automatic extensions, it comes to this one for the same connection.
        // A connection has one callback, and another copy's files would hear nothing from ours.
        if !vfs::is_another_copys(api) {
            trace::listen_to_new_connections(api);
        }
        ffi::OK
    })
}

/// We keep pointers into each copy of SQLite for good. A host may unload its copy, as Node does when the last worker that uses
/// a driver ends, so this takes a reference to that library which is never given back.
fn keep_loaded(api: Api) {
    let mut library = MaybeUninit::<libc::Dl_info>::uninit();
    // SAFETY: `dladdr` takes any address, and fills `library` in if it succeeds. `RTLD_NOLOAD` loads nothing. It fails for
    // the main program, which is never unloaded.
    unsafe {
        if libc::dladdr(api.as_ptr(), library.as_mut_ptr()) != 0 {
            let flags = libc::RTLD_LAZY | libc::RTLD_NOLOAD | libc::RTLD_NODELETE;
            libc::dlopen(library.assume_init().dli_fname, flags);
        }
    }
}

fn register(api: Api) -> Result<(), String> {
    // SAFETY: every version has this function.
    if unsafe { api.libversion_number() } < OLDEST_SQLITE {
        return Err("Pagefold needs SQLite 3.40 or newer".into());
    }
    // SAFETY: the version has been checked.
    if let Some(name) = unsafe { api.missing() } {
        return Err(format!("Pagefold needs sqlite3_{name}, which this build of SQLite leaves out"));
    }
    if api.has_option(c"DEFAULT_LOCKING_MODE") && !api.has_option(c"DEFAULT_LOCKING_MODE=0") {
        return Err(
            "this SQLite is built with SQLITE_DEFAULT_LOCKING_MODE=1, and would never see other writers' \
            commits; use a build without that"
                .into(),
        );
    }
    internals::is_allowed()?;
    internals::certified_by_operator()?;
    let files = Files::from_env()?;
    too_late::check(files.as_ref())?;
    vfs::register(api, None)?;
    if files.is_some() {
        check_files_unchanged()?;
    }
    local_open::refuse_ours(api, files.clone());
    if files.is_some() {
        vfs::register(api, files)?;
    }
    Ok(())
}

/// The VFS keeps the rules that it was made with, so a file that only later ones list would be written locally.
fn check_files_unchanged() -> Result<(), String> {
    static FIRST: OnceLock<OsString> = OnceLock::new();
    let setting = env::var_os("PAGEFOLD_FILES").unwrap_or_default();
    match FIRST.get_or_init(|| setting.clone()) {
        first if *first == setting => Ok(()),
        first => {
            Err(format!("Pagefold is loaded already, with PAGEFOLD_FILES={first:?}; list every file there"))
        }
    }
}
