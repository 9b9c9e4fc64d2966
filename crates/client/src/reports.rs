//! What connections tell an owner of their statements, for `pagefold hot` and `pagefold queries`.
//!
//! A database with relays may have tens of thousands of connections, which each come to it seldom. If each reported for itself,
//! its owner would get more reports than commits. So there a process sends the sum of its connections' reports, once a second.
//! journal/packets.md has the figures.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use pagefold_format::DatabaseId;
use pagefold_protocol::fallbacks::StatementCounts;
use pagefold_protocol::transaction::Request;
use pagefold_protocol::usage::Costs;

use crate::lock;
use crate::net::{Departure, Remote};

const SUM_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Report {
    pub counts: StatementCounts,
    pub costs: Costs,
}

impl Report {
    /// It is dropped if it can't be sent at once.
    fn send(self, remote: &mut Remote, departure: Departure) {
        if !self.counts.is_empty() {
            remote.tell_by(&Request::Report(self.counts), departure);
        }
        if !self.costs.0.is_empty() {
            remote.tell_by(&Request::ReportCosts(self.costs), departure);
        }
    }
}

/// For each database that has had relays, the sum that has yet to be sent, and when the last was.
#[derive(Default)]
pub struct Reports(Mutex<HashMap<DatabaseId, (Report, Instant)>>);

impl Reports {
    /// Sends a connection's report, or leaves it to go with a later one.
    pub fn add(&self, report: Report, remote: &mut Remote, departure: Departure) {
        if !remote.has_relays() {
            self.flush(remote, departure);
            report.send(remote, departure);
        } else if let Some(sum) = self.gather(remote.database(), report, Instant::now()) {
            sum.send(remote, Departure::WithNext);
        }
    }

    /// Sends what has been left. A connection that closes may be the last.
    pub fn flush(&self, remote: &mut Remote, departure: Departure) {
        let left = lock(&self.0).remove(&remote.database());
        left.into_iter().for_each(|(sum, _)| sum.send(remote, departure));
    }

    /// The sum, if that is due.
    fn gather(&self, database: DatabaseId, report: Report, now: Instant) -> Option<Report> {
        let mut sums = lock(&self.0);
        let Some((sum, sent)) = sums.get_mut(&database) else {
            sums.insert(database, (Report::default(), now));
            return Some(report);
        };
        sum.counts.add(&report.counts);
        sum.costs.add(&report.costs);
        (now >= *sent + SUM_EVERY).then(|| {
            *sent = now;
            std::mem::take(sum)
        })
    }
}

#[cfg(test)]
#[test]
fn a_thousand_reports_in_two_seconds_go_as_three_that_have_the_same_sums() {
    use pagefold_protocol::usage::Cost;
    let (reports, start) = (Reports::default(), Instant::now());
    let report = || Report {
        counts: StatementCounts { by_rows: 2, ..StatementCounts::default() },
        costs: Costs(vec![("SELECT ?".into(), Cost { calls: 3, ..Cost::default() })]),
    };
    let gather = |step: u32| reports.gather(DatabaseId(1), report(), start + SUM_EVERY * step / 500);
    let sums = (0..=1000).filter_map(gather).map(|it| (it.counts.by_rows, it.costs.0[0].1.calls));
    assert_eq!(Vec::from_iter(sums), [(2, 3), (1000, 1500), (1000, 1500)]);
}
