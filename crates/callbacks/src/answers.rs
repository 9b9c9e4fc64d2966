//! Which statements have given the application a row.
//!
//! A healthy local file fails no query after that, so some drivers take a later error for the end of the rows.

use crate::{HostView, StatementView};

/// With more runs than this, some may be of statements that have been finalized.
const MOST_UNCHECKED: usize = 16;

/// The runs of the statements with columns that are under way.
#[derive(Default)]
pub struct Answers(Vec<Run>);

struct Run {
    statement: usize,
    /// Its count of opcodes before its first step. SQLite adds to that as a step returns.
    steps: u32,
    /// How often it has been prepared again by then, at least.
    reprepares: u32,
}

impl Answers {
    pub fn note_start<H: HostView>(&mut self, host: &H, statement: H::Statement<'_>) {
        if self.0.len() > MOST_UNCHECKED {
            self.keep_running(host);
        }
        self.begin(statement, statement.steps(), statement.reprepares());
    }

    /// One that was busy, or has met a new schema, may go on with no new start.
    pub fn note_end<'a>(&mut self, statement: impl StatementView<'a>) {
        if statement.is_running() && !statement.may_be_at_a_row() {
            self.begin(statement, statement.steps(), statement.reprepares());
        } else if !statement.is_running() && statement.is_expired() {
            self.begin(statement, statement.steps(), statement.reprepares() + 1);
        } else {
            self.0.retain(|run| run.statement != statement.id());
        }
    }

    /// Statements have gone unheard. One that is being stepped, and is not known, is taken to have just started.
    pub fn catch_up(&mut self, host: &impl HostView) {
        self.keep_running(host);
        for statement in host.running() {
            if self.run_of(statement).is_none() {
                let steps = statement.steps().wrapping_sub(statement.may_be_at_a_row().into());
                self.begin(statement, steps, statement.reprepares());
            }
        }
    }

    /// Whether the application is stepping a statement that has given a row, and has started no other inside it.
    pub fn is_past_first_row<H: HostView>(&self, host: &H) -> bool {
        let mut stepped =
            host.running().filter(|it| !it.may_be_at_a_row() && !it.looks_like_a_modules()).peekable();
        stepped.peek().is_some()
            && stepped.all(|it| self.run_of(it).is_some_and(|run| run.steps != it.steps()))
    }

    fn begin<'a>(&mut self, statement: impl StatementView<'a>, steps: u32, reprepares: u32) {
        self.0.retain(|run| run.statement != statement.id());
        if statement.returns_rows() {
            self.0.push(Run { statement: statement.id(), steps, reprepares });
        }
    }

    fn run_of<'a>(&self, statement: impl StatementView<'a>) -> Option<&Run> {
        let run = self.0.iter().find(|run| run.statement == statement.id());
        run.filter(|run| statement.returns_rows() && statement.reprepares() >= run.reprepares)
    }

    fn keep_running(&mut self, host: &impl HostView) {
        self.0.retain(|run| host.running().any(|it| it.id() == run.statement));
    }
}
