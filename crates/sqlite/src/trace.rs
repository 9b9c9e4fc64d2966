//! Hearing when a statement starts and ends.
//!
//! A VFS hears of neither, so each connection that is opened after the extension was loaded gets a trace
//! callback. A connection has only one, and the application may replace it with its own at any time. So not
//! hearing must always be safe.

use std::ffi::{c_char, c_int, c_uint, c_void};
use std::ptr;

use pagefold_callbacks::Event;

use crate::api::Api;
use crate::file::guard;
use crate::host::{self, Statement};
use crate::{auto_vacuum, ffi, file};

/// Has SQLite call [`listen`] on every connection that it opens from now on.
pub fn listen_to_new_connections(api: Api) {
    // SAFETY: the function has the signature of an entry point, and our library is never unloaded.
    unsafe { api.auto_extension(on_open) };
}

unsafe extern "C" fn on_open(db: *mut ffi::Db, _: *mut *mut c_char, routines: *const c_void) -> c_int {
    // SAFETY: SQLite passes a new connection and its table.
    unsafe { Api::new(routines).inspect(|api| listen(*api, db, false)) };
    ffi::OK
}

/// Sets the callback. The application must not have its own: the connection is new, or ours has just been called.
pub unsafe fn listen(api: Api, db: *mut ffi::Db, hears_rows: bool) {
    let events = ffi::TRACE_STMT | ffi::TRACE_PROFILE | if hears_rows { ffi::TRACE_ROW } else { 0 };
    // SAFETY: the table lives as long as its SQLite does.
    unsafe { api.trace_v2(db, events, on_trace, api.as_ptr().cast_mut()) };
}

unsafe extern "C" fn on_trace(
    kind: c_uint,
    api: *mut c_void,
    raw: *mut c_void,
    detail: *mut c_void,
) -> c_int {
    // SAFETY: SQLite passes the table that `listen` gave it and a statement, and holds the connection's mutex.
    guard(ffi::OK, || unsafe {
        let Some(api) = Api::new(api) else { return ffi::OK };
        let event = match kind {
            // For a trigger, or a statement that runs inside another, the detail is a comment instead.
            ffi::TRACE_STMT if ptr::eq(detail.cast(), api.sql(raw)) => Event::Start,
            ffi::TRACE_STMT => Event::NestedStart,
            ffi::TRACE_ROW => Event::Row,
            ffi::TRACE_PROFILE => Event::End,
            _ => return ffi::OK,
        };
        for file in host::files(api, api.db_handle(raw)) {
            file::hear(file, event, Statement::new(api, raw));
        }
        if auto_vacuum::is_count(Statement::new(api, raw)) {
            for database in host::files(api, api.db_handle(raw)).filter_map(|file| file::as_database(file)) {
                auto_vacuum::hear(database, event, Statement::new(api, raw));
            }
        }
        ffi::OK
    })
}
