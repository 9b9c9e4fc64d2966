//! What a lease's record says, and how its holder chooses the times in it.
//!
//! The *term* is for safety: the holder serves reads for that long after a renewal, and a successor always waits it
//! out. Missing it costs the holder only a pause in its reads. The *grace period* is for stability: how long the holder
//! may fail to renew, while the store works, before it loses its databases. No promise rests on that.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Deserializer, Serialize};

const SHORTEST_TERM: Duration = Duration::from_millis(250);
/// Longer than a holder takes to find the store's new leader, once somebody else has.
const SHORTEST_GRACE_PERIOD: Duration = Duration::from_millis(400);
/// What the previous release's servers keep to, and expect. It is also the longest term and grace period.
const LONG: Duration = Duration::from_secs(2);
/// The holder of a lapsed lease renews only once a watcher has reached it, perhaps over a link that has to wake first.
const GRACE_PERIOD_WHEN_LAPSED: Duration = Duration::from_millis(1500);
/// A term lasts this many times as long as a slow renewal takes, and the grace period as long as the holder's worst lag.
const MARGIN: u32 = 4;
const RENEWALS_IN_A_TERM: u32 = 4;
const RENEWALS_REMEMBERED: usize = 16;

/// The bit of a count that has the holder look for requests to release a database. Its next renewal clears it.
const HAS_REQUESTS: u64 = 1 << 62;

/// The value of a lease's key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Renewal {
    /// It rises with each, and is odd if no request has come lately. Others may add [`HAS_REQUESTS`] to it.
    pub count: u64,
    /// Long durations are not written, which leaves the record as the previous release has it.
    #[serde(skip_serializing_if = "LeaseDurations::are_long", deserialize_with = "durations_or_long")]
    #[serde(rename = "terms")]
    pub durations: LeaseDurations,
}

impl Renewal {
    pub fn is_used(self) -> bool {
        self.count.is_multiple_of(2)
    }

    /// The count as its holder wrote it.
    pub fn own_count(self) -> u64 {
        self.count & !HAS_REQUESTS
    }

    /// The same renewal, telling its holder of requests. It keeps the count, so no value ever comes a second time.
    pub fn with_requests(self) -> Self {
        Self { count: self.count | HAS_REQUESTS, ..self }
    }
}

/// The times that a holder asks others to wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaseDurations {
    term_millis: u16,
    #[serde(rename = "patience_millis")]
    grace_period_millis: u16,
}

fn durations_or_long<'de, D: Deserializer<'de>>(rest: D) -> Result<LeaseDurations, D::Error> {
    Ok(LeaseDurations::deserialize(rest).unwrap_or(LeaseDurations::LONG))
}

impl LeaseDurations {
    pub const LONG: Self = Self::new(LONG, LONG);

    const fn new(term: Duration, grace_period: Duration) -> Self {
        Self { term_millis: term.as_millis() as u16, grace_period_millis: grace_period.as_millis() as u16 }
    }

    fn are_long(&self) -> bool {
        *self == Self::LONG
    }

    pub fn term(self) -> Duration {
        Duration::from_millis(self.term_millis.into())
    }

    /// The term by another machine's clock, which may run a tenth faster.
    pub fn wait_out(self) -> Duration {
        self.term() + self.term() / 10
    }

    pub fn grace_period(self) -> Duration {
        Duration::from_millis(self.grace_period_millis.into())
    }

    /// The same, for a lease that is about to be left to lapse.
    pub fn before_lapse(self) -> Self {
        Self::new(self.term(), self.grace_period().max(GRACE_PERIOD_WHEN_LAPSED))
    }

    pub fn renew_every(self) -> Duration {
        self.term() / RENEWALS_IN_A_TERM
    }

    /// How much later a renewal may be sent, in order to share a write. That leaves it half of the term to arrive.
    pub const LONGEST_WAIT: Duration = SHORTEST_TERM.checked_div(RENEWALS_IN_A_TERM).unwrap();
}

/// How long the last few renewals took, each from when it was due.
#[derive(Default)]
pub struct Delays(VecDeque<Duration>);

impl Delays {
    pub fn note(&mut self, delay: Duration) {
        self.0.truncate(RENEWALS_REMEMBERED - 1);
        self.0.push_front(delay);
    }

    /// The shortest terms that a holder can keep whose threads have been late by `lag`.
    pub fn durations(&self, lag: Duration) -> LeaseDurations {
        let mut delays = Vec::from(self.0.clone());
        delays.sort_unstable();
        // The slowest may have met an election, which says nothing of the next.
        let slow = delays.iter().nth_back(1).copied().unwrap_or_default();
        let term = (MARGIN * slow).clamp(SHORTEST_TERM, LONG);
        LeaseDurations::new(term, (MARGIN * lag).max(term).clamp(SHORTEST_GRACE_PERIOD, LONG))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn durations(delays: &[u64], lag: u64) -> (u16, u16) {
        let mut seen = Delays::default();
        delays.iter().for_each(|delay| seen.note(Duration::from_millis(*delay)));
        let durations = seen.durations(Duration::from_millis(lag));
        (durations.term_millis, durations.grace_period_millis)
    }

    #[test]
    fn a_slow_store_lengthens_the_term_and_one_election_does_not() {
        assert_eq!(durations(&[2, 600, 2], 0), (250, 400));
        assert_eq!(durations(&[300, 300], 0), (1200, 1200));
        assert_eq!(durations(&[[900; 16], [2; 16]].concat(), 0), (250, 400));
    }

    #[test]
    fn a_starved_server_asks_for_a_grace_period_but_never_for_more_than_the_previous_release_waits() {
        assert_eq!(durations(&[2, 2], 300), (250, 1200));
        assert_eq!(durations(&[9000, 9000], 9000), (2000, 2000));
    }
}
