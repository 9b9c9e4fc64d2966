//! The pre-update hook, which is shown a row's old and new values. Sessions are built on it.
//!
//! The SQLite that rusqlite bundles has none. Debian's has, and so have those of `scripts/build-sqlite`, so it is looked
//! for when the replay runs.

#![allow(unsafe_code)]

use std::cell::RefCell;
use std::ffi::{CStr, c_char, c_int, c_void};
use std::ptr::null_mut;

use nix::libc::{RTLD_DEFAULT, dlsym};
use rusqlite::{Connection, ffi};

type Callback =
    unsafe extern "C" fn(*mut c_void, *mut ffi::sqlite3, c_int, *const c_char, *const c_char, i64, i64);
type Hook = unsafe extern "C" fn(*mut ffi::sqlite3, Option<Callback>, *mut c_void) -> *mut c_void;
type Count = unsafe extern "C" fn(*mut ffi::sqlite3) -> c_int;
type Getter = unsafe extern "C" fn(*mut ffi::sqlite3, c_int, *mut *mut ffi::sqlite3_value) -> c_int;

thread_local! {
    static SHOWN: RefCell<Vec<String>> = const { RefCell::new(Vec::new()) };
}

/// Sets or removes the hook, and says whether it is now set.
pub fn set(db: &Connection, is_wanted: bool) -> bool {
    // SAFETY: that is the function's type, and the connection is open.
    unsafe {
        let Some(hook) = find::<Hook>(c"sqlite3_preupdate_hook") else { return false };
        hook(db.handle(), is_wanted.then_some(note_update), null_mut());
    }
    is_wanted
}

/// The rows that this thread's hooks have been shown since it last asked.
pub fn take_shown() -> Vec<String> {
    SHOWN.take()
}

/// `F` must be the function's type.
unsafe fn find<F>(name: &CStr) -> Option<F> {
    // SAFETY: an optional function is a pointer that may be null.
    unsafe { std::mem::transmute_copy(&dlsym(RTLD_DEFAULT, name.as_ptr())) }
}

/// A new row's values are left out, since the judge may not know its id.
unsafe extern "C" fn note_update(
    _: *mut c_void,
    db: *mut ffi::sqlite3,
    action: c_int,
    _: *const c_char,
    _: *const c_char,
    _: i64,
    _: i64,
) {
    if action != ffi::SQLITE_UPDATE {
        return;
    }
    // SAFETY: these are the functions' types, and they are called from inside the hook.
    unsafe {
        let count = find::<Count>(c"sqlite3_preupdate_count").unwrap()(db);
        let old = find::<Getter>(c"sqlite3_preupdate_old").unwrap();
        let show = |column| {
            let mut value = null_mut();
            let is_number = old(db, column, &mut value) == ffi::SQLITE_OK
                && ffi::sqlite3_value_type(value) == ffi::SQLITE_INTEGER;
            if is_number { format!("{} ", ffi::sqlite3_value_int64(value)) } else { "_ ".into() }
        };
        SHOWN.with_borrow_mut(|shown| shown.push((1..count).map(show).collect()));
    }
}
