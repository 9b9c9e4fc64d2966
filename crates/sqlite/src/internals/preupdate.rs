//! Whether a connection has a pre-update hook, as every session does. Such a hook is shown the whole of each changed row.
//!
//! An extension is given no function for that hook. But a connection keeps it between its update hook and its WAL hook,
//! and those can be set, and then searched for.

use super::hooks::{Places, word};
use crate::ffi;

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
    pub fn among(hooks: Option<Places>) -> Self {
        match hooks.and_then(|it| Some((it.update, it.wal?))) {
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
