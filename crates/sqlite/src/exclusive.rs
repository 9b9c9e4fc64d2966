//! Keeping `locking_mode=EXCLUSIVE` away from an attached database.
//!
//! In that mode SQLite never ends a read. It answers from its own cache without calling the file at all,
//! so the mode has to be refused as it is set. But the pragma applies to all of a connection's databases,
//! and is shown only to the main one's file. So if that is a local file, we listen in front of it.

use std::ffi::{c_char, c_int, c_void};
use std::mem::MaybeUninit;
use std::ptr::{self, null_mut};
use std::sync::{Mutex, PoisonError};

use crate::api::{Api, optional};
use crate::ffi;

pub const REFUSED: &str = "locking_mode=EXCLUSIVE would hide transactions from Pagefold and never see \
    other writers' commits; leave it NORMAL, or set it for a local database by name before attaching";
pub const UNGUARDED: &str = "with a main database that has no file, Pagefold cannot stop \
    locking_mode=EXCLUSIVE from making an attached one stale; open Pagefold or a file as the main database, \
    or promise never to set that mode by adding &locking_mode=normal to the URI";

/// A file control of our own, which only a file with a listener answers.
const IS_LISTENING: c_int = i32::from_be_bytes(*b"PgFd");

/// A copy of a VFS's methods, in which we come first to hear of a file control.
#[repr(C)]
struct Listener {
    methods: ffi::IoMethods,
    /// Those of versions 2 and 3, as far as the original has them.
    later_methods: [MaybeUninit<*const c_void>; 6],
    original: &'static ffi::IoMethods,
    api: Api,
}

// SAFETY: it never changes, and points only to tables of functions.
unsafe impl Sync for Listener {}

/// Makes an open file refuse the mode until it is closed. False if it is not open, as `:memory:` never is.
///
/// The caller must hold the mutex of the file's connection.
pub unsafe fn forbid(api: Api, file: *mut ffi::File) -> bool {
    // SAFETY: a file that has methods is open, and a VFS's methods live as long as it does.
    unsafe {
        let methods = (*file).methods;
        if !methods.is_null() && ((*methods).file_control)(file, IS_LISTENING, null_mut()) != ffi::OK {
            (*file).methods = ptr::from_ref(listener(api, methods)).cast();
        }
        !methods.is_null()
    }
}

/// The listener for files with these methods. There is one for each kind of file, and it is never freed.
unsafe fn listener(api: Api, original: *const ffi::IoMethods) -> &'static Listener {
    static ALL: Mutex<Vec<&Listener>> = Mutex::new(Vec::new());
    let mut all = ALL.lock().unwrap_or_else(PoisonError::into_inner);
    if let Some(known) = all.iter().find(|known| ptr::eq(known.original, original) && known.api == api) {
        return known;
    }
    let mut later_methods = [MaybeUninit::uninit(); 6];
    // SAFETY: version 2 adds four methods to the table, and version 3 two more.
    let original = unsafe {
        let count = [0, 4, 6][(*original).version.clamp(1, 3) as usize - 1];
        ptr::copy_nonoverlapping(original.add(1).cast(), later_methods.as_mut_ptr(), count);
        &*original
    };
    let methods = ffi::IoMethods { version: original.version.min(3), file_control, ..*original };
    all.push(Box::leak(Box::new(Listener { methods, later_methods, original, api })));
    all[all.len() - 1]
}

unsafe extern "C" fn file_control(file: *mut ffi::File, operation: c_int, argument: *mut c_void) -> c_int {
    // SAFETY: only a listener has this method, and a pragma's argument is as sqlite3.h describes it.
    unsafe {
        let listener = &*(*file).methods.cast::<Listener>();
        if operation == ffi::FCNTL_PRAGMA {
            let [answer, name, value] = &mut *argument.cast::<[*mut c_char; 3]>();
            let is = |text, word: &[u8]| {
                optional(text).is_some_and(|text| text.to_bytes().eq_ignore_ascii_case(word))
            };
            if is(*name, b"locking_mode") && is(*value, b"exclusive") {
                *answer = listener.api.string(REFUSED);
                return ffi::ERROR;
            }
        }
        if operation == IS_LISTENING {
            ffi::OK
        } else {
            (listener.original.file_control)(file, operation, argument)
        }
    }
}
