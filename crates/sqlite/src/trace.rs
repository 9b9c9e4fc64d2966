//! Hearing when a statement starts and ends.
//!
//! A VFS hears of neither, so each connection that is opened after the extension was loaded gets a trace
//! callback. A connection has only one, and the application may replace it with its own at any time.
//!
//! At the next call to a file we find out, and put a *relay* in its place, which calls the application's callback and
//! then ours. What has run in between stays unheard, so that must be safe. Where no relay can be put, `hearing` refuses
//! the connection.

use std::cell::Cell;
use std::ffi::{c_char, c_int, c_uint, c_void};
use std::sync::OnceLock;
use std::{mem, ptr};

use pagefold_callbacks::{Event, HostView, StatementView, sql};

use crate::api::Api;
use crate::host::{self, Host, Statement};
use crate::internals::{Hook, Internals};
use crate::running::LastStarted;
use crate::{calls, ffi, file, tripwire};

/// The events that we always listen to.
const EVENTS: c_uint = ffi::TRACE_STMT | ffi::TRACE_PROFILE;
/// Those that come with a statement.
const STATEMENT_EVENTS: c_uint = EVENTS | ffi::TRACE_ROW;

/// What each relay passes its events on to: the address of a SQLite's table, and an application's callback.
///
/// A relay is given the application's context, since `sqlite3_trace` hands that back for it to free. So each callback
/// needs a function of its own. Most drivers have one for all connections.
static RELAYED: [OnceLock<(usize, Hook)>; RELAYS.len()] = [const { OnceLock::new() }; RELAYS.len()];

macro_rules! relays {
    ($($row:literal)*) => { [$(
        relay::<{ $row * 8 }>, relay::<{ $row * 8 + 1 }>, relay::<{ $row * 8 + 2 }>, relay::<{ $row * 8 + 3 }>,
        relay::<{ $row * 8 + 4 }>, relay::<{ $row * 8 + 5 }>, relay::<{ $row * 8 + 6 }>, relay::<{ $row * 8 + 7 }>,
    )*] };
}
static RELAYS: [ffi::TraceCallback; 64] = relays!(0 1 2 3 4 5 6 7);

/// The one address of our own callback. A function may have several.
static OURS: ffi::TraceCallback = on_trace;

thread_local! {
    /// Present while [`is_unheard`] runs its statement, and true once our callback has been told of that.
    static HAS_HEARD_PROBE: Cell<Option<bool>> = const { Cell::new(None) };
}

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
unsafe fn listen(api: Api, db: *mut ffi::Db, hears_rows: bool) {
    let events = EVENTS | if hears_rows { ffi::TRACE_ROW } else { 0 };
    // SAFETY: the table lives as long as its SQLite does.
    unsafe { api.trace_v2(db, events, OURS, api.as_ptr().cast_mut()) };
}

/// Starts or stops hearing of each row. Our callback must just have been called for this connection.
pub unsafe fn hear_rows(api: Api, db: *mut ffi::Db, is_wanted: bool) {
    // SAFETY: SQLite holds the connection's mutex, and the callback stays as it is.
    unsafe {
        let Some(place) = Internals::of(api).trace_hook() else { return listen(api, db, is_wanted) };
        let (hook, row) = (place.get(db), ffi::TRACE_ROW as u8);
        let theirs = match relayed_by(hook) {
            Some(theirs) => theirs.events,
            None if hook.callback == OURS as usize => 0,
            None => return,
        };
        let events = hook.events & !row | row & if is_wanted { row } else { theirs };
        place.set(db, Hook { events, ..hook });
    }
}

/// Runs a statement of our own with no callback told of it, if that can be done.
///
/// No relay stands in front of a callback of `sqlite3_profile`. It might query a file that is in the middle of a call.
pub unsafe fn untold<T>(api: Api, db: *mut ffi::Db, run: impl FnOnce() -> T) -> T {
    let Some(place) = Internals::of(api).trace_hook() else { return run() };
    // SAFETY: the caller holds the connection's mutex, and the callback stays as it is.
    unsafe {
        let hook = place.get(db);
        place.set(db, Hook { events: 0, ..hook });
        let result = run();
        place.set(db, hook);
        result
    }
}

/// Whether the application is known to have replaced our callback, so that statements may have gone unheard.
pub unsafe fn was_replaced(api: Api, db: *mut ffi::Db) -> bool {
    // SAFETY: the caller holds the connection's mutex.
    Internals::of(api).trace_hook().is_some_and(|place| unsafe { place.get(db) }.callback != OURS as usize)
}

/// Whether the callback is known to be ours or a relay, and not to be suspended.
pub unsafe fn is_heard(api: Api, db: *mut ffi::Db) -> bool {
    // SAFETY: the caller holds the connection's mutex.
    let hook = Internals::of(api).trace_hook().map(|place| unsafe { place.get(db) });
    hook.is_some_and(|it| {
        c_uint::from(it.events) & EVENTS == EVENTS
            && (it.callback == OURS as usize || relayed_by(it).is_some())
    })
}

