//! Noticing at the very next step that the application has replaced our trace callback, or has opened a blob.
//!
//! Many statements make no call to a file: `BEGIN`, a pragma, a write to `temp`. But SQLite calls a connection's progress
//! handler in every step. So a connection that has none of its own gets ours, which has itself called just twice in each.
//!
//! Two more hooks are used in the same way. The authorizer sees each statement being prepared, where the application has taken
//! the progress handler. A reset runs no step, so the profile callback sees that of a write which has given rows.
//!
//! The application may replace them all, and the build may have none. What goes unheard must therefore still be safe.

use std::ffi::{c_char, c_int, c_void};

use pagefold_callbacks::StatementView;

use crate::api::Api;
use crate::database::Database;
use crate::host::{self, Statement};
use crate::internals::{self, Internals, SpareHook};
use crate::{calls, ffi, file, trace};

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

/// Whether the connection has the handler, be it in the middle of a step. The caller must hold its mutex.
pub unsafe fn is_set(api: Api, db: *mut ffi::Db) -> bool {
    // SAFETY: the caller's promise.
    Internals::of(api).progress().is_some_and(|place| unsafe { place.has_ours(db) })
}

/// Sets the profile callback even in a process that otherwise keeps out of SQLite's memory. Says whether the connection
/// now has it. The caller must hold its mutex.
pub unsafe fn insist_on_resets(api: Api, db: *mut ffi::Db) -> bool {
    Internals::of(api).prove_profile_hook(api);
    // SAFETY: the caller's promise.
    unsafe {
        watch_resets(api, db, true);
        Internals::of(api).spare_hook(SpareHook::Profile).is_some_and(|place| place.has_ours(db))
    }
}

/// Sets the authorizer, unless the application has its own. The caller must hold the mutex of a connection that is opening a
/// file, or runs no statement. At other times SQLite may have put the application's aside.
pub unsafe fn watch_preparations(api: Api, db: *mut ffi::Db) {
    let (place, hook) = (Internals::of(api).spare_hook(SpareHook::Authorizer), on_prepare as *const ());
    // SAFETY: the hook takes the connection as its context, and our library is never unloaded.
    place.inspect(|place| unsafe { place.arm(db, hook.expose_provenance()) });
}

/// Sets or removes the profile callback, unless the application has its own. The caller must hold the connection's mutex.
pub unsafe fn watch_resets(api: Api, db: *mut ffi::Db, is_wanted: bool) {
    let Some(place) = Internals::of(api).spare_hook(SpareHook::Profile) else { return };
    // SAFETY: the hook takes the connection as its context, and our library is never unloaded.
    unsafe {
        if is_wanted { place.arm(db, (on_end as *const ()).expose_provenance()) } else { place.disarm(db) }
    }
}

type Text = *const c_char;

unsafe extern "C" fn on_prepare(
    db: *mut ffi::Db,
    action: c_int,
    _: Text,
    _: Text,
    _: Text,
    _: Text,
) -> c_int {
    // SAFETY: SQLite passes the connection that it was given, and holds its mutex.
    unsafe {
        let api = Internals::by_spare_hook(SpareHook::Authorizer, db);
        api.filter(|api| !is_armed(*api, db)).inspect(|api| listen_again(*api, db));
        api.inspect(|api| internals::note_preparation(*api, db, action));
    }
    ffi::OK
}

/// SQLite goes on to tell the trace callback of the same end.
unsafe extern "C" fn on_end(db: *mut ffi::Db, _: Text, _: u64) {
    // SAFETY: SQLite passes the connection that it was given, and holds its mutex.
    unsafe {
        let api = Internals::by_spare_hook(SpareHook::Profile, db);
        api.filter(|api| api.get_autocommit(db) == 0).inspect(|api| listen_again(*api, db));
    }
}

unsafe fn listen_again(api: Api, db: *mut ffi::Db) {
    // SAFETY: SQLite holds the connection's mutex.
    unsafe {
        if !trace::is_heard(api, db) {
            tell(api, db, Database::listen_again);
        }
    }
}

unsafe fn tell(api: Api, db: *mut ffi::Db, mut news: impl FnMut(&mut Database)) {
    // SAFETY: SQLite holds the connection's mutex.
    if !unsafe { trace::is_inside_call(api, db) } {
        calls::guard_callback(db, ffi::OK, || {
            // SAFETY: SQLite holds the connection's mutex.
            let databases =
                unsafe { host::files(api, db).filter_map(|it| file::as_database(it)?.try_lock().ok()) };
            databases.for_each(|mut database| news(&mut database));
            ffi::OK
        });
    }
}

unsafe extern "C" fn on_progress(db: *mut c_void) -> c_int {
    let db: *mut ffi::Db = db.cast();
    // SAFETY: SQLite passes the connection that `arm` gave it, and holds its mutex.
    unsafe {
        let Some((api, place)) = Internals::by_progress_handler(db) else { return 0 };
        let interrupts = place.is_armed(db) && look(api, db);
        // SQLite also calls it as it prepares a statement, and no second call follows that.
        if Internals::of(api).may_be_stepping(db) {
            place.note_call(db);
        }
        interrupts.into()
    }
}

/// Says whether to interrupt the step.
unsafe fn look(api: Api, db: *mut ffi::Db) -> bool {
    let mut interrupts = false;
    // SAFETY: SQLite holds the connection's mutex.
    unsafe {
        let newest = Internals::of(api).newest_statement(db).filter(|raw| api.sql(*raw).is_null());
        let has_blob = newest.is_some_and(|raw| Statement::new(api, raw).is_blob());
        if has_blob || !trace::is_heard(api, db) {
            tell(api, db, |database| interrupts |= database.note_step(has_blob));
        }
    }
    interrupts
}
