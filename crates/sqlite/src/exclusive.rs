//! Keeping `locking_mode=EXCLUSIVE` away from an attached database.
//!
//! In that mode SQLite never ends a read. It answers from its own cache without calling the file at all,
//! so the mode has to be refused as it is set. But the pragma applies to all of a connection's databases,
//! and is shown only to the main one's file. So if that is a local file, we listen in front of it.
//!
//! `:memory:` has no file. There we have SQLite believe that ours is mapped, so that it asks `xFetch` for
//! each page before it looks in its cache, and each time we ask what the mode is.

use std::ffi::{c_char, c_int, c_void};
use std::mem::{MaybeUninit, offset_of};
use std::ptr::{self, null_mut};
use std::sync::Arc;

use arc_swap::ArcSwapOption;
use pagefold_callbacks::{EXCLUSIVE_MODE_REFUSED, Failure};

use crate::api::Api;
use crate::calls::guard;
use crate::file::{self};
use crate::{attached, ffi};

/// A file control of our own, which only a file with a listener answers.
const IS_LISTENING: c_int = i32::from_be_bytes(*b"PgFd");

/// A copy of a VFS's methods, in which we come first to hear of a file control.
#[repr(C)]
struct Listener {
    methods: ffi::IoMethods,
    /// It may be of an earlier version, and so shorter.
    original: *const ffi::IoMethods,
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
    // Not a mutex, which a fork could leave locked for ever. If two threads race, one listener is only made again.
    static ALL: ArcSwapOption<Vec<&Listener>> = ArcSwapOption::const_empty();
    let all = ALL.load_full().unwrap_or_default();
    if let Some(known) = all.iter().find(|known| known.original == original && known.api == api) {
        return known;
    }
    // SAFETY: version 2 adds four methods to the table, and version 3 two more. Those not copied are null.
    let methods = unsafe {
        let version = (*original).version.clamp(1, 3);
        let length = match version {
            1 => offset_of!(ffi::IoMethods, shared_memory),
            2 => offset_of!(ffi::IoMethods, fetch),
            _ => size_of::<ffi::IoMethods>(),
        };
        let mut copy = MaybeUninit::<ffi::IoMethods>::zeroed();
        copy.as_mut_ptr().cast::<u8>().copy_from(original.cast(), length);
        ffi::IoMethods { version, file_control, ..copy.assume_init() }
    };
    let listener: &Listener = Box::leak(Box::new(Listener { methods, original, api }));
    ALL.store(Some(Arc::new([&all[..], &[listener]].concat())));
    listener
}

unsafe extern "C" fn file_control(file: *mut ffi::File, operation: c_int, argument: *mut c_void) -> c_int {
    // SAFETY: only a listener has this method, and a pragma's argument is as sqlite3.h describes it.
    unsafe {
        let listener = &*(*file).methods.cast::<Listener>();
        if operation == ffi::FCNTL_PRAGMA {
            let [answer, name, value] = &mut *argument.cast::<[*mut c_char; 3]>();
            let code = guard(ffi::ERROR, || {
                let (name, value) = (file::lower_case(*name).unwrap_or_default(), file::lower_case(*value));
                let verdict = match (&*name, value.as_deref()) {
                    ("locking_mode", Some("exclusive")) => {
                        Err(Failure::new(ffi::ERROR, EXCLUSIVE_MODE_REFUSED))
                    }
                    (name, value) => attached::forward(file.addr(), name, value),
                };
                let Err(failure) = verdict else { return ffi::OK };
                *answer = listener.api.string(&failure.message);
                failure.code
            });
            if code != ffi::OK {
                return code;
            }
        }
        if operation == IS_LISTENING {
            ffi::OK
        } else {
            ((*listener.original).file_control)(file, operation, argument)
        }
    }
}
