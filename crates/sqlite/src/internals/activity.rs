//! How many of a connection's statements are running. The public functions tell that only by going through them all.

use crate::ffi;
use crate::query::Scratch;

/// Which of a connection's integers is `nVdbeActive`.
#[derive(Clone, Copy)]
pub struct Place(usize);

impl Place {
    /// It is the only one that follows some cursors as they are opened, and then closed.
    pub fn find(scratch: &Scratch) -> Option<Self> {
        let (api, db) = (scratch.api(), scratch.raw());
        let mut cursors: Vec<_> = (0..3).map(|_| scratch.query("VALUES (1), (2)")).collect::<Option<_>>()?;
        // SAFETY: nothing outside the connection's own allocation is read, and SQLite has zeroed all of that.
        unsafe {
            let mut places: Vec<_> = (0..api.msize(db) as usize / size_of::<i32>()).map(Self).collect();
            for (before, cursor) in cursors.iter_mut().enumerate() {
                cursor.step()?;
                places.retain(|place| place.count(db) == before + 1);
            }
            for (before, cursor) in cursors.iter_mut().enumerate().rev() {
                cursor.reset();
                places.retain(|place| place.count(db) == before);
            }
            places.pop().filter(|_| places.is_empty())
        }
    }

    /// The connection must be of the SQLite in which this was found, and the caller must hold its mutex.
    pub unsafe fn count(self, db: *mut ffi::Db) -> usize {
        // SAFETY: all connections of one SQLite have one layout.
        unsafe { db.cast::<u32>().add(self.0).read() as usize }
    }

    /// Whether one is inside `sqlite3_step`. The counts of readers and writers come first, and then that one, `nVdbeExec`.
    pub unsafe fn is_stepping(self, db: *mut ffi::Db) -> bool {
        // SAFETY: as above, and a connection has many more fields after these.
        unsafe { Self(self.0 + 3).count(db) > 0 }
    }
}
