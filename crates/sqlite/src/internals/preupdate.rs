//! Whether a connection has a pre-update hook, as every session does. Such a hook is shown the whole of each changed row.
//!
//! An extension is given no function for that hook. But a connection keeps it between its update hook and its WAL hook,
//! and those can be set, and then searched for.

use std::ffi::c_void;
use std::ptr::null_mut;

use crate::ffi;
use crate::query::Scratch;

/// The words from `xUpdateCallback` to `xPreUpdateCallback`: three for autovacuum, `pParse`, and `pPreUpdateArg`.
const TO_HOOK: usize = 6;
/// And to `xWalCallback`, in a build that has the three words of the pre-update hook, and in one that has not.
const TO_WAL_HOOK: usize = 8;
const TO_WAL_HOOK_WITHOUT: usize = 5;

/// Where a connection has its pre-update hook.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Place {
    Word(usize),
    /// This build has no such hook.
    Nowhere,
    /// So every connection may have one.
    Unknown,
}

impl Place {
    pub fn find(scratch: &Scratch) -> Self {
        static MARKS: [u8; 2] = [0; 2];
        let (api, db) = (scratch.api(), scratch.raw());
        let [update, wal] = [0, 1].map(|at| (&raw const MARKS[at]).cast::<c_void>());
        // SAFETY: the hooks are removed before anything could call them. Nothing outside the connection's own allocation
        // is read, and SQLite has zeroed all of that.
        let [update, wal] = unsafe {
            api.update_hook(db, update, null_mut());
            api.wal_hook(db, wal, null_mut());
            let words = api.msize(db) as usize / size_of::<usize>();
            let places = [update, wal].map(|mark| (0..words).find(|at| word(db, *at) == mark.addr()));
            api.update_hook(db, null_mut(), null_mut());
            api.wal_hook(db, null_mut(), null_mut());
            places
        };
        match update.zip(wal) {
            Some((update, wal)) if wal == update + TO_WAL_HOOK => Self::Word(update + TO_HOOK),
            Some((update, wal)) if wal == update + TO_WAL_HOOK_WITHOUT => Self::Nowhere,
            _ => Self::Unknown,
        }
    }

    /// The connection must be of the SQLite in which this was found, and the caller must hold its mutex.
    pub unsafe fn may_have_hook(self, db: *mut ffi::Db) -> bool {
        match self {
            // SAFETY: all connections of one SQLite have one layout.
            Self::Word(at) => unsafe { word(db, at) != 0 },
            Self::Nowhere => false,
            Self::Unknown => true,
        }
    }
}

unsafe fn word(db: *mut ffi::Db, at: usize) -> usize {
    // SAFETY: the caller names a word of the connection.
    unsafe { db.cast::<usize>().add(at).read() }
}
