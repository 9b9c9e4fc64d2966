//! When a read that one relay has not answered is repeated at another. This does no I/O.
//!
//! The wait follows the time that reads have taken lately, as TCP's does. And only so many reads in a hundred are repeated,
//! or relays that are slow for their load would get twice the load.

use std::sync::Mutex;
use std::time::Duration;

use crate::lock;

/// The least wait, and the most unless reads usually take over half of that.
const WAITS: [Duration; 2] = [Duration::from_millis(10), Duration::from_millis(60)];
/// One repeat is earned by so many reads, and no more than the second number are saved up.
const READS_FOR_A_REPEAT: u32 = 10;
const MOST_SAVED: u32 = 64;

#[derive(Default)]
pub struct Repeats(Mutex<State>);

#[derive(Default)]
struct State {
    usual: Duration,
    deviation: Duration,
    /// The reads that would make up for the repeats so far.
    owed: u32,
}

impl Repeats {
    /// How long a relay may be silent.
    pub fn wait(&self) -> Duration {
        let State { usual, deviation, .. } = *lock(&self.0);
        (usual + 4 * deviation).clamp(WAITS[0], WAITS[1]).max(2 * usual)
    }

    pub fn note_read(&self, took: Duration) {
        let state = &mut *lock(&self.0);
        // One that has waited for a failover says little of the next.
        let took = took.min(WAITS[1].max(4 * state.usual));
        state.deviation = (3 * state.deviation + took.abs_diff(state.usual)) / 4;
        state.usual = (7 * state.usual + took) / 8;
        state.owed = state.owed.saturating_sub(1);
    }

    /// Whether one more read may be repeated.
    pub fn take_turn(&self) -> bool {
        let owed = &mut lock(&self.0).owed;
        let may = *owed < READS_FOR_A_REPEAT * MOST_SAVED;
        *owed += if may { READS_FOR_A_REPEAT } else { 0 };
        may
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_wait_grows_with_the_round_trip() {
        for (took, wait) in [(1, 10), (20, 40), (100, 200)] {
            let repeats = Repeats::default();
            (0..200).for_each(|_| repeats.note_read(Duration::from_millis(took)));
            assert!(repeats.wait().abs_diff(Duration::from_millis(wait)).as_millis() < 1, "{took}");
        }
    }

    #[test]
    fn relays_that_are_all_slow_get_a_tenth_more_reads() {
        let repeats = Repeats::default();
        let read = || (repeats.take_turn(), repeats.note_read(Duration::ZERO)).0;
        let repeated = (0..10_000).filter(|_| read()).count();
        assert!((1000..1100).contains(&repeated), "{repeated}");
    }
}
