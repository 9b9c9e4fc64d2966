//! What counts as a failure of a workload.

use std::fmt;

use serde::Serialize;

use crate::Report;

const LEAST_SHARE_OF_BEST_RATE: f64 = 0.8;
const MOST_ABORTS: f64 = 0.05;
/// A writer that goes so long without a commit has starved.
const STARVATION_SECONDS: f64 = 10.0;

/// What a run is judged by.
#[derive(Clone, Copy, Default)]
pub struct Figures {
    pub(super) writers: usize,
    pub(super) rate: f64,
    pub(super) abort_rate: f64,
    /// The longest that a writer is known to have gone without a commit.
    pub(super) longest_wait_seconds: f64,
    /// Wrong answers, broken invariants and I/O errors.
    pub(super) errors: u64,
}

impl From<&Report> for Figures {
    fn from(report: &Report) -> Self {
        let longest_request = report.write_max_ms.max(report.read_max_ms) / 1000.0;
        let whole_run = if report.fewest_commits == 0 { report.seconds } else { 0.0 };
        Self {
            writers: report.processes * report.threads,
            rate: report.goodput,
            abort_rate: report.abort_rate,
            longest_wait_seconds: longest_request.max(whole_run),
            errors: report.violations + report.errors + report.unknown,
        }
    }
}

/// One way in which a run has failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Failure {
    /// It was much slower than a run with fewer writers.
    Collapses,
    /// A writer went too long without a commit.
    Starves,
    /// Too many attempts to write ended in a busy error.
    Aborts,
    /// An answer was wrong, an invariant was broken, or there was an error other than busy.
    Errs,
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&format!("{self:?}").to_uppercase())
    }
}

/// How a run has failed, in the light of other runs of the same workload.
pub fn failures(run: Figures, others: &[Figures]) -> Vec<Failure> {
    let with_fewer = others.iter().filter(|other| other.writers < run.writers);
    let best_rate = with_fewer.map(|other| other.rate).fold(0.0, f64::max);
    [
        (run.rate < LEAST_SHARE_OF_BEST_RATE * best_rate, Failure::Collapses),
        (run.longest_wait_seconds >= STARVATION_SECONDS, Failure::Starves),
        (run.abort_rate > MOST_ABORTS, Failure::Aborts),
        (run.errors > 0, Failure::Errs),
    ]
    .into_iter()
    .filter_map(|(has_failed, failure)| has_failed.then_some(failure))
    .collect()
}
