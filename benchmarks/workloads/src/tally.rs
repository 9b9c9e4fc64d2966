//! What workers count. Tallies add up across threads, processes and machines.

use std::collections::BTreeMap;
use std::time::Duration;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

use crate::ids::IdLog;
use crate::incidents::Incidents;
use crate::timeline::Timeline;

/// The first few complaints say what is wrong; the rest are only counted.
const COMPLAINTS_KEPT: usize = 20;
/// Databases are numbered from the busiest. A band of them begins at each of these.
pub(crate) const BANDS: [usize; 3] = [0, 1, 10];

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Tally {
    pub kinds: BTreeMap<String, Counts>,
    /// The same requests, as reads and writes of each band of [`BANDS`].
    pub bands: [[Counts; 2]; BANDS.len()],
    pub ledgers: BTreeMap<usize, Ledger>,
    pub ids: IdLog,
    /// How many transactions each ordinary thread committed.
    pub commits_by_thread: Vec<u64>,
    /// One for most databases, and one for those of [`crate::Job::apart`].
    pub timelines: [Timeline; 2],
    pub wire: Wire,
    /// I/O errors that left nothing saved.
    pub errors: u64,
    /// Commits whose outcome could not be learned.
    pub unknown: u64,
    /// Requests that were still being retried when the run ended.
    pub unfinished: u64,
    /// Requests that were given up at the job's deadline.
    pub dropped: u64,
    /// How long the attempts took that ended in a busy error.
    pub until_busy: Latency<2>,
    /// Requests that were served, and found nothing to change.
    pub nothing_to_do: u64,
    /// Reads of the past that were right, and those that could not be made.
    pub past_reads: u64,
    pub past_failures: u64,
    pub incidents: Incidents,
    pub violations: u64,
    pub complaints: Vec<String>,
}

impl Tally {
    pub fn violation(&mut self, complaint: String) {
        self.violations += 1;
        if self.complaints.len() < COMPLAINTS_KEPT {
            self.complaints.push(complaint);
        }
    }

    pub fn add(&mut self, other: Self) {
        for (name, counts) in other.kinds {
            self.kinds.entry(name).or_default().add(&counts);
        }
        for (ours, theirs) in self.bands.as_flattened_mut().iter_mut().zip(other.bands.as_flattened()) {
            ours.add(theirs);
        }
        for (number, ledger) in other.ledgers {
            self.ledgers.entry(number).or_default().add(ledger);
        }
        self.ids.add(other.ids);
        self.commits_by_thread.extend(other.commits_by_thread);
        self.timelines.iter_mut().zip(other.timelines).for_each(|(ours, theirs)| ours.add(theirs));
        self.wire.add(other.wire, 1);
        self.errors += other.errors;
        self.unknown += other.unknown;
        self.unfinished += other.unfinished;
        self.dropped += other.dropped;
        self.until_busy.add(&other.until_busy);
        self.nothing_to_do += other.nothing_to_do;
        self.past_reads += other.past_reads;
        self.past_failures += other.past_failures;
        self.incidents.add(other.incidents);
        self.violations += other.violations;
        self.complaints.extend(other.complaints);
        self.complaints.truncate(COMPLAINTS_KEPT);
    }
}

/// The measured part of one kind of transaction.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Counts {
    pub attempts: u64,
    pub aborts: u64,
    pub commits: u64,
    pub latency: Latency<2>,
}

impl Counts {
    pub fn add(&mut self, other: &Self) {
        self.attempts += other.attempts;
        self.aborts += other.aborts;
        self.commits += other.commits;
        self.latency.add(&other.latency);
    }
}

/// How far the commits on one database should have moved its balance, warm-up included.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Ledger {
    pub acknowledged: i64,
    /// Commits of unknown outcome may have moved it down by this much, or up by the next.
    pub perhaps_down: i64,
    pub perhaps_up: i64,
}

impl Ledger {
    pub fn add(&mut self, other: Self) {
        self.acknowledged += other.acknowledged;
        self.perhaps_down += other.perhaps_down;
        self.perhaps_up += other.perhaps_up;
    }

    pub fn explains(&self, moved: i64) -> bool {
        (-self.perhaps_down..=self.perhaps_up).contains(&(moved - self.acknowledged))
    }
}

/// Traffic between clients and servers, as `PRAGMA pagefold_stats` names it.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Wire {
    pub round_trips: i64,
    pub bytes_sent: i64,
    pub bytes_received: i64,
    /// An earlier release does not count these.
    #[serde(default)]
    pub row_commits: i64,
}

impl Wire {
    pub fn add(&mut self, other: Self, sign: i64) {
        self.round_trips += sign * other.round_trips;
        self.bytes_sent += sign * other.bytes_sent;
        self.bytes_received += sign * other.bytes_received;
        self.row_commits += sign * other.row_commits;
    }
}

/// Microseconds, to so many significant digits. It travels as pairs of a value and its count.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u64)>", into = "Vec<(u64, u64)>")]
pub(crate) struct Latency<const DIGITS: u8>(Histogram<u64>);

impl<const DIGITS: u8> Latency<DIGITS> {
    pub fn add(&mut self, other: &Self) {
        self.0 += &other.0;
    }

    pub fn count(&self) -> u64 {
        self.0.len()
    }

    pub fn record(&mut self, time: Duration) {
        self.0 += time.as_micros() as u64;
    }

    pub fn quantile_ms(&self, quantile: f64) -> f64 {
        self.0.value_at_quantile(quantile) as f64 / 1000.0
    }

    pub fn mean_ms(&self) -> f64 {
        self.0.mean().round() / 1000.0
    }
}

impl<const DIGITS: u8> Default for Latency<DIGITS> {
    fn default() -> Self {
        Self(Histogram::new(DIGITS).expect("the precision is valid"))
    }
}

impl<const DIGITS: u8> From<Vec<(u64, u64)>> for Latency<DIGITS> {
    fn from(pairs: Vec<(u64, u64)>) -> Self {
        let mut latency = Self::default();
        for (value, count) in pairs {
            if latency.0.record_n(value, count).is_err() {
                latency.0.saturating_record_n(value, count);
            }
        }
        latency
    }
}

impl<const DIGITS: u8> From<Latency<DIGITS>> for Vec<(u64, u64)> {
    fn from(latency: Latency<DIGITS>) -> Self {
        latency.0.iter_recorded().map(|step| (step.value_iterated_to(), step.count_at_value())).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_unknown_outcomes_excuse_a_wrong_balance() {
        let ledger = Ledger { acknowledged: 10, perhaps_down: 1, perhaps_up: 2 };
        let explained: Vec<_> = (0..20).filter(|&moved| ledger.explains(moved)).collect();
        assert_eq!(explained, [9, 10, 11, 12]);
    }
}
