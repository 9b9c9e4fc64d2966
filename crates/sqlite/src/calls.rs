//! Which of SQLite's calls to us a thread is inside, which tells our own statements from the application's.
//!
//! Any callback of the application's may use other connections, switch to another fiber, or leave by a jump and never return.
//! So the count holds for one connection only. See journal/bugs/jump-spoils-threads-other-connections.md.

use std::cell::Cell;
use std::ffi::c_int;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crate::ffi;

#[derive(Clone, Copy)]
struct Calls {
    depth: u32,
    /// The connection of the innermost. A call to a file has none until it runs a statement.
    db: Option<*mut ffi::Db>,
    /// How many files the process had opened as that began.
    opened: u64,
}

const OUTSIDE: Calls = Calls { depth: 0, db: None, opened: 0 };

static OPENED: AtomicU64 = AtomicU64::new(0);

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
    guard_as(Calls { depth: CALLS.get().depth + 1, db: None, opened: OPENED.load(Relaxed) }, on_panic, call)
}

/// The same for a callback of this connection.
pub fn guard_callback(db: *mut ffi::Db, on_panic: c_int, call: impl FnOnce() -> c_int) -> c_int {
    let outer = if is_inside_call(db) { CALLS.get().depth } else { 0 };
    guard_as(Calls { depth: outer + 1, db: Some(db), opened: OPENED.load(Relaxed) }, on_panic, call)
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

/// The number of a file that is being opened, by any thread.
pub fn number_file() -> u64 {
    OPENED.fetch_add(1, Relaxed)
}

/// SQLite is calling for a connection whose files have these numbers. It may have the address of one that was closed after
/// a jump, and then has no file from before that.
pub fn note_connection(db: *mut ffi::Db, mut files: impl Iterator<Item = u64>) {
    let opened = CALLS.get().opened;
    if is_inside_call(db) && opened != OPENED.load(Relaxed) && files.all(|number| number >= opened) {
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
