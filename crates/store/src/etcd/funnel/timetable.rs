//! When a line makes its next call. It has no clock of its own.
//!
//! A very busy database commits only as fast as its log is written. So a pressing write starts a call at once, and the other
//! servers' writes go along with such calls. That brings calls forward, and makes them no more frequent.

use std::time::Duration;

use tokio::time::Instant;

use crate::hurry::{self, Haste};

/// A call holds up the next for no longer. One that an election has dropped gets no answer for seconds.
const LONGEST_WAIT: Duration = Duration::from_millis(50);
/// Calls that overlap begin at least this far apart, on average.
const SHORTEST_WAIT: Duration = Duration::from_millis(4);
/// And each at least this far. etcd may swap two that reach it together, which fails the later write of one log.
const SHORTEST_GAP: Duration = Duration::from_millis(2);
/// For so long after a pressing write has come, others wait for the next.
const NEXT_PRESSING_WITHIN: Duration = Duration::from_millis(15);
/// After a call, the line rests this long for each request in it beyond the first few. A lone caller never waits for that.
const REST_FOR_A_REQUEST: Duration = Duration::from_micros(500);
const FEW: usize = 2;
const LONGEST_REST: Duration = Duration::from_millis(3);

/// When a line may start a call beside one that is under way.
#[derive(Clone, Copy)]
pub enum Overlap {
    /// Only if that is overdue.
    None,
    /// Half way through a usual one. A log writes again just after its answer, and would otherwise always miss a call.
    Half,
}

/// When one request would like its call.
#[derive(Clone, Copy)]
pub struct Wish {
    /// When it starts one, if no other has.
    pub due: Instant,
    pub is_pressing: bool,
}

pub struct Timetable {
    overlap: Overlap,
    /// From when a call may start, and from when one for a pressing request.
    free: Instant,
    free_for_pressing: Instant,
    pressing_expected_until: Instant,
    /// That which follows the last call.
    rest: Duration,
}

impl Timetable {
    pub fn new(overlap: Overlap, now: Instant) -> Self {
        Self {
            overlap,
            free: now,
            free_for_pressing: now,
            pressing_expected_until: now,
            rest: Duration::ZERO,
        }
    }

    /// For a request that has just come.
    pub fn wish(&mut self, haste: Haste, now: Instant) -> Wish {
        let due = match haste {
            Haste::Unhurried => now + hurry::LONGEST_WAIT,
            Haste::Usual => now.max(self.pressing_expected_until),
            Haste::Pressing => {
                self.pressing_expected_until = now + NEXT_PRESSING_WITHIN;
                now
            }
        };
        Wish { due, is_pressing: haste == Haste::Pressing }
    }

    /// When a request starts a call, as things stand.
    pub fn start_for(&self, wish: Wish) -> Instant {
        wish.due.max(if wish.is_pressing { self.free_for_pressing } else { self.free })
    }

    /// A call has begun, with so many requests that were `due`. Calls have lately taken `usual`.
    pub fn began(&mut self, due: usize, usual: Duration, now: Instant) {
        let wait = match self.overlap {
            Overlap::None => LONGEST_WAIT,
            Overlap::Half => (usual / 2).clamp(SHORTEST_WAIT, LONGEST_WAIT),
        };
        // One that was early has taken the place of the next.
        self.free_for_pressing = self.free.max(now + SHORTEST_GAP);
        self.free = self.free.max(now) + wait;
        self.rest = LONGEST_REST.min(REST_FOR_A_REQUEST * due.saturating_sub(FEW) as u32);
    }

    /// The last call that began has been answered.
    pub fn ended(&mut self, now: Instant) {
        if now < self.free {
            self.free = now + self.rest;
            self.free_for_pressing = self.free_for_pressing.min(self.free);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const USUAL: Duration = Duration::from_millis(20);

    /// The milliseconds at which calls begin, none of which is answered, for requests that come at these.
    fn calls(requests: impl IntoIterator<Item = (u64, Haste)> + Clone) -> Vec<u64> {
        let (start, mut waiting, mut calls) = (Instant::now(), Vec::new(), Vec::new());
        let mut timetable = Timetable::new(Overlap::Half, start);
        for ms in 0..100 {
            let now = start + Duration::from_millis(ms);
            let new = requests.clone().into_iter().filter(|(at, _)| *at == ms);
            waiting.extend(new.map(|(_, haste)| timetable.wish(haste, now)));
            if waiting.iter().any(|it| timetable.start_for(*it) <= now) {
                timetable.began(std::mem::take(&mut waiting).len(), USUAL, now);
                calls.push(ms);
            }
        }
        calls
    }

    #[test]
    fn a_pressing_write_does_not_wait_for_a_round_and_others_go_along_with_it() {
        use Haste::*;
        assert_eq!(calls([(0, Usual), (3, Usual)]), [0, 10]);
        assert_eq!(calls([(0, Usual), (3, Pressing)]), [0, 3]);
        assert_eq!(calls([(0, Pressing), (11, Usual), (13, Pressing), (14, Usual)]), [0, 13, 28]);
    }

    #[test]
    fn however_many_writes_are_pressing_they_get_only_one_call_more() {
        let count = |haste| calls((0..100).map(|ms| (ms, haste))).len();
        assert_eq!([count(Haste::Usual), count(Haste::Pressing)], [10, 11]);
    }
}
