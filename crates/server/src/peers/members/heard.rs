//! What time it is on other machines, by their reports.
//!
//! Reports are made at different moments, so clocks that are wrong in turn could pass for a majority. Once any clock has
//! stepped, only reports that were made since can overrule a date.

use std::collections::BTreeMap;
use std::time::Duration;

use pagefold_format::Timestamp;
use pagefold_history::{MOST_DISAGREEMENT, TOLERANCE};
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

impl Word {
    /// What its clock shows by now, at least.
    fn now(&self) -> Timestamp {
        Timestamp(self.time.0.saturating_add(self.heard.elapsed().as_micros() as u64))
    }

    fn stored_after(&self) -> Instant {
        self.heard - self.age
    }

    /// Whether its clock has stepped since it showed `earlier`.
    fn departs_from(&self, earlier: &Self) -> bool {
        distance(self.now(), earlier.now()) > self.age.max(earlier.age) + TOLERANCE
    }
}

fn distance(one: Timestamp, other: Timestamp) -> Duration {
    Duration::from_micros(one.0.abs_diff(other.0))
}

/// What other machines' clocks have shown.
#[derive(Default)]
pub struct Heard {
    /// When the last look began, and what it found.
    last: Option<(Instant, Reports)>,
    /// By machine.
    words: BTreeMap<String, Word>,
    /// This machine's wall clock.
    own: Option<Word>,
    /// When a step of any of them was last noticed.
    stepped: Option<Instant>,
}

impl Heard {
    /// Takes what this machine's wall clock shows.
    pub fn note_own(&mut self, time: Timestamp) {
        let word = Word { time, heard: Instant::now(), age: Duration::ZERO };
        if self.own.as_ref().is_some_and(|earlier| word.departs_from(earlier)) {
            self.stepped = Some(word.heard);
        }
        self.own = Some(word);
    }

    /// Whether any other machine has been heard of late.
    pub fn has_any(&self) -> bool {
        !self.words.is_empty()
    }

    /// Takes a look's reports, and says whether any is new. A machine's first is a step if it is far from the `date`.
    ///
    /// Whether a report is recent cannot be judged by the clock in question, but a dead server's stays put.
    pub fn take(&mut self, began: Instant, reports: Reports, date: Timestamp) -> bool {
        let (heard, mut is_new) = (Instant::now(), false);
        self.words.retain(|_, word| heard < word.heard + STALE);
        match &self.last {
            Some((read, _)) if *read >= began => return false,
            Some((read, before)) if heard < *read + RECENT => {
                // A sample of a large pool may only have missed a server.
                let had_all = before.len() < SAMPLE / 2;
                for (server, &time) in &reports {
                    if before.get(server).map_or(had_all, |it| *it != time) {
                        let earlier = self.words.get(host(server));
                        let word = Word { time, heard, age: heard - *read };
                        let is_far = distance(time, date) > MOST_DISAGREEMENT;
                        if earlier.map_or(is_far, |earlier| word.departs_from(earlier)) {
                            self.stepped = Some(heard);
                        }
                        self.words.insert(host(server).into(), word);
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
    ///
    /// A word from before the last step counts for the date that most have `agreed` on, if it is so far from that as to
    /// overrule a clock at once.
    pub fn times(&self, agreed: Option<Timestamp>) -> Vec<Timestamp> {
        let time = |word: &Word| {
            let is_outdated = Some(word.stored_after()) < self.stepped;
            let standing =
                agreed.filter(|date| is_outdated && distance(*date, word.now()) > MOST_DISAGREEMENT);
            standing.unwrap_or(word.now())
        };
        self.words.values().map(time).collect()
    }

    /// By how much those may be too early.
    pub fn error(&self) -> Duration {
        self.words.values().map(|word| word.age).max().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY: u64 = 86_400_000_000;

    /// Machines whose clocks are right, but for the days by which each call has them ahead.
    struct Machines {
        heard: Heard,
        started: Instant,
        reports: Reports,
    }

    impl Machines {
        async fn new(others: usize) -> Self {
            let mut machines =
                Self { heard: Heard::default(), started: Instant::now(), reports: Reports::new() };
            machines.beats(3, 0, &vec![Some(0); others]).await;
            machines
        }

        fn time(&self, days: u64) -> Timestamp {
            Timestamp((1000 + days) * DAY + self.started.elapsed().as_micros() as u64)
        }

        /// Those that are `None` make no report.
        async fn beats(&mut self, count: usize, own: u64, others: &[Option<u64>]) {
            for _ in 0..count {
                tokio::time::advance(Duration::from_secs(3)).await;
                for (machine, days) in others.iter().enumerate() {
                    self.reports.extend(days.map(|days| (format!("10.0.0.{machine}:1"), self.time(days))));
                }
                self.heard.note_own(self.time(own));
                self.heard.take(Instant::now(), self.reports.clone(), self.time(0));
            }
        }

        fn days_shown(&self) -> Vec<u64> {
            self.heard.times(Some(self.time(0))).iter().map(|time| time.0 / DAY - 1000).collect()
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_word_from_before_this_clock_stepped_does_not_bear_it_out() {
        for others in [&[Some(40)][..], &[Some(40), Some(0)]] {
            let mut machines = Machines::new(others.len()).await;
            machines.beats(5, 0, others).await;
            machines.heard.note_own(machines.time(40));
            assert_eq!(machines.days_shown(), vec![0; others.len()]);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn two_others_that_are_wrong_in_turn_are_no_majority() {
        let mut machines = Machines::new(2).await;
        machines.beats(3, 0, &[Some(40), Some(0)]).await;
        machines.beats(2, 0, &[None, Some(40)]).await;
        assert_eq!(machines.days_shown(), [0, 40]);
        machines.beats(1, 0, &[Some(40), Some(40)]).await;
        assert_eq!(machines.days_shown(), [40, 40], "both are wrong at once");
    }
}
