//! What SQL can read of a connection's earlier statements: `changes()`, `total_changes()` and `last_insert_rowid()`.
//!
//! They must show nothing of an attempt that has lost. SQLite can set only the last of them, so
//! the other two functions are replaced.

use std::sync::Arc;

use parking_lot::Mutex;
use rusqlite::functions::FunctionFlags;
use rusqlite::{Connection, ffi};

/// The three values.
#[derive(Clone, Copy, Default)]
pub struct Counts {
    changes: i64,
    total: i64,
    rowid: i64,
}

#[derive(Clone, Default)]
pub struct Counters(Arc<Mutex<Setting>>);

/// What they were last set to, and SQLite's own total at that time.
#[derive(Default)]
struct Setting {
    counts: Counts,
    own_total: u64,
}

impl Counters {
    pub fn install(db: &Connection) -> rusqlite::Result<Self> {
        let (counters, flags) =
            (Self::default(), FunctionFlags::SQLITE_UTF8 | FunctionFlags::SQLITE_INNOCUOUS);
        for (name, is_total) in [("changes", false), ("total_changes", true)] {
            let counters = counters.clone();
            db.create_scalar_function(name, 0, flags, move |call| {
                // SAFETY: the connection stays on this thread, and only its counts are read.
                let counts = counters.get(&*unsafe { call.get_connection() }?);
                Ok(if is_total { counts.total } else { counts.changes })
            })?;
        }
        Ok(counters)
    }

    pub fn get(&self, db: &Connection) -> Counts {
        let setting = self.0.lock();
        let since = db.total_changes().wrapping_sub(setting.own_total) as i64;
        Counts {
            changes: if since == 0 { setting.counts.changes } else { db.changes() as i64 },
            total: setting.counts.total + since,
            rowid: db.last_insert_rowid(),
        }
    }

    pub fn set(&self, db: &Connection, counts: Counts) {
        *self.0.lock() = Setting { counts, own_total: db.total_changes() };
        // SAFETY: the connection is open.
        unsafe { ffi::sqlite3_set_last_insert_rowid(db.handle(), counts.rowid) };
    }

    /// An `INSERT`, `UPDATE` or `DELETE` has run. The total does not show one that changed nothing.
    pub fn note_change(&self) {
        self.0.lock().counts.changes = 0;
    }
}

/// Whether the connection has used a page since this was last asked.
pub fn take_has_read(db: &Connection) -> bool {
    let count = |which| {
        let (mut now, mut highest) = (0, 0);
        // SAFETY: the connection is open.
        unsafe { ffi::sqlite3_db_status(db.handle(), which, &mut now, &mut highest, 1) };
        now
    };
    [ffi::SQLITE_DBSTATUS_CACHE_HIT, ffi::SQLITE_DBSTATUS_CACHE_MISS].map(count) != [0, 0]
}
