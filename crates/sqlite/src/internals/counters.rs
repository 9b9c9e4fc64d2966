//! A connection's `changes` and `total_changes`, for which SQLite has no setter.
//!
//! Their place differs between builds, so it is searched for, and then proved through the public getters.

use std::ffi::CStr;

use super::Internals;
use crate::api::Api;
use crate::ffi;
use crate::query::Scratch;

/// `changes` and `total_changes`.
type Pair = [i64; 2];

/// Leaves a pair that no other field has.
const COUNTING: &CStr = c"CREATE TABLE t(x); \
    WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 46) INSERT INTO t SELECT i FROM n; \
    DELETE FROM t WHERE x <= 37";
const COUNTED: Pair = [37, 83];

/// The word of a connection at which the pair starts.
#[derive(Clone, Copy)]
pub struct Place(usize);

/// A connection's counters at some moment.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Counters {
    last_insert_rowid: i64,
    changes: Pair,
}

impl Place {
    /// The connection must not have changed a row yet.
    pub fn find(scratch: &Scratch) -> Option<Self> {
        let (api, db) = (scratch.api(), scratch.raw());
        scratch.execute(COUNTING)?;
        // SAFETY: nothing outside the connection's own allocation is touched, and SQLite has zeroed all of that.
        unsafe {
            let words = api.msize(db) as usize / size_of::<i64>();
            let place = (0..words.saturating_sub(1)).map(Self).find(|it| it.within(db).read() == COUNTED)?;
            let other = COUNTED.map(|count| count << 33);
            place.within(db).write(other);
            let is_read_back = changes(api, db) == other;
            place.within(db).write(COUNTED);
            is_read_back.then_some(place)
        }
    }

    fn within(self, db: *mut ffi::Db) -> *mut Pair {
        db.cast::<i64>().wrapping_add(self.0).cast()
    }
}

impl Counters {
    /// The connection must be open.
    pub unsafe fn of(api: Api, db: *mut ffi::Db) -> Self {
        // SAFETY: the caller's promise.
        unsafe { Self { last_insert_rowid: api.last_insert_rowid(db), changes: changes(api, db) } }
    }

    pub fn last_insert_rowid(self) -> i64 {
        self.last_insert_rowid
    }

    /// Whether no row has been changed since the others were taken or put back. A rollback sets only `changes`.
    pub fn is_no_later_than(self, other: Self) -> bool {
        (self.last_insert_rowid, self.changes[1]) == (other.last_insert_rowid, other.changes[1])
    }

    /// Puts them back. The caller must hold the connection's mutex.
    pub unsafe fn restore(self, api: Api, db: *mut ffi::Db) {
        // SAFETY: all connections of one SQLite have one layout, and the place has been proved.
        unsafe {
            api.set_last_insert_rowid(db, self.last_insert_rowid);
            if let Some(place) = Internals::of(api).counters {
                place.within(db).write(self.changes);
            }
        }
    }
}

unsafe fn changes(api: Api, db: *mut ffi::Db) -> Pair {
    // SAFETY: the connection is open.
    unsafe { [api.changes64(db), api.total_changes64(db)] }
}
