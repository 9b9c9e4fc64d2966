//! Telling Python's search for modules from a listing that its program has asked for.
//!
//! Python lists the program's own folder at every start, and that is often where the databases are.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::mem::transmute_copy;
use std::ptr::NonNull;

/// The packages that list a folder only to find code.
const FINDERS: [&[u8]; 6] = [
    b"_frozen_importlib_external",
    b"importlib",
    b"importlib_metadata",
    b"pkg_resources",
    b"pkgutil",
    b"site",
];

type Object = Option<NonNull<c_void>>;

/// Whether this thread is running Python, and was in one of those packages when it called the C library.
pub fn is_finding_modules() -> bool {
    running_module()
        .is_some_and(|name| name.split(|it| *it == b'.').next().is_some_and(|it| FINDERS.contains(&it)))
}

fn running_module() -> Option<Vec<u8>> {
    // SAFETY: the signatures are those of Python.h. Objects are only borrowed, and only under the interpreter's lock.
    unsafe {
        let is_running: unsafe extern "C" fn() -> c_int = function(c"Py_IsInitialized")?;
        let own_thread: unsafe extern "C" fn() -> Object = function(c"PyGILState_GetThisThreadState")?;
        let lock: unsafe extern "C" fn() -> c_int = function(c"PyGILState_Ensure")?;
        let unlock: unsafe extern "C" fn(c_int) = function(c"PyGILState_Release")?;
        let globals: unsafe extern "C" fn() -> Object = function(c"PyEval_GetGlobals")?;
        let item: unsafe extern "C" fn(NonNull<c_void>, *const c_char) -> Object =
            function(c"PyDict_GetItemString")?;
        let text: unsafe extern "C" fn(NonNull<c_void>) -> Option<NonNull<c_char>> =
            function(c"PyUnicode_AsUTF8")?;
        let clear_error: unsafe extern "C" fn() = function(c"PyErr_Clear")?;

        own_thread().filter(|_| is_running() != 0)?;
        let state = lock();
        let name = globals().and_then(|it| item(it, c"__name__".as_ptr())).and_then(|name| {
            let found = text(name).map(|it| CStr::from_ptr(it.as_ptr()).to_bytes().to_vec());
            // A program may put anything under that name.
            if found.is_none() {
                clear_error();
            }
            found
        });
        unlock(state);
        name
    }
}

/// `F` must be a pointer to a function with the signature of that one.
unsafe fn function<F>(name: &CStr) -> Option<F> {
    // SAFETY: the name is a C string, and the rest is the caller's promise.
    unsafe { NonNull::new(libc::dlsym(libc::RTLD_DEFAULT, name.as_ptr())).map(|it| transmute_copy(&it)) }
}
