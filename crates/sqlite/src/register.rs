//! Registering the VFS from a program that uses rusqlite.

use std::ffi::{c_char, c_int};
use std::path::Path;

use rusqlite::{Connection, LoadExtensionGuard, Result, auto_extension, ffi};

unsafe extern "C" fn entry(
    db: *mut ffi::sqlite3,
    error: *mut *mut c_char,
    routines: *const ffi::sqlite3_api_routines,
) -> c_int {
    // SAFETY: only SQLite calls this.
    unsafe { crate::sqlite3_pagefold_auto_init(db.cast(), error, routines.cast()) }
}

/// Registers the VFS that is compiled into this program, so that `file:NAME?vfs=pagefold` opens.
///
/// Calling it again does no harm.
pub fn register() -> Result<()> {
    // SAFETY: the entry point opens no database. It adds to the list of extensions, which SQLite allows for.
    unsafe { auto_extension::register_auto_extension(entry)? };
    // SQLite hands out its table of functions only when a connection opens.
    Connection::open_in_memory().map(drop)
}

/// Registers the VFS of the `libpagefold.so` at `path`, as a program in any other language would.
///
/// This runs the code in that file, so it must be one that you trust.
pub fn load(path: impl AsRef<Path>) -> Result<()> {
    let connection = Connection::open_in_memory()?;
    // SAFETY: no SQL runs while loading is allowed.
    unsafe {
        let _allowed = LoadExtensionGuard::new(&connection)?;
        connection.load_extension(path.as_ref(), Some("sqlite3_pagefold_init"))?;
        // The library of 0.2.0 lacks this.
        _ = connection.load_extension(path.as_ref(), Some("sqlite3_pagefold_rusqlite_init"));
    }
    Ok(())
}
