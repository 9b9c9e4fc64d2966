//! Which trace callback a connection has, so that ours can be put in front of the application's.
//!
//! SQLite has a setter for that callback, and no getter. Its place differs between builds, so it is set in a scratch
//! connection, and then searched for.

use std::ffi::{c_int, c_uint, c_void};
use std::time::{SystemTime, UNIX_EPOCH};

use super::structs::Vdbe;
use crate::ffi;
use crate::query::Scratch;

/// How many words after a statement's count of instructions its start time may be.
const NEAR: usize = 8;
/// SQLite's times are milliseconds since the start of the Julian period.
const UNIX_EPOCH_IN_SQLITE: i64 = 210_866_760_000_000;
const DAY: u64 = 86_400_000;

/// Where a connection has `trace` and `mTrace`, and a statement has `startTime`.
#[derive(Clone, Copy)]
pub struct Place {
    callback_word: usize,
    events_byte: usize,
    start_word: usize,
}

/// A connection's callback. The context that it is given stays where it is.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Hook {
    /// Its address, or 0.
    pub callback: usize,
    /// The events that it is called for.
    pub events: u8,
}

impl Place {
    pub fn find(scratch: &Scratch) -> Option<Self> {
        extern "C" fn ignore(_: c_uint, _: *mut c_void, _: *mut c_void, _: *mut c_void) -> c_int {
            ffi::OK
        }
        let (api, db, ignore) = (scratch.api(), scratch.raw(), ignore as ffi::TraceCallback);
        let masks = [ffi::TRACE_STMT | ffi::TRACE_ROW, ffi::TRACE_STMT | ffi::TRACE_PROFILE];
        // SAFETY: nothing outside the connection's own allocation is read, and SQLite has zeroed all of that.
        let [first, second] = masks.map(|events| unsafe {
            api.trace_v2(db, events, ignore, std::ptr::null_mut());
            std::slice::from_raw_parts(db.cast::<u8>(), api.msize(db) as usize).to_vec()
        });
        let address = (ignore as usize).to_ne_bytes();
        Some(Self {
            callback_word: second.chunks(address.len()).position(|word| word == address)?,
            events_byte: first.iter().zip(&second).position(|(a, b)| [*a, *b].map(c_uint::from) == masks)?,
            start_word: find_start_time(scratch)?,
        })
    }

    /// The connection must be of the SQLite in which this was found, and the caller must hold its mutex.
    pub unsafe fn get(self, db: *mut ffi::Db) -> Hook {
        // SAFETY: all connections of one SQLite have one layout.
        unsafe {
            let callback = db.cast::<usize>().add(self.callback_word).read();
            Hook { callback, events: db.cast::<u8>().add(self.events_byte).read() }
        }
    }

    /// The same holds here, and the callback must be one that takes those events.
    pub unsafe fn set(self, db: *mut ffi::Db, hook: Hook) {
        // SAFETY: all connections of one SQLite have one layout.
        unsafe {
            db.cast::<usize>().add(self.callback_word).write(hook.callback);
            db.cast::<u8>().add(self.events_byte).write(hook.events);
        }
    }

    /// Whether SQLite has yet to finish telling of a statement's end.
    pub unsafe fn is_timed(self, statement: *mut ffi::Stmt) -> bool {
        // SAFETY: all statements of one SQLite have one layout, and the caller holds the connection's mutex.
        unsafe { statement.cast::<i64>().add(self.start_word).read() != 0 }
    }

    /// Has SQLite tell of the end of a running statement. It does that only if it has noted when that started.
    pub unsafe fn ask_for_end(self, statement: *mut ffi::Stmt) {
        // SAFETY: all statements of one SQLite have one layout, and the caller holds the connection's mutex.
        unsafe {
            let start = statement.cast::<i64>().add(self.start_word);
            if start.read() == 0 {
                start.write(now());
            }
        }
    }
}

/// The connection must have a callback that is told of each statement's end.
fn find_start_time(scratch: &Scratch) -> Option<usize> {
    let mut query = scratch.query("SELECT 1")?;
    let (raw, first) = (query.raw().cast::<i64>(), size_of::<Vdbe>() / size_of::<i64>());
    // SAFETY: a statement has more fields than that after those which are declared, and SQLite has zeroed them.
    let read = |word: usize| unsafe { raw.add(word).read() };
    query.step()?;
    let word = (first..first + NEAR).find(|word| read(*word).abs_diff(now()) < DAY)?;
    query.reset();
    (read(word) == 0).then_some(word)
}

fn now() -> i64 {
    UNIX_EPOCH_IN_SQLITE + SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as i64
}