/// Whether the application may have a callback that is told of a statement's end.
pub unsafe fn may_be_profiled(api: Api, db: *mut ffi::Db) -> bool {
    let internals = Internals::of(api);
    let is_deaf_to_ends = |theirs: Hook| c_uint::from(theirs.events) & ffi::TRACE_PROFILE == 0;
    let is_ours_alone =
        |it: Hook| it.callback == OURS as usize || relayed_by(it).is_some_and(is_deaf_to_ends);
    // SAFETY: the caller holds the connection's mutex.
    unsafe {
        internals.may_have_profile_callback(db)
            || !internals.trace_hook().is_some_and(|it| is_ours_alone(it.get(db)))
    }
}

/// Whether the callback is neither ours nor a relay, if that can be learned. `db` is the host's connection.
///
/// SQLite has no function that says so. Without its private memory, we run a statement and see whether we hear of it.
pub unsafe fn is_unheard(api: Api, db: *mut ffi::Db, host: &Host) -> Option<bool> {
    if let Some(place) = Internals::of(api).trace_hook() {
        // SAFETY: the caller holds the connection's mutex.
        return Some(needs_relay(unsafe { place.get(db) }, host));
    }
    // SQLite traces nothing while it loads the schema.
    if host.is_loading_schema() {
        return None;
    }
    HAS_HEARD_PROBE.set(Some(false));
    // SQLite makes an empty program of this, and asks no authorizer about it.
    let has_run = host.run(|_| "VACUUM temp /* is Pagefold listening? */".into()) == ffi::DONE;
    HAS_HEARD_PROBE.take().filter(|_| has_run).map(|has_heard| !has_heard)
}

fn needs_relay(hook: Hook, host: &Host) -> bool {
    hook.callback != OURS as usize && relayed_by(hook).is_none() && !may_be_suspended(hook, host)
}

/// Puts a relay in front of the application's callback, if it has set or cleared one. `db` is the host's connection.
pub unsafe fn listen_again(api: Api, db: *mut ffi::Db, host: &Host) -> Option<()> {
    let place = Internals::of(api).trace_hook()?;
    // SAFETY: the caller holds the connection's mutex.
    let theirs = unsafe { place.get(db) };
    if !needs_relay(theirs, host) {
        return None;
    }
    let wanted = (api.as_ptr().expose_provenance(), theirs);
    let index = RELAYED.iter().position(|slot| *slot.get_or_init(|| wanted) == wanted)?;
    let events = theirs.events & !(ffi::TRACE_LEGACY as u8) | EVENTS as u8;
    // SAFETY: a relay takes any event, and the statements are this connection's.
    unsafe {
        tripwire::watch_resets(api, db, false);
        // Setting a trace callback cancels that of `sqlite3_profile`, but only in that no statement is timed any more.
        if c_uint::from(theirs.events) & (ffi::TRACE_PROFILE | ffi::TRACE_LEGACY_PROFILE) == 0 {
            api.set_profile_callback(db, ptr::null());
        }
        host::files(api, db).filter_map(|it| file::last_started(it)).for_each(LastStarted::forget);
        place.set(db, Hook { callback: RELAYS[index] as usize, events });
        host.running().filter(|it| it.sql().is_some()).for_each(|it| place.ask_for_end(it.raw()));
    }
    host.watch_resets(None);
    Some(())
}

/// Whether SQLite may have stopped tracing for some work of its own.
///
/// While it makes a table or vacuums, it turns all events off, and afterwards puts back those that it found. They would
/// not fit a relay.
fn may_be_suspended(hook: Hook, host: &Host) -> bool {
    let may_suspend = |verb| sql::is_any(verb, &["vacuum", "create", "analyze"]);
    hook.callback != 0 && hook.events == 0 || host.running().filter_map(Statement::verb).any(may_suspend)
}

/// The application's callback, if `hook` is a relay.
fn relayed_by(hook: Hook) -> Option<Hook> {
    let mut in_use = RELAYED.iter().map_while(OnceLock::get).zip(&RELAYS);
    in_use.find(|(_, relay)| **relay as usize == hook.callback).map(|((_, theirs), _)| *theirs)
}

unsafe extern "C" fn relay<const INDEX: usize>(
    kind: c_uint,
    context: *mut c_void,
    raw: *mut c_void,
    detail: *mut c_void,
) -> c_int {
    let Some(&(api, theirs)) = RELAYED[INDEX].get() else { return ffi::OK };
    let api = ptr::with_exposed_provenance_mut(api);
    // SAFETY: these are the arguments that SQLite would have given to either callback.
    unsafe {
        // Our own statements are kept out of the application's log.
        let is_ours = |api: &Api| kind & STATEMENT_EVENTS != 0 && is_inside_call(*api, api.db_handle(raw));
        if let Some(api) = Api::new(api).filter(|api| !is_ours(api)) {
            watch(api, kind, raw, || pass_on(api, theirs, kind, context, raw, detail));
        }
        on_trace(kind, api, raw, detail)
    }
}

