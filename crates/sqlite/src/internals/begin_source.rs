//! Telling a `BEGIN` that Python's `sqlite3` has written itself from one that it was given.
//!
//! The two can make the very same calls, and differ only in where their text lies. The driver's is in the frame that calls
//! SQLite, or before Python 3.11 among the module's constants. The application's is in a string object, on the heap. SQLite
//! knows that address only while it prepares the statement, so it is read from the authorizer.

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::mem;
use std::ptr::{self, null, null_mut};

use super::preparation::{self, Text};
use super::{Internals, SpareHook};
use crate::api::Api;
use crate::caller::Object;
use crate::ffi;
use crate::query::Scratch;

/// The authorizer's code for `BEGIN`, `COMMIT` and `ROLLBACK`.
const TRANSACTION: c_int = 22;
/// `zTail` is among so many of a `Parse`'s words.
const PARSE_WORDS: usize = 64;
/// The frame that has called SQLite is no further than this above its `Parse`, and no stack ends sooner.
const CALLERS_FRAME: usize = 2048;

thread_local! {
    /// The connection for which this thread has last prepared such a statement, if the driver had written that.
    static DRIVERS_OWN: Cell<usize> = const { Cell::new(0) };
}

type Authorizer = unsafe extern "C" fn(*mut c_void, c_int, Text, Text, Text, Text) -> c_int;

/// The one address of the relay. A function may have several.
static RELAY: Authorizer = relay;

/// Which of a `Parse`'s words is `zTail`, the start of the text until all of that has been read.
#[derive(Clone, Copy)]
pub struct Place(preparation::Place, usize);

/// What the authorizer of a scratch connection looks for. It lives on the stack, above SQLite's `Parse`.
struct Search {
    db: *mut ffi::Db,
    parse: preparation::Place,
    text: Cell<usize>,
    candidates: Cell<u64>,
}

impl Place {
    pub fn find(scratch: &Scratch, parse: preparation::Place) -> Option<Self> {
        let (api, db) = (scratch.api(), scratch.raw());
        let search = Search { db, parse, text: 0.into(), candidates: u64::MAX.into() };
        // SAFETY: the authorizer is removed before its context goes.
        unsafe {
            api.set_authorizer(db, look as *const c_void, (&raw const search).cast_mut().cast());
            let has_run = [c"BEGIN", c"COMMIT", c"BEGIN IMMEDIATE"].into_iter().all(|text| {
                search.text.set(text.as_ptr().addr());
                scratch.execute(text).is_some()
            });
            api.set_authorizer(db, null(), null_mut());
            let first = search.candidates.get().trailing_zeros() as usize;
            (has_run && (1..PARSE_WORDS).contains(&first)).then_some(Self(parse, first))
        }
    }
}

unsafe extern "C" fn look(search: &Search, _: c_int, _: Text, _: Text, _: Text, _: Text) -> c_int {
    // SAFETY: the place has been proved, and no word is read beyond the frames of our callers.
    unsafe {
        let parse = search.parse.parse(search.db).cast::<usize>();
        let words =
            PARSE_WORDS.min(ptr::from_ref(search).addr().saturating_sub(parse.addr()) / size_of::<usize>());
        let fitting = (0..words).filter(|at| parse.add(*at).read_volatile() == search.text.get());
        search.candidates.set(search.candidates.get() & fitting.map(|at| 1 << at).sum::<u64>());
    }
    ffi::OK
}

/// Takes note of what the authorizer is asked. SQLite must be asking that of this connection.
pub unsafe fn note_preparation(api: Api, db: *mut ffi::Db, action: c_int) {
    let place = (action == TRANSACTION).then(|| Internals::of(api).proved_begin_source()).flatten();
    let Some(Place(parse, tail)) = place else { return };
    // SAFETY: the places have been proved, and a statement is being prepared.
    let (parse, text) = unsafe { (parse.parse(db), parse.parse(db).cast::<usize>().add(tail).read()) };
    let is_own = (parse.addr()..parse.addr() + CALLERS_FRAME).contains(&text)
        || Object::at(ptr::without_provenance(text)).is_some_and(Object::is_pythons_module);
    DRIVERS_OWN.set(if is_own { db.addr() } else { 0 });
}

/// The application's authorizer, while the relay stands in front of it.
struct Relayed {
    api: Api,
    db: *mut ffi::Db,
    theirs: [usize; 2],
}

unsafe extern "C" fn relay(context: *mut c_void, action: c_int, a: Text, b: Text, c: Text, d: Text) -> c_int {
    // SAFETY: the context lives for as long as the connection has it, and these are the arguments that theirs would have had.
    unsafe {
        let Relayed { api, db, theirs } = context.cast::<Relayed>().read();
        note_preparation(api, db, action);
        let function = mem::transmute::<*const (), Authorizer>(ptr::with_exposed_provenance(theirs[0]));
        function(ptr::with_exposed_provenance_mut(theirs[1]), action, a, b, c, d)
    }
}

/// One file's watch over where its connection's `BEGIN`s come from. It must be dropped as the file is closed, if not before.
#[derive(Default)]
pub struct BeginSource(Option<Box<Relayed>>);

impl BeginSource {
    /// Gets in front of any authorizer that the application has set. The caller must hold the connection's mutex.
    pub unsafe fn watch(&mut self, api: Api, db: *mut ffi::Db) {
        let internals = Internals::of(api);
        let hook =
            internals.spare_hook(SpareHook::Authorizer).filter(|_| internals.begin_source(api).is_some());
        // SAFETY: the caller's promise. A function that SQLite has put aside is null, and is left alone.
        unsafe {
            let Some(hook) = hook.filter(|hook| !hook.has_ours(db)) else { return };
            let theirs = hook.get(db);
            if theirs[0] == RELAY as usize {
                return;
            }
            // A `BEGIN` may have been prepared unseen.
            DRIVERS_OWN.set(0);
            if theirs[0] != 0 {
                let relayed = self.0.insert(Box::new(Relayed { api, db, theirs }));
                hook.set(db, [RELAY as usize, ptr::from_mut(&mut **relayed).expose_provenance()]);
            }
        }
    }

    /// Whether the driver is known to have written the `BEGIN` that is starting, if that has just been prepared.
    /// The caller must hold the connection's mutex.
    pub unsafe fn is_drivers_own(&mut self, api: Api, db: *mut ffi::Db) -> bool {
        // SAFETY: the caller's promise.
        unsafe { self.watch(api, db) };
        DRIVERS_OWN.get() == db.addr()
    }
}

impl Drop for BeginSource {
    fn drop(&mut self) {
        let Some(relayed) = self.0.take() else { return };
        let Some(hook) = Internals::of(relayed.api).spare_hook(SpareHook::Authorizer) else { return };
        // SAFETY: SQLite closes a file under its connection's mutex, and before it frees the connection.
        match unsafe { hook.get(relayed.db) } {
            [_, context] if context != ptr::from_ref(&*relayed).addr() => {}
            // SQLite has put the relay aside, and will bring it back.
            [0, _] => mem::forget(relayed),
            // SAFETY: as above.
            _ => unsafe { hook.set(relayed.db, relayed.theirs) },
        }
    }
}
