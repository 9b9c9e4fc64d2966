//! Statements that were busy, and that the application has not reset.
//!
//! SQLite leaves such a statement running, so that its next step can go on from there. Until then it keeps the snapshot of
//! every later transaction, and if it writes, no other write commits. Many drivers reset it only before its next use.
//! It has stopped before it did anything, so its next step does the same if we reset it first.

use crate::{HostView, StatementView};

/// Those of one connection that the trace callback has heard to stop, each with its count of opcodes by then.
#[derive(Default)]
pub struct Stalled(Vec<(usize, u32)>);

impl Stalled {
    /// Notes a statement whose end has been heard, if it is still running and has no row.
    pub fn note_end<'a>(&mut self, statement: impl StatementView<'a>) {
        if statement.is_running() && !statement.may_be_at_a_row() {
            self.0.retain(|(id, _)| *id != statement.id());
            self.0.push((statement.id(), statement.steps()));
        }
    }

    /// Forgets all but those that are still so as the application starts another statement, and returns these.
    pub fn beside<'a, H: HostView>(&mut self, host: &'a H, starting: usize) -> Vec<H::Statement<'a>> {
        let find = |(id, _): (usize, u32)| {
            host.running().find(|it| it.id() == id && id != starting && !it.may_be_at_a_row())
        };
        let stalled: Vec<_> = self.0.drain(..).filter_map(find).collect();
        stalled.iter().for_each(|statement| self.note_end(*statement));
        stalled
    }

    /// Whether it is one. It may be in its next step already, of which SQLite tells nothing.
    pub fn contains<'a>(&self, statement: impl StatementView<'a>) -> bool {
        self.0.contains(&(statement.id(), statement.steps()))
    }
}
