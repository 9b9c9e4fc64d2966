//! What SQLite is told when something goes wrong.

use std::ffi::c_int;

use pagefold_transaction::Error;

use crate::codes;

/// A result code for SQLite, and the words for `PRAGMA pagefold_error` and `sqlite3_log`.
#[derive(Clone, Debug)]
pub struct Failure {
    /// What SQLite is told.
    pub code: c_int,
    /// What the user is told.
    pub message: String,
}

/// What SQLite was doing. It reacts to the same code differently in each place.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum During {
    /// Opening the file.
    Open,
    /// Taking a lock.
    Lock,
    /// Reading a page.
    Read,
    /// Reading for a statement that writes to another file, inside a transaction.
    Copy,
    /// Locking or reading for a statement whose errors SQLite may hide from the application.
    Nested,
    /// Writing a page.
    Write,
    /// Committing.
    Commit,
}

impl Failure {
    /// Any code, with any words.
    pub fn new(code: c_int, message: impl Into<String>) -> Self {
        Self { code, message: message.into() }
    }

    /// A code that SQLite acts on by itself, and that nobody else needs to hear of.
    pub fn quiet(code: c_int) -> Self {
        Self::new(code, "")
    }

    /// The code that has the right effect on SQLite in that place.
    pub fn of(error: &Error, during: During) -> Self {
        let code = match (during, error) {
            (During::Nested, Error::Damaged(_)) => codes::CORRUPT,
            // Never busy, which applications retry. Nor SQLITE_CORRUPT, on which a statement is not undone.
            (_, Error::Damaged(_)) => codes::IOERR_DATA,
            (During::Write, _) => codes::IOERR_WRITE,
            // Never busy either. SQLite undoes a write that it is in the middle of, with the whole transaction.
            (_, Error::Ended) => codes::INTERRUPT,
            // A connection in its post-commit state, which has no write to undo, or a copy of a padded file. After a plain
            // SQLITE_BUSY a backup would go on with the next page, and leave this one out.
            (During::Read, Error::Busy(_)) => codes::BUSY_SNAPSHOT,
            // None of these rolls the transaction back, which would go unseen. It is poisoned instead.
            (During::Nested, Error::Denied(_)) => codes::AUTH,
            (During::Nested, Error::NotFound(_)) => codes::CANTOPEN,
            (During::Nested, Error::ReadOnly) => codes::READONLY,
            (During::Nested, Error::Invalid(_)) => codes::ERROR,
            (During::Nested, _) => codes::BUSY_SNAPSHOT,
            // Only an I/O error makes SQLite undo a statement that it is in the middle of. After any
            // other code the application could go on and commit half of it.
            (During::Read | During::Copy, _) => codes::IOERR_READ,
            (_, Error::Denied(_)) => codes::AUTH,
            (During::Open, _) | (_, Error::NotFound(_)) => codes::CANTOPEN,
            (_, Error::ReadOnly) => codes::READONLY,
            (_, Error::Conflict { .. } | Error::Busy(_)) => codes::BUSY,
            // The client has already waited out its deadline. On SQLITE_BUSY the busy handler would
            // make it do so dozens of times more.
            (During::Lock, _) => codes::IOERR_LOCK,
            (During::Commit, Error::Unavailable(_)) => codes::BUSY,
            (During::Commit, Error::Unknown(_)) => codes::IOERR_FSYNC,
            (During::Commit, Error::Invalid(_)) => codes::IOERR_WRITE,
        };
        Self::new(code, error.to_string())
    }
}
