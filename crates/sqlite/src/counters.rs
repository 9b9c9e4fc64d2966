//! What a connection remembers of its last statement, so that one which runs twice can count once.
//!
//! SQLite has a setter for `last_insert_rowid`, but none for `changes` and `total_changes`. Those two lie side
//! by side in its connection. We find them in a scratch connection of the same SQLite, and prove the place by
//! writing there and reading back through the public functions. journal/failed-operations.md has the
//! alternatives.

use std::cell::Cell;
use std::ptr::null_mut;

use crate::api::Api;
use crate::ffi;

/// `changes` and `total_changes`.
type Pair = [i64; 2];

/// Leaves a pair that no other field has.
const PROBE: &std::ffi::CStr = c"CREATE TABLE t(x); \
    WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 46) INSERT INTO t SELECT i FROM n; \
    DELETE FROM t WHERE x <= 37";
const PROBED: Pair = [37, 83];

thread_local! {
    /// The last SQLite that was probed, and where it has the pair, in units of eight bytes.
    static PLACE: Cell<Option<(Api, Option<usize>)>> = const { Cell::new(None) };
}

/// A connection's counters at some moment.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Counters {
    last_insert_rowid: i64,
    changes: Pair,
}

impl Counters {
    /// The connection must be open.
    pub unsafe fn of(api: Api, db: *mut ffi::Db) -> Self {
        // SAFETY: the caller's promise.
        unsafe { Self { last_insert_rowid: api.last_insert_rowid(db), changes: changes(api, db) } }
    }

    /// Whether [`Counters::restore`] can do all of its work in this SQLite.
    pub fn are_restorable(api: Api) -> bool {
        place(api).is_some()
    }

    /// Puts them back. The caller must hold the connection's mutex.
    pub unsafe fn restore(self, api: Api, db: *mut ffi::Db) {
        // SAFETY: all connections of one SQLite have one layout, and the place has been proved.
        unsafe {
            api.set_last_insert_rowid(db, self.last_insert_rowid);
            if let Some(place) = place(api) {
                pair_at(db, place).write(self.changes);
            }
        }
    }
}

unsafe fn changes(api: Api, db: *mut ffi::Db) -> Pair {
    // SAFETY: the connection is open.
    unsafe { [api.changes64(db), api.total_changes64(db)] }
}

fn pair_at(db: *mut ffi::Db, place: usize) -> *mut Pair {
    db.cast::<i64>().wrapping_add(place).cast()
}

fn place(api: Api) -> Option<usize> {
    let place = match PLACE.get() {
        Some((known, place)) if known == api => place,
        _ => probe(api),
    };
    PLACE.set(Some((api, place)));
    place
}

fn probe(api: Api) -> Option<usize> {
    let mut db = null_mut();
    // SAFETY: the connection is ours alone, and nothing outside its own allocation is touched.
    unsafe {
        let is_ready = api.open(c":memory:".as_ptr(), &mut db) == ffi::OK
            && api.exec(db, PROBE.as_ptr(), null_mut(), null_mut(), null_mut()) == ffi::OK;
        let words = if is_ready { api.msize(db) as usize / size_of::<i64>() } else { 0 };
        let found = (0..words.saturating_sub(1)).find(|place| pair_at(db, *place).read() == PROBED);
        let proved = found.filter(|place| {
            let other = PROBED.map(|count| count << 33);
            pair_at(db, *place).write(other);
            let is_read_back = changes(api, db) == other;
            pair_at(db, *place).write(PROBED);
            is_read_back
        });
        api.close(db);
        proved
    }
}
