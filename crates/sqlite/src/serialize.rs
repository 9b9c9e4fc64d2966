//! Telling `sqlite3_serialize` from an application's own `PRAGMA page_count`.
//!
//! It ignores a failed read, so it can be refused only while it prepares that pragma. The statement has no text yet, and
//! the one sign of who is asking is the call stack.

use std::cell::Cell;
use std::ffi::{c_char, c_int, c_void};
use std::ptr::{self, null_mut};

use crate::api::Api;
use crate::ffi;
use crate::query::Scratch;

/// Far more than lie between `sqlite3_serialize` and a file control.
const FRAMES: usize = 96;

unsafe extern "C" {
    fn _Unwind_FindEnclosingFunction(return_address: *mut c_void) -> *const c_void;
}

struct Proof {
    function: *const c_void,
    was_seen: Cell<bool>,
}

/// False only if `sqlite3_serialize` is not on the stack, and a trial shows that it would be seen there in this build.
pub fn may_be_calling(api: Api) -> bool {
    let Some(serialize) = api.serialize() else { return false };
    let proof = Proof { function: serialize as *const c_void, was_seen: Cell::new(false) };
    if is_on_stack(proof.function) {
        return true;
    }
    let (Some(scratch), Some(set_authorizer)) = (Scratch::open(api), api.set_authorizer()) else {
        return true;
    };
    // SAFETY: the connection is ours, and is closed before the proof is dropped. A refused call returns no memory.
    unsafe {
        set_authorizer(scratch.raw(), authorize, ptr::from_ref(&proof).cast_mut().cast());
        serialize(scratch.raw(), c"main".as_ptr(), null_mut(), 0);
    }
    !proof.was_seen.get()
}

/// SQLite asks an authorizer about a pragma from the same function in which it shows that to the file.
unsafe extern "C" fn authorize(
    proof: *mut c_void,
    _: c_int,
    _: *const c_char,
    _: *const c_char,
    _: *const c_char,
    _: *const c_char,
) -> c_int {
    // SAFETY: SQLite passes what it was given.
    let proof = unsafe { &*proof.cast::<Proof>() };
    proof.was_seen.set(is_on_stack(proof.function));
    ffi::DENY
}

fn is_on_stack(function: *const c_void) -> bool {
    let mut callers = [null_mut(); FRAMES];
    // SAFETY: there is room for that many, and the unwinder takes any address.
    unsafe {
        let count = libc::backtrace(callers.as_mut_ptr(), FRAMES as c_int);
        callers
            .into_iter()
            .take(count as usize)
            .any(|caller| _Unwind_FindEnclosingFunction(caller) == function)
    }
}
