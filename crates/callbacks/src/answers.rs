//! Which statements have given the application a row.
//!
//! A healthy local file fails no query after that, so some drivers take a later error for the end of the rows.

use crate::{HostView, StatementView};

/// The statements with columns that are under way, each with its count of opcodes before its first step.
/// SQLite adds to that as a step returns.
#[derive(Default)]
pub struct Answers(Vec<(usize, u32)>);

impl Answers {
    pub fn note_start<'a>(&mut self, statement: impl StatementView<'a>) {
        self.forget(statement);
        if statement.returns_rows() {
            self.0.push((statement.id(), statement.steps()));
        }
    }

    /// One that was busy, or has met a new schema, may go on with no new start.
    pub fn note_end<'a>(&mut self, statement: impl StatementView<'a>) {
        let goes_on = match statement.is_running() {
            true => !statement.may_be_at_a_row(),
            false => statement.is_expired(),
        };
        if goes_on {
            self.note_start(statement);
        } else {
            self.forget(statement);
        }
    }

    /// Statements have gone unheard. One that is being stepped, and is not known, is taken to have just started.
    pub fn catch_up(&mut self, host: &impl HostView) {
        self.0.retain(|(id, _)| host.running().any(|it| it.id() == *id));
        for statement in host.running().filter(|it| it.returns_rows()) {
            if self.steps_before(statement).is_none() {
                let so_far = u32::from(statement.may_be_at_a_row());
                self.0.push((statement.id(), statement.steps().wrapping_sub(so_far)));
            }
        }
    }

    /// Whether the application is stepping a statement that has given a row, and has started no other inside it.
    pub fn is_past_first_row<H: HostView>(&self, host: &H) -> bool {
        let has_answered =
            |it: H::Statement<'_>| self.steps_before(it).is_some_and(|steps| steps != it.steps());
        let mut stepped =
            host.running().filter(|it| !it.may_be_at_a_row() && !it.looks_like_a_modules()).peekable();
        stepped.peek().is_some() && stepped.all(has_answered)
    }

    fn steps_before<'a>(&self, statement: impl StatementView<'a>) -> Option<u32> {
        self.0.iter().find(|(id, _)| *id == statement.id()).map(|(_, steps)| *steps)
    }

    fn forget<'a>(&mut self, statement: impl StatementView<'a>) {
        self.0.retain(|(id, _)| *id != statement.id());
    }
}
