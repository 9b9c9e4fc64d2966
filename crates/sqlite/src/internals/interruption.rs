//! Taking back an interruption of our own. Beside an open cursor SQLite would keep it, and stop even `ROLLBACK`.

use std::sync::atomic::{AtomicI32, Ordering};

use crate::ffi;
use crate::query::Scratch;

/// Which of a connection's integers is `isInterrupted`.
#[derive(Clone, Copy)]
pub struct Place(usize);

impl Place {
    pub fn find(scratch: &Scratch) -> Option<Self> {
        let (api, db, mut cursor) = (scratch.api(), scratch.raw(), scratch.query("VALUES (1), (2)")?);
        cursor.step()?;
        // SAFETY: nothing outside the connection's own allocation is touched, and SQLite has zeroed all of that.
        unsafe {
            let integers =
                || std::slice::from_raw_parts(db.cast::<i32>(), api.msize(db) as usize / 4).to_vec();
            let before = integers();
            api.interruptx(db);
            let place = Self(before.into_iter().zip(integers()).position(|change| change == (0, 1))?);
            place.take_back(db);
            scratch.execute(c"SELECT 1").map(|()| place)
        }
    }

    /// The connection must be open, and of the SQLite in which this was found.
    pub unsafe fn take_back(self, db: *mut ffi::Db) {
        // SAFETY: all connections of one SQLite have one layout. Any thread may set this field.
        unsafe { AtomicI32::from_ptr(db.cast::<i32>().add(self.0)).store(0, Ordering::Relaxed) }
    }
}
