//! What went wrong in a run, where and when: enough to tell what began a stall from what followed.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A request that keeps its thread for this long is an incident. Time in the application's own queue does not count, since
/// one database that stalls makes requests for all the others wait there.
pub(crate) const SLOW: Duration = Duration::from_millis(500);
/// So many kinds of error are told apart, and so many databases are named in a report.
const MOST_KINDS: usize = 100;
const MOST_NAMED: usize = 10;

/// Errors, and slow requests.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Incidents {
    /// By their words, without numbers.
    errors: BTreeMap<String, Incident>,
    /// By database.
    slow: BTreeMap<usize, Incident>,
}

/// All that are of one kind.
#[derive(Clone, Serialize, Deserialize)]
pub struct Incident {
    /// How many there were.
    pub count: u64,
    /// When the first began and the last ended, in seconds since counting began.
    pub seconds: [f32; 2],
    /// How long the longest took.
    pub longest_ms: u64,
    /// The database of the first.
    pub database: usize,
    /// And its words.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub words: String,
}

impl Incident {
    /// One that has just ended, at `second`.
    pub(crate) fn new(database: usize, second: f32, took: Duration, words: String) -> Self {
        let seconds = [second - took.as_secs_f32(), second].map(|it| (it * 100.0).round() / 100.0);
        Self { count: 1, seconds, longest_ms: took.as_millis() as u64, database, words }
    }

    fn add(&mut self, other: &Self) {
        if other.seconds[0] < self.seconds[0] {
            (self.seconds[0], self.database, self.words) =
                (other.seconds[0], other.database, other.words.clone());
        }
        self.count += other.count;
        self.seconds[1] = self.seconds[1].max(other.seconds[1]);
        self.longest_ms = self.longest_ms.max(other.longest_ms);
    }
}

impl Incidents {
    pub fn note_error(&mut self, error: Incident) {
        let kind = error.words.replace(|c: char| c.is_ascii_digit(), "");
        let has_room = self.errors.len() < MOST_KINDS || self.errors.contains_key(&kind);
        let entry = self.errors.entry(if has_room { kind } else { String::new() });
        entry.and_modify(|known| known.add(&error)).or_insert(error);
    }

    pub fn note_slow(&mut self, slow: Incident) {
        self.slow.entry(slow.database).and_modify(|known| known.add(&slow)).or_insert(slow);
    }

    pub fn add(&mut self, other: Self) {
        other.errors.into_values().for_each(|error| self.note_error(error));
        other.slow.into_values().for_each(|slow| self.note_slow(slow));
    }

    /// Every kind of error, in the order in which they began.
    pub fn errors(&self) -> Vec<Incident> {
        in_order(self.errors.values())
    }

    /// The databases that were slow first, most often and longest, in the order in which that began.
    pub fn slow_databases(&self) -> Vec<Incident> {
        let mut all = in_order(self.slow.values());
        let mut named = BTreeMap::new();
        for badness in [|_: &Incident| 0, |it: &Incident| it.count, |it: &Incident| it.longest_ms] {
            all.sort_by_key(|it| std::cmp::Reverse(badness(it)));
            named.extend(all.iter().take(MOST_NAMED).map(|it| (it.database, it.clone())));
        }
        in_order(named.values())
    }
}

fn in_order<'a>(incidents: impl Iterator<Item = &'a Incident>) -> Vec<Incident> {
    let mut incidents = Vec::from_iter(incidents.cloned());
    incidents.sort_by(|one, other| one.seconds[0].total_cmp(&other.seconds[0]));
    incidents
}
