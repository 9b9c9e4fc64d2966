//! Why an index can't be brought up to date.

use pagefold_format::{PageNo, tree};

use crate::Error;

pub enum Stop {
    /// A page could not be had, or be kept.
    Failed(Error),
    /// Others' changes are too many, are not understood, or are such that SQLite would have refused to build it.
    Unsure,
}

impl From<Error> for Stop {
    fn from(error: Error) -> Self {
        Self::Failed(error)
    }
}

impl From<tree::Error> for Stop {
    fn from(_: tree::Error) -> Self {
        Self::Unsure
    }
}

impl From<Stop> for Error {
    fn from(stop: Stop) -> Self {
        let why = "other transactions changed the table in a way that its new index could not follow";
        match stop {
            Stop::Failed(error) => error,
            Stop::Unsure => Self::Conflict { page: PageNo::FIRST, why: why.into() },
        }
    }
}
