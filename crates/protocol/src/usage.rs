//! Who causes the load: what each database has cost its owner, and what each statement has cost its applications.

use std::time::Duration;

use pagefold_format::Timestamp;
use serde::{Deserialize, Serialize};

use crate::fallbacks::LONGEST_STATEMENT;

/// The most statements that are told apart in one database.
pub const MOST_STATEMENTS: usize = 100;

/// What a database has cost since its owner took over.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Load {
    /// When that was.
    pub since: Timestamp,
    /// Transactions that began as readers.
    pub reads: u64,
    /// Commits.
    pub writes: u64,
    /// The size of the answers to its requests.
    pub bytes_read: u64,
    /// And of those requests.
    pub bytes_written: u64,
    /// How long the server's threads have worked on them.
    pub work: Duration,
}

/// What some runs of a statement have cost. A client says so, and nothing but `pagefold queries` rests on it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Cost {
    /// How many there were.
    pub calls: u64,
    /// From their starts to their ends.
    pub nanoseconds: u64,
    /// The pages that SQLite asked for, which leaves out those that its own cache had.
    pub pages: u64,
    /// Requests that were waited for.
    pub round_trips: u64,
    /// The size of their answers.
    pub bytes_read: u64,
}

impl Cost {
    /// Combines each count with the other's.
    pub fn zip(self, other: Self, combine: impl Fn(u64, u64) -> u64) -> Self {
        Self {
            calls: combine(self.calls, other.calls),
            nanoseconds: combine(self.nanoseconds, other.nanoseconds),
            pages: combine(self.pages, other.pages),
            round_trips: combine(self.round_trips, other.round_trips),
            bytes_read: combine(self.bytes_read, other.bytes_read),
        }
    }
}

/// Statements without their values, and their costs, in no order.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Costs(#[serde(deserialize_with = "crate::bounded::list")] pub Vec<(String, Cost)>);

impl Costs {
    /// Adds a client's report, which may be anything at all. When the list is full, a newcomer takes the place of the cheapest.
    pub fn add(&mut self, report: &Self) {
        for (statement, cost) in report.0.iter().take(MOST_STATEMENTS) {
            let (statement, all) =
                (&statement[..statement.floor_char_boundary(LONGEST_STATEMENT)], &mut self.0);
            match all.iter_mut().find(|(known, _)| known == statement) {
                Some((_, total)) => *total = total.zip(*cost, u64::saturating_add),
                None => all.push((statement.into(), *cost)),
            }
            if all.len() > MOST_STATEMENTS {
                let cheapest = (0..MOST_STATEMENTS).min_by_key(|at| all[*at].1.nanoseconds);
                all.swap_remove(cheapest.expect("the list is full"));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_cheap_statements_take_bounded_room_and_leave_the_costly_one() {
        let cost = |nanoseconds| Cost { calls: u64::MAX, nanoseconds, ..Cost::default() };
        let mut costs = Costs::default();
        for round in 0..1000 {
            costs.add(&Costs(vec![
                ("costly".into(), cost(9)),
                (format!("{round}{}", "€".repeat(999)), cost(1)),
            ]));
        }
        assert_eq!((costs.0.len(), costs.0[0].1.nanoseconds), (MOST_STATEMENTS, 9000));
        assert!(costs.0.iter().all(|(statement, _)| statement.len() <= LONGEST_STATEMENT));
    }
}
