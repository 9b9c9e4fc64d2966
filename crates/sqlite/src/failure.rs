//! What SQLite is told when something goes wrong.

use std::ffi::c_int;

use pagefold_client::Error;

use crate::ffi;

/// A result code for SQLite, and the words for `PRAGMA pagefold_error` and `sqlite3_log`.
#[derive(Clone, Debug)]
pub struct Failure {
    pub code: c_int,
    pub message: String,
}

/// What SQLite was doing. It reacts to the same code differently in each place.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum During {
    Open,
    Lock,
    Read,
    /// Reading for a statement that writes to another file, inside a transaction.
    Copy,
    /// Locking or reading for a statement whose errors SQLite may hide from the application.
    Nested,
    Write,
    Commit,
}

impl Failure {
    pub fn new(code: c_int, message: impl Into<String>) -> Self {
        Self { code, message: message.into() }
    }

    /// A code that SQLite acts on by itself, and that nobody else needs to hear of.
    pub fn quiet(code: c_int) -> Self {
        Self::new(code, "")
    }

    pub fn of(error: &Error, during: During) -> Self {
        let code = match (during, error) {
            (During::Open, Error::Damaged(_)) => ffi::CANTOPEN,
            (During::Nested, Error::Damaged(_)) => ffi::CORRUPT,
            // Never busy, which applications retry. Nor SQLITE_CORRUPT, on which a statement is not undone.
            (_, Error::Damaged(_)) => ffi::IOERR_DATA,
            // A connection in its post-commit state, which has no write to undo, or a copy of a padded file. After a plain
            // SQLITE_BUSY a backup would go on with the next page, and leave this one out.
            (During::Read, Error::Busy(_)) => ffi::BUSY_SNAPSHOT,
            // None of these rolls the transaction back, which would go unseen. It is poisoned instead.
            (During::Nested, Error::Denied(_)) => ffi::AUTH,
            (During::Nested, Error::NotFound(_)) => ffi::CANTOPEN,
            (During::Nested, Error::ReadOnly) => ffi::READONLY,
            (During::Nested, Error::Invalid(_)) => ffi::ERROR,
            (During::Nested, _) => ffi::BUSY_SNAPSHOT,
            // Only an I/O error makes SQLite undo a statement that it is in the middle of. After any
            // other code the application could go on and commit half of it.
            (During::Read | During::Copy, _) => ffi::IOERR_READ,
            (During::Write, _) => ffi::IOERR_WRITE,
            (_, Error::Denied(_)) => ffi::AUTH,
            (During::Open, _) | (_, Error::NotFound(_)) => ffi::CANTOPEN,
            (_, Error::ReadOnly) => ffi::READONLY,
            (_, Error::Conflict { .. } | Error::Busy(_)) => ffi::BUSY,
            // The client has already waited out its deadline. On SQLITE_BUSY the busy handler would
            // make it do so dozens of times more.
            (During::Lock, _) => ffi::IOERR_LOCK,
            (During::Commit, Error::Unavailable(_)) => ffi::BUSY,
            (During::Commit, Error::Unknown(_)) => ffi::IOERR_FSYNC,
            (During::Commit, Error::Invalid(_)) => ffi::IOERR_WRITE,
        };
        Self::new(code, error.to_string())
    }
}
