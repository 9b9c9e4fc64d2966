//! Noticing at the very next step that the application has replaced our trace callback, or has opened a blob.
//!
//! Many statements make no call to a file: `BEGIN`, a pragma, a write to `temp`. But SQLite calls a connection's progress
//! handler in every step. So a connection that has none of its own gets ours, which has itself called just twice in each.
//! The application may replace that too, and the build may have none. What goes unheard must therefore still be safe.

use std::ffi::{c_int, c_void};

use pagefold_callbacks::StatementView;

use crate::api::Api;
use crate::host::{self, Statement};
use crate::internals::Internals;
use crate::{ffi, file, trace};

/// The one address of our handler. A function may have several.
static OURS: unsafe extern "C" fn(*mut c_void) -> c_int = on_progress;

/// Sets the handler, unless the application has its own. The caller must hold the connection's mutex.
pub unsafe fn arm(api: Api, db: *mut ffi::Db) {
    // SAFETY: the handler takes the connection as its context, and our library is never unloaded.
    Internals::of(api).progress().inspect(|place| unsafe { place.arm(db, OURS as usize) });
}

/// Whether the handler is called in each step. The caller must hold the connection's mutex.
pub unsafe fn is_armed(api: Api, db: *mut ffi::Db) -> bool {
    // SAFETY: the caller's promise.
    Internals::of(api).progress().is_some_and(|place| unsafe { place.is_armed(db) })
}

unsafe extern "C" fn on_progress(db: *mut c_void) -> c_int {
    let db: *mut ffi::Db = db.cast();
    // SAFETY: SQLite passes the connection that `arm` gave it, and holds its mutex.
    unsafe {
        let Some((api, place)) = Internals::by_progress_handler(db) else { return 0 };
        if place.is_armed(db) {
            look(api, db);
        }
        // SQLite also calls it as it prepares a statement, and no second call follows that.
        if Internals::of(api).may_be_stepping(db) {
            place.note_call(db);
        }
    }
    0
}

unsafe fn look(api: Api, db: *mut ffi::Db) {
    // SAFETY: SQLite holds the connection's mutex.
    unsafe {
        let newest = Internals::of(api).newest_statement(db).filter(|raw| api.sql(*raw).is_null());
        let has_blob = newest.is_some_and(|raw| Statement::new(api, raw).is_blob());
        if (has_blob || !trace::is_heard(api, db)) && !file::is_inside_call() {
            file::guard(ffi::OK, || {
                let databases = host::files(api, db).filter_map(|it| file::as_database(it)?.try_lock().ok());
                databases.for_each(|mut database| database.note_step(has_blob));
                ffi::OK
            });
        }
    }
}
