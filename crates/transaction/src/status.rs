//! Whether a transaction can still commit, and how. Nothing else in this crate or in the client remembers a failure.

use crate::Error;

/// How a transaction can commit. It only ever goes down this list, until it is rolled back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Mode {
    /// As its list of changes.
    Rows,
    /// As its pages. Its later statements are ordinary ones.
    Pages,
    /// Not at all, for this reason. But its pages are a true version, so it can go on until it tries.
    Uncommittable(&'static str),
    /// Not at all, and its next read fails too.
    Unreadable(&'static str),
    /// The same, and SQLite's cache may hold rows that never were, with which no statement must start.
    Inconsistent(&'static str),
}

/// How a transaction stands.
#[derive(Debug)]
pub struct Status {
    mode: Mode,
    /// What its commit will fail with. A mode that can't commit gives one when SQLite first has to be refused.
    failure: Option<Error>,
}

impl Status {
    pub(crate) fn new(mode: Mode) -> Self {
        Self { mode, failure: None }
    }

    pub(crate) fn mode(&self) -> Mode {
        self.mode
    }

    /// Whether its writes can no longer go as a list of changes.
    pub fn is_paged(&self) -> bool {
        self.mode != Mode::Rows
    }

    /// Whether the error for its commit is settled.
    pub fn has_failed(&self) -> bool {
        self.failure.is_some()
    }

    /// Fails with that error.
    pub fn check(&self) -> Result<(), Error> {
        self.failure.clone().map_or(Ok(()), Err)
    }

    pub(crate) fn degrade(&mut self, mode: Mode) {
        self.mode = self.mode.max(mode);
    }

    pub(crate) fn fail(&mut self, error: Error) {
        self.failure = Some(error);
    }

    /// The error for a mode that can't commit, unless the transaction has failed already.
    pub(crate) fn refuse(&mut self, reason: &str) -> Error {
        self.failure.get_or_insert_with(|| Error::Busy(reason.into())).clone()
    }

    /// The writes have been dropped. A conflict stands for as long as the snapshot does.
    pub(crate) fn roll_back(&mut self) {
        self.mode = Mode::Pages;
        self.failure.take_if(|failure| !matches!(failure, Error::Conflict { .. }));
    }
}
