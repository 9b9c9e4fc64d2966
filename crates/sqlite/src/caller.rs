//! Whose code has called SQLite, as the thread's stack shows it.
//!
//! A caller that is not known to pass every error on is taken to drop those that a healthy local file never gives. It then
//! waits longer, or is told twice. A look takes microseconds, so it is made only around a failure.
//! journal/failures-that-are-heard.md has the reasons.

use std::ffi::{CStr, c_int, c_void};
use std::mem::MaybeUninit;
use std::ptr;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use crate::api::optional;
use crate::{ffi, runtime};

/// More than this library and SQLite ever have between them.
const MOST_FRAMES: usize = 128;

static IS_RUSQLITE: AtomicBool = AtomicBool::new(false);

/// Whether the caller is known to report the error of any step, a `COMMIT`'s too. No driver reports that of a reset.
pub fn reports_every_step() -> bool {
    IS_RUSQLITE.load(Relaxed) || is_built_in() || is_pythons_driver()
}

/// Says that the process uses rusqlite, and has loaded the extension with `load` in place of compiling it in.
///
/// It has the form of an extension's entry point, since rusqlite can call nothing else.
#[unsafe(no_mangle)]
pub extern "C" fn sqlite3_pagefold_rusqlite_init(_: *mut c_void, _: *mut c_void, _: *const c_void) -> c_int {
    IS_RUSQLITE.store(true, Relaxed);
    ffi::OK_LOAD_PERMANENTLY
}

/// The same for a query's steps. Node's drivers do so, though Knex hides a failed `COMMIT` above them.
pub fn reports_every_row() -> bool {
    runtime::is_node() || reports_every_step()
}

/// Whether it is Python's `sqlite3`, and not other code in the same process. That may be a part of the interpreter.
pub fn is_pythons_driver() -> bool {
    // SAFETY: the name is a C string, and the symbol is not used.
    let interpreter = || Object::at(unsafe { libc::dlsym(libc::RTLD_DEFAULT, c"Py_Initialize".as_ptr()) });
    runtime::is_python() && caller().is_some_and(|it| it.is_pythons_module() || Some(it) == interpreter())
}

/// Whether the extension is compiled into the program, which then uses rusqlite.
fn is_built_in() -> bool {
    // SAFETY: it takes any number.
    let program = Object::at(ptr::without_provenance(unsafe { libc::getauxval(libc::AT_PHDR) } as usize));
    program.is_some() && program == Object::own()
}

fn caller() -> Option<Object> {
    let (mut frames, own) = (vec![ptr::null_mut(); MOST_FRAMES], Object::own());
    // SAFETY: there is room for so many.
    let count = unsafe { libc::backtrace(frames.as_mut_ptr(), MOST_FRAMES as c_int) };
    let mut objects = frames.into_iter().take(count as usize).map(|frame| Object::at(frame));
    objects.find(|it| *it != own && it.is_none_or(|it| !it.name.starts_with(b"libsqlite3")))?
}

/// A program or a library. It must not be kept beyond the call in which it was found.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Object {
    base: usize,
    name: &'static [u8],
}

impl Object {
    /// The one that has this address.
    pub fn at(address: *const c_void) -> Option<Self> {
        let mut info = MaybeUninit::<libc::Dl_info>::zeroed();
        // SAFETY: `dladdr` only compares the address, and zeros are a valid answer.
        unsafe {
            libc::dladdr(address, info.as_mut_ptr());
            let info = info.assume_init();
            let name = optional(info.dli_fname).map(CStr::to_bytes)?.rsplit(|byte| *byte == b'/').next()?;
            Some(Self { base: info.dli_fbase.addr(), name })
        }
    }

    fn own() -> Option<Self> {
        Self::at(caller as *const c_void)
    }

    pub fn is_pythons_module(self) -> bool {
        self.name.starts_with(b"_sqlite3.")
    }
}
