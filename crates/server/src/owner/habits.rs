//! What a database's clients have found out about its statements, kept so that a new process need not learn it by losing.

use std::collections::HashSet;

use pagefold_protocol::transaction::Habit;

/// Clients choose them. Those that still matter are soon taught again.
const MOST_HABITS: usize = 1024;

#[derive(Default)]
pub struct Habits(HashSet<(u64, Habit)>);

impl Habits {
    pub fn teach(&mut self, statement: u64, habit: Habit, holds: bool) {
        if self.0.len() >= MOST_HABITS {
            self.0.clear();
        }
        if holds {
            self.0.insert((statement, habit));
        } else {
            self.0.remove(&(statement, habit));
        }
    }

    pub fn of(&self, statement: u64) -> Vec<Habit> {
        [Habit::Writes, Habit::NeedsPages]
            .into_iter()
            .filter(|it| self.0.contains(&(statement, *it)))
            .collect()
    }
}
