//! Who has sent a transaction's `BEGIN`: the application, or Python's driver by itself.
//!
//! The driver finalizes its own at once. It keeps the application's in its cache of statements, if it has one, at least
//! until the next statement has started. So that is when they are told apart. A script's is finalized at once too, and is
//! for the caller to rule out.

use crate::{HostView, StatementView};

/// When a driver sends `BEGIN` by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OwnBegin {
    /// Before a change of rows that it has prepared, if no transaction is open.
    BeforeChange,
    /// After each `COMMIT` or `ROLLBACK` that has succeeded, and at no other time.
    AfterEnd,
}

#[derive(Default)]
pub struct Beginner {
    /// A `BEGIN` that may be the driver's, until the next statement starts.
    candidate: Option<(usize, OwnBegin)>,
    driver: Option<OwnBegin>,
}

impl Beginner {
    /// A statement is starting outside a transaction. It has the text of this `kind` of `BEGIN`.
    pub fn of<H: HostView>(host: &H, statement: H::Statement<'_>, kind: Option<OwnBegin>) -> Self {
        let is_ready =
            |it: H::Statement<'_>| it.changes_rows() && !it.is_running() && !it.looks_like_a_modules();
        let kind = kind.filter(|kind| *kind == OwnBegin::AfterEnd || host.prepared().any(is_ready));
        Self { candidate: kind.map(|kind| (statement.id(), kind)), driver: None }
    }

    /// A later one is starting. Returns what this one shows.
    pub fn note_start<H: HostView>(&mut self, host: &H, statement: H::Statement<'_>) -> Option<OwnBegin> {
        let (id, kind) = self.candidate.take()?;
        let fits = kind == OwnBegin::AfterEnd || statement.changes_rows();
        self.driver = (fits && !host.prepared().any(|it| it.id() == id && it.begins())).then_some(kind);
        self.driver
    }

    /// Whether the driver would send no `BEGIN` while a transaction is open, and a `COMMIT` after any change of rows.
    pub fn begins_before_changes(&self) -> bool {
        self.driver == Some(OwnBegin::BeforeChange)
    }
}