/// Runs the application's callback for an event, and tells the connection's files if it has used any page or set a hook.
///
/// It may turn tracing off meanwhile, or open a blob, and SQLite's cache may have all that it needs. Only the counts show that.
unsafe fn watch(api: Api, kind: c_uint, raw: *mut c_void, callback: impl FnOnce()) {
    if kind & STATEMENT_EVENTS == 0 {
        return callback();
    }
    // SAFETY: these events come with a statement, and SQLite holds its connection's mutex.
    unsafe {
        let db = api.db_handle(raw);
        let databases = || host::files(api, db).filter_map(|file| file::as_database(file)?.try_lock().ok());
        if kind == ffi::TRACE_STMT {
            contain(api, db, || {
                for mut database in databases().filter(|it| it.dry_runs.follows_relayed) {
                    database.machine.tracker.count_as_heard(Statement::new(api, raw));
                }
            });
        }
        let state = || (host::hits_and_misses(api, db), Internals::of(api).has_hook(db));
        let before = state();
        callback();
        if state() != before {
            contain(api, db, || databases().for_each(|mut database| database.note_unwatched_use()));
        }
    }
}

/// Calls the application's callback as SQLite would have.
unsafe fn pass_on(
    api: Api,
    theirs: Hook,
    kind: c_uint,
    context: *mut c_void,
    raw: *mut c_void,
    detail: *mut c_void,
) {
    type Legacy = unsafe extern "C" fn(*mut c_void, *const c_char);
    let (events, callback) =
        (c_uint::from(theirs.events), ptr::with_exposed_provenance::<()>(theirs.callback));
    // SAFETY: the events say which type the callback has, and SQLite sets none of them without one.
    unsafe {
        if events & ffi::TRACE_LEGACY == 0 && events & kind != 0 {
            mem::transmute::<*const (), ffi::TraceCallback>(callback)(kind, context, raw, detail);
        } else if events & ffi::TRACE_LEGACY != 0 && kind == ffi::TRACE_STMT {
            let expanded =
                if ptr::eq(detail.cast(), api.sql(raw)) { api.expanded_sql(raw) } else { ptr::null_mut() };
            let text = if expanded.is_null() { detail.cast() } else { expanded };
            mem::transmute::<*const (), Legacy>(callback)(context, text);
            api.free(expanded.cast());
        }
    }
}

unsafe extern "C" fn on_trace(
    kind: c_uint,
    api: *mut c_void,
    raw: *mut c_void,
    detail: *mut c_void,
) -> c_int {
    if HAS_HEARD_PROBE.get().is_some() {
        HAS_HEARD_PROBE.set(Some(true));
        return ffi::OK;
    }
    // SAFETY: SQLite passes the table that `listen` gave it and a statement, and holds the connection's mutex.
    unsafe {
        let Some(api) = Api::new(api) else { return ffi::OK };
        let event = match kind {
            // For a trigger, or a statement that runs inside another, the detail is a comment instead.
            ffi::TRACE_STMT if ptr::eq(detail.cast(), api.sql(raw)) => Event::Start,
            ffi::TRACE_STMT => Event::NestedStart,
            ffi::TRACE_ROW => Event::Row,
            ffi::TRACE_PROFILE => Event::End,
            _ => return ffi::OK,
        };
        let (db, statement) = (api.db_handle(raw), Statement::new(api, raw));
        let memories = || host::files(api, db).filter_map(|it| file::last_started(it));
        contain(api, db, || {
            memories().for_each(|it| it.before(api, event, statement));
            host::files(api, db).for_each(|file| file::hear(file, event, statement));
        });
        if event == Event::End {
            contain(api, db, || memories().for_each(|it| it.after_end(raw)));
        }
        ffi::OK
    }
}

/// Whether what SQLite is doing on a connection is at our own request. The caller must hold its mutex.
pub unsafe fn is_inside_call(api: Api, db: *mut ffi::Db) -> bool {
    // SAFETY: the caller's promise.
    unsafe { note_connection(api, db) };
    calls::is_inside_call(db)
}

unsafe fn note_connection(api: Api, db: *mut ffi::Db) {
    // SAFETY: the caller holds the connection's mutex.
    calls::note_connection(db, unsafe { host::files(api, db).filter_map(|it| file::number(it)) });
}

/// Tells a connection's files of something. If that panics, they may have missed it, and so can't be used again.
unsafe fn contain(api: Api, db: *mut ffi::Db, tell: impl FnOnce()) {
    // SAFETY: the caller holds the connection's mutex.
    unsafe { note_connection(api, db) };
    let code = calls::guard_callback(db, ffi::IOERR, || {
        tell();
        ffi::OK
    });
    if code != ffi::OK {
        // SAFETY: the caller holds the connection's mutex.
        unsafe { host::files(api, db).for_each(|file| file::note_panic(file)) }
    }
}
