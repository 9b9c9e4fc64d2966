//! What time it is on other machines, by their reports.

use std::collections::BTreeMap;
use std::time::Duration;

use pagefold_format::Timestamp;
use tokio::time::Instant;

use super::{SAMPLE, STALE};
use crate::placement::host;

/// A report that has been made since a look as recent as this says what time it is.
const RECENT: Duration = Duration::from_secs(25);

/// The time of each server's last report.
pub type Reports = BTreeMap<String, Timestamp>;

/// A report that has been seen to be made.
struct Word {
    time: Timestamp,
    heard: Instant,
    /// How old it may have been then.
    age: Duration,
}

/// What other machines' clocks have shown.
#[derive(Default)]
pub struct Heard {
    /// When the last look began, and what it found.
    last: Option<(Instant, Reports)>,
    /// By machine.
    words: BTreeMap<String, Word>,
}

impl Heard {
    /// Takes a look's reports, and says whether any is new.
    ///
    /// Whether a report is recent cannot be judged by the clock in question, but a dead server's stays put.
    pub fn take(&mut self, began: Instant, reports: Reports) -> bool {
        let (heard, mut is_new) = (Instant::now(), false);
        self.words.retain(|_, word| heard < word.heard + STALE);
        match &self.last {
            Some((read, _)) if *read >= began => return false,
            Some((read, before)) if heard < *read + RECENT => {
                // A sample of a large pool may only have missed a server.
                let had_all = before.len() < SAMPLE / 2;
                for (server, &time) in &reports {
                    if before.get(server).map_or(had_all, |it| *it != time) {
                        self.words.insert(host(server).into(), Word { time, heard, age: heard - *read });
                        is_new = true;
                    }
                }
            }
            _ => {}
        }
        self.last = Some((began, reports));
        is_new
    }

    /// What each machine's clock shows by now, at least.
    pub fn times(&self) -> Vec<Timestamp> {
        let now = |word: &Word| word.time.0.saturating_add(word.heard.elapsed().as_micros() as u64);
        self.words.values().map(now).map(Timestamp).collect()
    }

    /// By how much those may be too early.
    pub fn error(&self) -> Duration {
        self.words.values().map(|word| word.age).max().unwrap_or_default()
    }
}
