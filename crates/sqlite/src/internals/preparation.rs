//! Changing the error of a statement that has failed to be prepared.
//!
//! Before SQLite says "no such table", it looks whether its copy of the schema is still true. If that look fails it keeps
//! the first error, whatever the file has answered, unless that was a lack of memory.

use std::cell::Cell;
use std::ffi::{CStr, c_char, c_int, c_void};
use std::ptr::{self, null, null_mut};

use super::Internals;
use super::hooks::word;
use crate::api::{Api, optional};
use crate::ffi;
use crate::query::Scratch;

/// The first fields of a `Parse`.
#[repr(C)]
pub(super) struct Parse {
    db: *mut ffi::Db,
    message: *mut c_char,
    statement: *mut ffi::Stmt,
    code: c_int,
}

/// Which of a connection's words is `pParse`.
#[derive(Clone, Copy)]
pub struct Place(usize);

/// What the authorizer of a scratch connection looks for. It lives on the stack, above SQLite's `Parse`.
struct Search {
    db: *mut ffi::Db,
    words: usize,
    found: Cell<Option<Place>>,
}

impl Place {
    /// Both columns are refused, so the authorizer is asked about the second while the first one's error is kept.
    pub fn find(scratch: &Scratch) -> Option<Self> {
        let (api, db) = (scratch.api(), scratch.raw());
        scratch.execute(c"CREATE TABLE t(a, b)")?;
        // SAFETY: the authorizer is removed before its context goes. Nothing outside the connection's allocation is read.
        unsafe {
            let search =
                Search { db, words: api.msize(db) as usize / size_of::<usize>(), found: None.into() };
            api.set_authorizer(db, look as *const c_void, (&raw const search).cast_mut().cast());
            scratch.query("SELECT a || b FROM t");
            api.set_authorizer(db, null(), null_mut());
            search.found.get().filter(|place| word(db, place.0) == 0)
        }
    }

    /// The connection must be of the SQLite in which this was found, and the caller must hold its mutex.
    pub(super) unsafe fn parse(self, db: *mut ffi::Db) -> *mut Parse {
        // SAFETY: all connections of one SQLite have one layout.
        ptr::with_exposed_provenance_mut(unsafe { word(db, self.0) })
    }
}

pub(super) type Text = *const c_char;

unsafe extern "C" fn look(search: &Search, action: c_int, _: Text, _: Text, _: Text, _: Text) -> c_int {
    const READ: c_int = 20;
    const DENY: c_int = 1;
    let stack = (&raw const action).addr()..ptr::from_ref(search).addr() - size_of::<Parse>();
    // SAFETY: a word is followed only if it points among the frames of our callers, and a message only if the fields
    // on both sides of it fit.
    let has_refusal = |place: &Place| unsafe {
        let parse = place.parse(search.db);
        stack.contains(&parse.addr())
            && parse.is_aligned()
            && (*parse).db == search.db
            && (*parse).code == ffi::AUTH
            && optional((*parse).message).is_some_and(|it| it.to_bytes().ends_with(b"is prohibited"))
    };
    search.found.set((0..search.words).map(Place).find(has_refusal).or(search.found.get()));
    if action == READ { DENY } else { ffi::OK }
}

impl Internals {
    /// Whether [`replace_error`] works with this SQLite, in this process.
    pub fn can_replace_errors(&self, api: Api) -> bool {
        self.preparation(api).is_some()
    }
}

/// Whether a statement is being prepared, if that can be told. The caller must hold the connection's mutex.
pub unsafe fn is_preparing(api: Api, db: *mut ffi::Db) -> Option<bool> {
    // SAFETY: the place has been proved.
    Internals::of(api).preparation(api).map(|place| !unsafe { place.parse(db) }.is_null())
}

/// Gives this failure to a statement that SQLite is about to refuse for its copy of the schema, if there is one and that can
/// be done. The caller must hold the connection's mutex.
pub unsafe fn replace_error(api: Api, db: *mut ffi::Db, code: c_int) {
    let text: &CStr = match code & 0xff {
        ffi::BUSY => c"database is locked",
        ffi::IOERR => c"disk I/O error",
        _ => c"can't read schema",
    };
    // SAFETY: the place has been proved. The message is SQLite's to free, so it is overwritten within its own length.
    unsafe {
        let parse = Internals::of(api).preparation(api).and_then(|place| place.parse(db).as_mut());
        if let Some(parse) = parse.filter(|it| it.code == ffi::ERROR)
            && let Some(room) = optional(parse.message).map(CStr::count_bytes)
        {
            let length = text.count_bytes().min(room);
            parse.message.copy_from_nonoverlapping(text.as_ptr(), length);
            parse.message.add(length).write(0);
            parse.code = code;
        }
    }
}
