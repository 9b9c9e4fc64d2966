//! Having SQLite itself refuse the `COMMIT` of a transaction that has opened no file, and so would tell nobody of it.
//!
//! It does that for as long as it counts a broken foreign key, and any rollback of the whole transaction clears the count.

use std::ffi::CStr;

use super::Internals;
use crate::api::Api;
use crate::ffi;
use crate::query::Scratch;

const BREAKING: &CStr = c"PRAGMA foreign_keys = ON; BEGIN; \
    CREATE TABLE orphans(id INTEGER PRIMARY KEY, parent REFERENCES orphans DEFERRABLE INITIALLY DEFERRED); \
    WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 29) INSERT INTO orphans SELECT i, 0 FROM n; \
    INSERT INTO orphans VALUES (30, 1)";
const BROKEN: i64 = 29;

/// Which of a connection's words is `nDeferredCons`.
#[derive(Clone, Copy)]
pub struct Place(usize);

impl Place {
    pub fn find(scratch: &Scratch) -> Option<Self> {
        let (api, db) = (scratch.api(), scratch.raw());
        scratch.execute(BREAKING)?;
        // SAFETY: nothing outside the connection's own allocation is touched, and SQLite has zeroed all of that.
        unsafe {
            let words = api.msize(db) as usize / size_of::<i64>();
            let mut places: Vec<_> =
                (0..words).map(Self).filter(|it| it.within(db).read() == BROKEN).collect();
            scratch.execute(c"ROLLBACK; BEGIN")?;
            places.retain(|it| it.within(db).read() == 0);
            let place = places.pop().filter(|_| places.is_empty())?;
            place.within(db).write(1);
            scratch.execute(c"COMMIT").is_none().then_some(place)
        }
    }

    fn within(self, db: *mut ffi::Db) -> *mut i64 {
        db.cast::<i64>().wrapping_add(self.0)
    }
}

/// Does so for a connection's open transaction, if it can. The caller must hold the connection's mutex.
pub unsafe fn forbid_commit(api: Api, db: *mut ffi::Db) {
    // SAFETY: all connections of one SQLite have one layout, and the place has been proved.
    Internals::of(api).violations(api).inspect(|place| unsafe { place.within(db).write(1) });
}
