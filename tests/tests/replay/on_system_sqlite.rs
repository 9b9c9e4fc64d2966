//! The same replay, linked with the system's SQLite and not with the one that rusqlite bundles.
//! `scripts/replay-on-system-sqlite` runs it.

#![allow(unsafe_code, reason = "it defines C functions")]

#[path = "main.rs"]
mod replay;

use std::ffi::{c_char, c_int, c_void};

use replay::*;

// The linker meets this library first, and so takes nothing from the bundled one.
#[link(name = "libsqlite3.so.0", kind = "dylib", modifiers = "+verbatim")]
unsafe extern "C" {}

// rusqlite asks for these three, which SQLite 3.40 lacks. It uses the first only to have its callbacks freed, so they
// are leaked instead. The replay calls neither of the others.

#[unsafe(no_mangle)]
extern "C" fn sqlite3_set_clientdata(
    _: *mut c_void,
    _: *const c_char,
    _: *mut c_void,
    _: *mut c_void,
) -> c_int {
    0
}

#[unsafe(no_mangle)]
extern "C" fn sqlite3_is_interrupted(_: *mut c_void) -> c_int {
    0
}

#[unsafe(no_mangle)]
extern "C" fn sqlite3_set_errmsg(_: *mut c_void, _: c_int, _: *const c_char) -> c_int {
    0
}
