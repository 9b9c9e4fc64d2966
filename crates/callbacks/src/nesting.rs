//! The transaction that the application believes it is in. SQLite may have lost that, with all its savepoints.
//!
//! An application may catch an error and go on. So it must be kept in an empty transaction until it ends its own, or its
//! later writes would be saved without the earlier ones. Where that end can't be told for sure, it is taken to have come:
//! the statement then fails, and the connection is free. journal/failed-stays-failed.md has the reasons.

use crate::{StatementView, sql};

#[derive(Default)]
pub struct Nesting {
    opening: Opening,
    goes_on: bool,
    /// Whether SQLite had a transaction open when a statement last started or ended.
    was_open: bool,
}

#[derive(Default)]
enum Opening {
    None,
    /// It was seen to be over. Another may open unheard, and only the file that finds the trace callback gone knows of that.
    Closed,
    /// Whether a transaction is open will be seen as the next statement starts. A file may be attached inside one.
    #[default]
    Unknown,
    Begin,
    /// Perhaps by `SAVEPOINT`. The `RELEASE` of any but these, which were made inside it, may be its commit.
    Other(Vec<Vec<u8>>),
}

impl Nesting {
    /// Whether the application has yet to end a transaction that has failed.
    pub fn goes_on(&self) -> bool {
        self.goes_on
    }

    fn forget(&mut self) {
        *self = Self::default();
    }

    /// Statements have gone unheard. `is_same` if none of them can have ended the open transaction.
    pub fn note_unheard_spell(&mut self, is_open: bool, has_failed: bool, is_same: bool) {
        if !is_open {
            self.forget();
        } else if !(has_failed || is_same && self.has_opened()) {
            (self.opening, self.goes_on) = (Opening::Other(Vec::new()), false);
        }
        self.was_open = is_open;
    }

    fn has_opened(&self) -> bool {
        matches!(self.opening, Opening::Begin | Opening::Other(_))
    }

    /// A statement is about to start in a transaction that has not failed. No empty one `has_written`, in any file.
    pub fn look_for_unheard_opening(&mut self, has_written: impl FnOnce() -> bool) {
        if matches!(self.opening, Opening::Closed) && has_written() {
            self.forget();
        }
    }

    /// One of the application's statements is starting. It believes that it has ended its transaction even if that fails.
    pub fn note_start<'a>(&mut self, statement: impl StatementView<'a>, is_open: bool, has_failed: bool) {
        // A blob may have ended the empty transaction unheard, and a driver that sees so sends no `ROLLBACK`.
        self.goes_on &= is_open && !statement.begins();
        self.was_open = is_open;
        if matches!(self.opening, Opening::Unknown) {
            self.opening = if is_open && !has_failed { Opening::Other(Vec::new()) } else { Opening::None };
        }
        if !is_open && statement.begins() {
            self.opening = Opening::Begin;
        } else if !is_open && statement.has_verb(&["savepoint"]) {
            self.forget();
        } else if (statement.commits() || statement.rolls_back()) && !self.outlasts(statement) {
            (self.opening, self.goes_on) = (Opening::None, false);
        }
    }

    /// Drops the savepoints that a `COMMIT`, `RELEASE` or `ROLLBACK` does. Says whether the transaction stays open.
    fn outlasts<'a>(&mut self, statement: impl StatementView<'a>) -> bool {
        let releases = statement.has_verb(&["release"]);
        if !releases && !statement.rolls_back_to_savepoint() {
            return false;
        }
        let Opening::Other(inner) = &mut self.opening else { return true };
        let name = name(statement);
        let found = inner.iter().rposition(|it| *it == name);
        inner.truncate(found.map_or(0, |at| at + usize::from(!releases)));
        found.is_some() || !releases
    }

    /// One has ended, and `has_failed` if a failure of ours was among its causes. Comes before [`Self::note_end`].
    pub fn look_for_loss<'a>(&mut self, statement: impl StatementView<'a>, is_open: bool, has_failed: bool) {
        let was_open = std::mem::replace(&mut self.was_open, is_open);
        self.goes_on |= was_open && !is_open && has_failed && self.has_opened() && !statement.begins();
    }

    /// One has ended. `was_refused` if it may have failed and left the transaction open.
    pub fn note_end<'a>(
        &mut self,
        statement: impl StatementView<'a>,
        is_open: bool,
        has_failed: bool,
        was_refused: impl Fn() -> bool,
    ) {
        if matches!(self.opening, Opening::None) && !is_open {
            self.opening = Opening::Closed;
        }
        let is_released = || statement.has_verb(&["release"]) && !(has_failed && was_refused());
        if matches!(self.opening, Opening::None) && is_released() {
            // It was not the outermost after all. Its savepoint was made unheard.
            self.opening = Opening::Other(Vec::new());
        }
        if !self.has_opened() {
            return;
        }
        if !statement.has_verb(&["savepoint"]) {
            self.goes_on |= has_failed && is_open && statement.rolls_back_to_savepoint();
            return;
        }
        self.goes_on |= has_failed || !is_open;
        if let Opening::Other(inner) = &mut self.opening
            && is_open
            && !was_refused()
        {
            inner.push(name(statement));
        }
    }
}

/// The savepoint that a statement names, in any case and with any quotes.
fn name<'a>(statement: impl StatementView<'a>) -> Vec<u8> {
    let written = statement.sql().and_then(sql::savepoint).unwrap_or_default();
    sql::pieces(written)
        .flatten()
        .filter(|byte| !b"\"'`[]".contains(byte))
        .map(u8::to_ascii_lowercase)
        .collect()
}
