//! Which of SQLite's calls to us a thread is inside, which tells our own statements from the application's.
//!
//! Any callback of the application's may use other connections, switch to another fiber, or leave by a jump and never return.
//! So the count holds for one connection only. See journal/bugs/jump-spoils-threads-other-connections.md.

use std::cell::Cell;
use std::ffi::c_int;
use std::panic::{AssertUnwindSafe, catch_unwind};

use crate::ffi;

#[derive(Clone, Copy)]
struct Calls {
    depth: u32,
    /// The connection of the innermost. A call to a file has none until it runs a statement.
    db: Option<*mut ffi::Db>,
}

const OUTSIDE: Calls = Calls { depth: 0, db: None };

thread_local!(static CALLS: Cell<Calls> = const { Cell::new(OUTSIDE) });

fn within<T>(calls: Calls, work: impl FnOnce() -> T) -> T {
    let outer = CALLS.replace(calls);
    let result = work();
    CALLS.set(outer);
    result
}

fn guard_as(calls: Calls, on_panic: c_int, call: impl FnOnce() -> c_int) -> c_int {
    let contained = || catch_unwind(AssertUnwindSafe(|| pagefold_client::on_enough_stack(call)));
    within(calls, || contained().unwrap_or(on_panic))
}

/// Runs `call`, and answers `on_panic` rather than unwind into C.
pub fn guard(on_panic: c_int, call: impl FnOnce() -> c_int) -> c_int {
    guard_as(Calls { depth: CALLS.get().depth + 1, db: None }, on_panic, call)
}

/// The same for a callback of this connection.
pub fn guard_callback(db: *mut ffi::Db, on_panic: c_int, call: impl FnOnce() -> c_int) -> c_int {
    let outer = if is_inside_call(db) { CALLS.get().depth } else { 0 };
    guard_as(Calls { depth: outer + 1, db: Some(db) }, on_panic, call)
}

/// Runs what is the application's own, such as a busy handler. It may go on with the same connection after a jump.
pub fn outside_calls<T>(theirs: impl FnOnce() -> T) -> T {
    within(OUTSIDE, theirs)
}

/// The call that this thread is inside is about to run a statement on this connection.
pub fn note_own_statement(db: *mut ffi::Db) {
    let calls = CALLS.get();
    CALLS.set(Calls { db: calls.db.or(Some(db)), ..calls });
}

/// A new connection may have the address of one that was closed after a jump.
pub fn note_new_connection(db: *mut ffi::Db) {
    if is_inside_call(db) {
        CALLS.set(OUTSIDE);
    }
}

/// Whether what SQLite is doing on this connection is at the request of one of its calls to us.
pub fn is_inside_call(db: *mut ffi::Db) -> bool {
    let calls = CALLS.get();
    calls.depth > 0 && calls.db == Some(db)
}

/// For the trace callback: whether it is being told of a statement that we are not running ourselves.
pub fn is_applications_statement() -> bool {
    CALLS.get().depth == 1
}
