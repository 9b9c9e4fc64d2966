//! The transaction that the application believes it is in. SQLite may have lost that, with all its savepoints.
//!
//! An application may catch an error and go on. So it must be kept in an empty transaction until it ends its own, or its
//! later writes would be saved without the earlier ones. What has gone unheard is read from SQLite's savepoints. A `RELEASE` that
//! still can't be placed fails, and ends nothing. journal/failed-stays-failed.md has the reasons.

use crate::{HostView, Savepoints, StatementView, sql};

#[derive(Default)]
pub struct Nesting {
    opening: Opening,
    goes_on: bool,
    /// Whether SQLite had a transaction open when a statement last started or ended.
    was_open: bool,
    /// Whether statements of this transaction have gone unheard, so that SQLite's savepoints are read before each.
    has_missed: bool,
    /// Whether the last statement to start is a `RELEASE` that is known not to commit.
    is_releasing_inner: bool,
    /// How many savepoints SQLite had in the empty transaction, as a statement was last heard to end.
    in_stand_in: usize,
}

enum Opening {
    None,
    /// It was seen to be over. Another may open unheard, and only the file that finds the trace callback gone knows of that.
    Closed,
    /// Whether a transaction is open will be seen as the next statement starts. A file may be attached inside one. This has
    /// the name of a `SAVEPOINT` that may have opened it.
    Unknown(Option<Name>),
    Begin,
    /// By `SAVEPOINT`, or in a way that can't be told if there is no `outermost`.
    Other {
        outermost: Option<Name>,
        inner: Vec<Name>,
        /// Whether some of those may have been released unheard.
        may_be_stale: bool,
    },
}

impl Default for Opening {
    fn default() -> Self {
        Self::Unknown(None)
    }
}

impl Opening {
    fn by(outermost: Option<Name>) -> Self {
        Self::Other { outermost, inner: Vec::new(), may_be_stale: false }
    }

    /// As SQLite has it, in a transaction that is the application's own.
    fn read(host: &impl HostView) -> Option<Self> {
        let Savepoints { names, has_begun_transaction } = host.savepoints()?;
        let mut names = names.iter().map(Name::new);
        Some(match has_begun_transaction {
            true => Self::Other { outermost: names.next(), inner: names.collect(), may_be_stale: false },
            false => Self::Begin,
        })
    }
}

impl Nesting {
    /// Whether the application has yet to end a transaction that has failed.
    pub fn goes_on(&self) -> bool {
        self.goes_on
    }

    /// Whether the statement that is starting in that is a `RELEASE` which may succeed, since it commits nothing.
    pub fn is_releasing_inner(&self) -> bool {
        self.goes_on && self.is_releasing_inner
    }

    fn forget(&mut self) {
        *self = Self::default();
    }

    /// Statements have gone unheard. `is_same` if none of them can have ended the open transaction.
    pub fn note_unheard_spell(&mut self, host: &impl HostView, has_failed: bool, is_same: bool) {
        if host.autocommit() {
            return self.forget();
        }
        if !(has_failed || is_same && self.has_opened()) {
            (self.opening, self.goes_on) = (Opening::by(None), false);
        }
        if let Opening::Other { inner, may_be_stale, .. } = &mut self.opening {
            *may_be_stale |= !inner.is_empty();
        }
        (self.was_open, self.has_missed) = (true, true);
        self.catch_up(host);
    }

    fn catch_up(&mut self, host: &impl HostView) {
        let is_due = self.has_missed && self.has_opened() && !host.autocommit();
        if let Some(opening) = is_due.then(|| Opening::read(host)).flatten() {
            self.opening = opening;
        }
    }

    /// The same in the empty transaction, which has only the savepoints that were made in it.
    pub fn note_spell_in_stand_in(&mut self, host: &impl HostView) {
        self.was_open = true;
        if let Opening::Other { inner, may_be_stale, .. } = &mut self.opening {
            *may_be_stale |= !inner.is_empty();
            let names = host.savepoints().unwrap_or_default().names;
            inner.extend(names.iter().skip(self.in_stand_in).map(Name::new));
            self.in_stand_in = names.len();
        }
    }

