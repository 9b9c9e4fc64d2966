//! Which statements have been validated by their pages where they might have been by their rows, and why.
//!
//! Only a client knows that. It tells the owner now and then, for `pagefold hot`. Nothing else rests on what it says.

use serde::{Deserialize, Serialize};

use crate::obstacle::Obstacle;

/// The most bytes that are kept of a statement, and of a reason.
pub const LONGEST_STATEMENT: usize = 400;
const LONGEST_REASON: usize = 120;
/// The most kinds of fallback that are told apart.
const MOST_FALLBACKS: usize = 64;

/// One statement that has fallen back to pages for one reason.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fallback {
    /// Its text, without its values.
    pub statement: String,
    /// Why.
    pub reason: String,
    /// How often.
    pub count: u64,
}

/// How writers' statements have been validated.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StatementCounts {
    /// By their rows.
    pub by_rows: u64,
    /// By their pages, after rows had been tried.
    pub by_pages: u64,
    /// The most frequent of those, in no order.
    #[serde(deserialize_with = "crate::bounded::list")]
    pub fallbacks: Vec<Fallback>,
}

/// How a database's writers have been validated since its owner took over.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ValidationReport {
    /// Commits that came as changes to rows.
    pub row_commits: u64,
    /// Commits that came as pages.
    pub page_commits: u64,
    /// What clients have said.
    pub statements: StatementCounts,
    /// The roots of the tables in which commits have taken exact ids with AUTOINCREMENT. Only older commands use it.
    pub autoincrement_tables: Vec<pagefold_format::PageNo>,
}

impl Fallback {
    /// The obstacle that it tells of, if any.
    pub fn obstacle(&self) -> Option<Obstacle> {
        Obstacle::ALL
            .into_iter()
            .find(|it| self.statement == Obstacle::STATEMENT && self.reason == it.reason())
    }
}

impl StatementCounts {
    /// Whether there is nothing to tell.
    pub fn is_empty(&self) -> bool {
        self.by_rows == 0 && self.by_pages == 0
    }

    /// Counts one statement that has fallen back.
    pub fn add_fallback(&mut self, statement: &str, reason: &str) {
        self.by_pages += 1;
        self.list(statement, reason, 1);
    }

    /// Adds a client's counts, which may be anything at all.
    pub fn add(&mut self, other: &Self) {
        self.by_rows = self.by_rows.saturating_add(other.by_rows);
        self.by_pages = self.by_pages.saturating_add(other.by_pages);
        for Fallback { statement, reason, count } in other.fallbacks.iter().take(MOST_FALLBACKS) {
            self.list(statement, reason, *count);
        }
    }

    /// The obstacles that connections have met, each with its count of fallbacks.
    pub fn obstacles(&self) -> impl Iterator<Item = (Obstacle, u64)> {
        self.fallbacks.iter().filter_map(|it| Some((it.obstacle()?, it.count)))
    }

    /// When the list is full, a newcomer takes the place of the rarest. An obstacle stays, so its count never falls.
    fn list(&mut self, statement: &str, reason: &str, count: u64) {
        let statement = &statement[..statement.floor_char_boundary(LONGEST_STATEMENT)];
        let reason = &reason[..reason.floor_char_boundary(LONGEST_REASON)];
        let all = &mut self.fallbacks;
        if let Some(known) = all.iter_mut().find(|it| it.statement == statement && it.reason == reason) {
            known.count = known.count.saturating_add(count);
            return;
        }
        let statements = (0..all.len()).filter(|at| all[*at].obstacle().is_none());
        if let Some(rarest) =
            statements.min_by_key(|at| all[*at].count).filter(|_| all.len() == MOST_FALLBACKS)
        {
            all.remove(rarest);
        }
        all.push(Fallback { statement: statement.into(), reason: reason.into(), count });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_statement_crowds_out_an_obstacle() {
        let mut counts = StatementCounts::default();
        Obstacle::ALL.iter().for_each(|it| counts.add_fallback(Obstacle::STATEMENT, it.reason()));
        (0..1000).for_each(|number| counts.add_fallback(&(number / 2).to_string(), "why"));
        assert!(counts.obstacles().eq(Obstacle::ALL.map(|it| (it, 1))));
    }

    #[test]
    fn a_hostile_report_takes_bounded_room_and_leaves_the_frequent_statements() {
        let mut counts = StatementCounts::default();
        (0..3).for_each(|_| counts.add_fallback("frequent", "why"));
        for round in 0..10 {
            let long = |number| format!("{round} {number} {}", "€".repeat(1000));
            let fallbacks = (0..1000).map(|it| Fallback { statement: long(it), reason: long(it), count: 1 });
            counts.add(&StatementCounts {
                by_rows: u64::MAX,
                by_pages: u64::MAX,
                fallbacks: fallbacks.collect(),
            });
        }
        assert_eq!((counts.by_rows, counts.fallbacks.len()), (u64::MAX, MOST_FALLBACKS));
        let size = |it: &Fallback| it.statement.len() + it.reason.len();
        assert!(counts.fallbacks.iter().all(|it| size(it) <= LONGEST_STATEMENT + LONGEST_REASON));
        assert_eq!((&*counts.fallbacks[0].statement, counts.fallbacks[0].count), ("frequent", 3));
    }
}
