//! Telling whether the application has stepped a statement, or SQLite has for some call of its own.
//!
//! `sqlite3_serialize` prepares and steps `PRAGMA "main".page_count` just as an application would. Only the stack differs.
//! If SQLite is linked into the program, that proves nothing, since a compiler may have copied the function into its caller.

use std::ffi::{c_int, c_void};
use std::mem::MaybeUninit;
use std::ptr;

use crate::api::Api;

const MOST_FRAMES: usize = 64;
/// A preloaded library may stand in front of `sqlite3_step`, so a few frames beyond SQLite's are looked at too.
const CALLERS: usize = 4;

const GO_ON: c_int = 0;
const STOP: c_int = 4;

// Rust's own panics need these, so they are always linked.
unsafe extern "C" {
    fn _Unwind_Backtrace(
        visit: unsafe extern "C" fn(*mut c_void, *mut c_void) -> c_int,
        argument: *mut c_void,
    ) -> c_int;
    fn _Unwind_GetIP(frame: *mut c_void) -> usize;
    fn _Unwind_GetRegionStart(frame: *mut c_void) -> usize;
}

/// The stack from here outward.
struct Walk {
    /// Where SQLite's library is loaded.
    library: usize,
    frames: usize,
    /// The functions of the innermost call into it, from the inside out.
    functions: Vec<usize>,
    /// How many frames have followed those.
    callers: usize,
    is_called_by_sqlite: bool,
}

/// Whether the step that we are inside is sure to come from outside SQLite's library, directly or through `sqlite3_exec`.
pub fn is_application(api: Api) -> bool {
    let (step, exec) = api.step_and_exec();
    let Some(library) = library_of(step) else { return false };
    let mut walk = Walk { library, frames: 0, functions: Vec::new(), callers: 0, is_called_by_sqlite: false };
    // SAFETY: `visit` takes a `Walk`, which outlives the call.
    unsafe { _Unwind_Backtrace(visit, (&raw mut walk).cast()) };
    let entry = walk.functions.iter().position(|it| *it == step).map(|at| &walk.functions[at..]);
    walk.callers > 0
        && !walk.is_called_by_sqlite
        && entry.is_some_and(|it| it == [step] || it == [step, exec])
}

unsafe extern "C" fn visit(frame: *mut c_void, walk: *mut c_void) -> c_int {
    // SAFETY: the unwinder passes one of its frames, and our argument.
    let (walk, address, function) =
        unsafe { (&mut *walk.cast::<Walk>(), _Unwind_GetIP(frame), _Unwind_GetRegionStart(frame)) };
    match library_of(address) == Some(walk.library) {
        true if walk.callers > 0 => walk.is_called_by_sqlite = true,
        true => walk.functions.push(function),
        false if walk.functions.is_empty() => {}
        false => walk.callers += 1,
    }
    walk.frames += 1;
    if walk.frames < MOST_FRAMES && walk.callers < CALLERS { GO_ON } else { STOP }
}

fn library_of(address: usize) -> Option<usize> {
    let mut found = MaybeUninit::<libc::Dl_info>::uninit();
    // SAFETY: any address may be asked about, and the answer is filled in if there is one.
    unsafe {
        (libc::dladdr(ptr::without_provenance(address), found.as_mut_ptr()) != 0)
            .then(|| found.assume_init().dli_fbase.addr())
    }
}