    /// Takes note of which those are so far. There is no `stand_in` if it has none.
    pub fn count_savepoints(&mut self, stand_in: Option<&impl HostView>) {
        let stand_in = stand_in.filter(|_| matches!(self.opening, Opening::Other { .. }));
        self.in_stand_in = stand_in.and_then(HostView::savepoints).map_or(0, |it| it.names.len());
    }

    /// Whether the application has begun a transaction, and has yet to try to end it.
    pub fn has_opened(&self) -> bool {
        matches!(self.opening, Opening::Begin | Opening::Other { .. })
    }

    /// A statement is about to start in a transaction that has not failed. No empty one `has_written`, in any file.
    pub fn look_for_unheard_opening(&mut self, has_written: impl FnOnce() -> bool) {
        if matches!(self.opening, Opening::Closed) && has_written() {
            self.forget();
        }
    }

    /// One of the application's statements is starting. It believes that it has ended its transaction even if that fails.
    pub fn note_start<H: HostView>(&mut self, host: &H, statement: H::Statement<'_>, has_failed: bool) {
        let is_open = !host.autocommit();
        // A blob may have ended the empty transaction unheard, and a driver that sees so sends no `ROLLBACK`.
        self.goes_on &= is_open && !statement.begins();
        (self.was_open, self.is_releasing_inner) = (is_open, false);
        if let Opening::Unknown(outermost) = &mut self.opening {
            self.has_missed = outermost.is_none();
            self.opening = if is_open && !has_failed { Opening::by(outermost.take()) } else { Opening::None };
        }
        self.has_missed &= is_open;
        if !has_failed {
            self.catch_up(host);
        }
        if !is_open && statement.begins() {
            self.opening = Opening::Begin;
        } else if !is_open && statement.has_verb(&["savepoint"]) {
            *self = Self { opening: Opening::Unknown(Some(Name::of(statement))), ..Self::default() };
        } else if (statement.commits() || statement.rolls_back()) && !self.outlasts(statement, has_failed) {
            (self.opening, self.goes_on) = (Opening::None, false);
        }
    }

    /// Drops the savepoints that a `COMMIT`, `RELEASE` or `ROLLBACK` does. Says whether the transaction stays open.
    fn outlasts<'a>(&mut self, statement: impl StatementView<'a>, has_failed: bool) -> bool {
        let releases = statement.has_verb(&["release"]);
        if !releases && !statement.rolls_back_to_savepoint() {
            return false;
        }
        let Opening::Other { outermost, inner, may_be_stale } = &mut self.opening else {
            self.is_releasing_inner = releases;
            return true;
        };
        let name = Name::of(statement);
        if let Some(at) = inner.iter().rposition(|it| *it == name) {
            inner.truncate(at + usize::from(!releases));
            let may_commit = *may_be_stale && outermost.as_ref().is_none_or(|it| *it == name);
            self.is_releasing_inner = releases && !may_commit;
            return true;
        }
        // If a sound transaction outlasts it all the same, its end shows that.
        let is_outermost = outermost.as_ref().map_or(!has_failed, |it| *it == name);
        if is_outermost || outermost.is_none() {
            inner.clear();
        }
        !(releases && is_outermost)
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
            (self.opening, self.has_missed) = (Opening::by(None), true);
        }
        if !self.has_opened() {
            return;
        }
        if !statement.has_verb(&["savepoint"]) {
            self.goes_on |= has_failed && is_open && statement.rolls_back_to_savepoint();
            return;
        }
        self.goes_on |= has_failed || !is_open;
        if let Opening::Other { inner, .. } = &mut self.opening
            && is_open
            && !was_refused()
        {
            inner.push(Name::of(statement));
        }
    }
}

/// A savepoint's name, in any case and with any quotes.
#[derive(PartialEq, Eq)]
struct Name(Vec<u8>);

impl Name {
    fn new<'a>(bytes: impl IntoIterator<Item = &'a u8>) -> Self {
        let counts = |byte: &&u8| !b"\"'`[]".contains(byte) && !byte.is_ascii_whitespace();
        Self(bytes.into_iter().filter(counts).map(u8::to_ascii_lowercase).collect())
    }

    fn of<'a>(statement: impl StatementView<'a>) -> Self {
        Self::new(sql::pieces(statement.sql().and_then(sql::savepoint).unwrap_or_default()).flatten())
    }
}
