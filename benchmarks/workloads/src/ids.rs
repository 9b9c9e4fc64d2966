//! Holds the ids that SQLite assigned in committed transactions to what is promised of them.

use std::collections::BTreeMap;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

use crate::Ids;

/// The complaint of a rule that holds only where ids are exact.
pub const GAPS: &str = "the log has gaps";

/// The id of a row that a transaction has inserted, as the application saw it.
#[derive(Clone, Copy)]
pub(crate) struct NewId {
    pub table: &'static str,
    pub source: Source,
    pub id: i64,
}

/// How a table's ids come about, which decides what may be expected of them.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Source {
    /// `AUTOINCREMENT`.
    Sequence,
    /// The highest id plus one, in a table from which nothing is deleted.
    Append,
    /// The same, but the highest row may be deleted, and then its id is rightly given again.
    Recycled,
}

/// A time on the clock that all processes of one machine share, and that never steps.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Moment(u64);

impl Moment {
    pub fn now() -> Self {
        let since_boot = Duration::try_from(clock_gettime(ClockId::Monotonic));
        Self(since_boot.expect("the clock is not negative").as_nanos() as u64)
    }
}

/// The committed ids of every table, under a name that says which database it is in.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct IdLog(BTreeMap<String, Table>);

#[derive(Clone, Serialize, Deserialize)]
struct Table {
    source: Source,
    commits: Vec<Committed>,
}

/// An id, and two moments between which its transaction took its place in the order of commits.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Committed(i64, Moment, Moment);

impl IdLog {
    /// Notes an id whose commit was asked for at `asked`, and has just been acknowledged.
    pub fn record(&mut self, database: usize, new: NewId, asked: Moment) {
        let commit = Committed(new.id, asked, Moment::now());
        self.table(format!("database {database}: {}", new.table), new.source).push(commit);
    }

    pub fn add(&mut self, other: Self) {
        for (name, table) in other.0 {
            self.table(name, table.source).extend(table.commits);
        }
    }

    fn table(&mut self, name: String, source: Source) -> &mut Vec<Committed> {
        &mut self.0.entry(name).or_insert(Table { source, commits: Vec::new() }).commits
    }

    /// Complains of ids that committed out of order. The log must be of one machine, whose clock it relies on.
    pub fn check_order(&self, ids: Ids) -> Vec<String> {
        self.complain(|table| table.disorder(ids))
    }

    /// Forgets the times that only that check needs, which are most of what a saved run takes.
    pub fn forget_order(&mut self) {
        for table in self.0.values_mut().filter(|table| table.source != Source::Recycled) {
            table.commits =
                table.by_id().into_iter().map(|it| Committed(it.0, Moment(0), Moment(0))).collect();
        }
    }

    /// Complains of ids that were given twice or skipped. The log must have all the traffic, apart from `unknown`
    /// commits whose outcome was never learned.
    pub fn check_coverage(&self, ids: Ids, unknown: u64) -> Vec<String> {
        [self.complain(Table::repeat), self.complain(|table| table.gaps(ids, unknown))].concat()
    }

    fn complain(&self, check: impl Fn(&Table) -> Option<String>) -> Vec<String> {
        self.0.iter().filter_map(|(name, table)| Some(format!("{name}: {}", check(table)?))).collect()
    }
}

impl Table {
    fn by_id(&self) -> Vec<Committed> {
        let mut commits = self.commits.clone();
        commits.sort_by_key(|&Committed(id, ..)| id);
        commits
    }

    fn repeat(&self) -> Option<String> {
        if self.source == Source::Recycled {
            return None;
        }
        let commits = self.by_id();
        let twice = commits.windows(2).find(|pair| pair[0].0 == pair[1].0)?;
        Some(format!("id {} was given twice", twice[0].0))
    }

    fn gaps(&self, ids: Ids, unknown: u64) -> Option<String> {
        let mut seen: Vec<i64> = self.by_id().iter().map(|&Committed(id, ..)| id).collect();
        seen.dedup();
        if self.source == Source::Recycled {
            // Deletes can take the ids back below where they began, past some that were never given in this run.
            let Committed(first, ..) =
                self.commits.iter().min_by_key(|Committed(.., acknowledged)| acknowledged)?;
            seen.retain(|id| id >= first);
        }
        let skipped = seen.last()?.abs_diff(*seen.first()?) + 1 - seen.len() as u64;
        (!ids.may_have_gaps() && skipped > unknown).then(|| format!("{skipped} ids were skipped"))
    }

    /// A commit that was acknowledged before another was asked for came first, and so must have the lower id.
    fn disorder(&self, ids: Ids) -> Option<String> {
        if ids == Ids::Loose || self.source == Source::Recycled {
            return None;
        }
        let mut last_asked: Option<(Moment, i64)> = None;
        for Committed(id, asked, acknowledged) in self.by_id() {
            if let Some((_, lower)) = last_asked.filter(|&(moment, _)| acknowledged < moment) {
                return Some(format!("id {id} was committed before id {lower}"));
            }
            last_asked = last_asked.max(Some((asked, id)));
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn complaints(source: Source, ids: Ids, unknown: u64, commits: &[(i64, u64, u64)]) -> String {
        let commit = |&(id, asked, acknowledged)| Committed(id, Moment(asked), Moment(acknowledged));
        let log =
            IdLog([("t".into(), Table { source, commits: commits.iter().map(commit).collect() })].into());
        [log.check_order(ids), log.check_coverage(ids, unknown)].concat().join("; ")
    }

    #[test]
    fn exact_ids_may_not_be_skipped_or_commit_out_of_order() {
        let overlapping = [(6, 0, 3), (5, 1, 4), (7, 5, 6)];
        assert_eq!(complaints(Source::Sequence, Ids::Exact, 0, &overlapping), "");

        let loose = [(8, 0, 1), (5, 2, 3), (6, 0, 9)];
        let both = "t: id 8 was committed before id 5; t: 1 ids were skipped";
        assert_eq!(complaints(Source::Sequence, Ids::Exact, 0, &loose), both);
        assert_eq!(complaints(Source::Append, Ids::Declared, 0, &loose), both);
        assert_eq!(complaints(Source::Append, Ids::Ordered, 0, &loose), "t: id 8 was committed before id 5");
        assert_eq!(complaints(Source::Append, Ids::Loose, 0, &loose), "");
        assert_eq!(complaints(Source::Sequence, Ids::Loose, 0, &loose), "");
    }

    #[test]
    fn only_unknown_outcomes_excuse_a_gap() {
        let commits = [(5, 0, 1), (8, 2, 3)];
        assert_eq!(complaints(Source::Recycled, Ids::Exact, 1, &commits), "t: 2 ids were skipped");
        assert_eq!(complaints(Source::Recycled, Ids::Exact, 2, &commits), "");
    }

    #[test]
    fn only_a_deleted_id_may_be_given_again() {
        let commits = [(5, 0, 1), (5, 2, 3)];
        assert_eq!(complaints(Source::Sequence, Ids::Loose, 9, &commits), "t: id 5 was given twice");
        assert_eq!(complaints(Source::Recycled, Ids::Exact, 0, &commits), "");
    }
}
