//! When a line makes its next call. It has no clock of its own.
//!
//! Calls are what fills a leader, so a line makes one at a time. But a very busy database commits only as fast as its log is written.
//! So a pressing write starts a call at once, and the other servers' writes go along with such calls.

use std::time::Duration;

use tokio::time::Instant;

use crate::hurry::{self, Haste};

/// A call holds up the next for no longer. One that an election has dropped gets no answer for seconds.
const LONGEST_WAIT: Duration = Duration::from_millis(50);
/// And for no less, unless it is answered.
const SHORTEST_WAIT: Duration = Duration::from_millis(4);
/// etcd may swap two calls that reach it together, which fails the later write of one log.
const SHORTEST_GAP: Duration = Duration::from_millis(2);
/// For so long after a pressing write has been answered, others wait for the next.
const NEXT_PRESSING_WITHIN: Duration = Duration::from_millis(8);
/// After another call, the line rests this long for each request in it beyond the first few. A lone caller never waits for that.
const REST_FOR_A_REQUEST: Duration = Duration::from_micros(500);
const FEW: usize = 2;
const LONGEST_REST: Duration = Duration::from_millis(3);

/// When one request would like its call.
#[derive(Clone, Copy)]
pub struct Wish {
    /// When it starts one, if no other has.
    due: Instant,
    is_pressing: bool,
}

impl Wish {
    /// For a request that has just come.
    pub fn of(haste: Haste, now: Instant) -> Self {
        let wait = if haste == Haste::Unhurried { hurry::LONGEST_WAIT } else { Duration::ZERO };
        Self { due: now + wait, is_pressing: haste == Haste::Pressing }
    }
}

pub struct Timetable {
    /// From when a call may start, and from when one for a pressing request.
    free: Instant,
    free_for_pressing: Instant,
    /// That which follows the last call.
    rest: Duration,
}

impl Timetable {
    pub fn new(now: Instant) -> Self {
        Self { free: now, free_for_pressing: now, rest: Duration::ZERO }
    }

    /// When the first of some requests starts a call, as things stand.
    pub fn start_for(&self, wishes: impl IntoIterator<Item = Wish>) -> Option<Instant> {
        let start = |it: Wish| it.due.max(if it.is_pressing { self.free_for_pressing } else { self.free });
        wishes.into_iter().map(start).min()
    }

    /// A call has begun for these requests. Calls have lately taken `usual`.
    pub fn began(&mut self, mut wishes: impl Iterator<Item = Wish> + Clone, usual: Duration, now: Instant) {
        let after = |wait: Duration| now + wait.clamp(SHORTEST_WAIT, LONGEST_WAIT);
        let due = wishes.clone().filter(|it| it.due <= now).count();
        self.free = after(usual * 2);
        (self.free_for_pressing, self.rest) = match wishes.any(|it| it.is_pressing) {
            true => (after(usual / 2), NEXT_PRESSING_WITHIN),
            false => {
                (now + SHORTEST_GAP, LONGEST_REST.min(REST_FOR_A_REQUEST * due.saturating_sub(FEW) as u32))
            }
        };
    }

    /// The last call that began has been answered.
    pub fn ended(&mut self, now: Instant) {
        (self.free, self.free_for_pressing) = (now + self.rest, now);
    }
}

#[cfg(test)]
mod tests {
    use super::Haste::*;
    use super::*;

    const USUAL: u64 = 20;

    /// The milliseconds at which calls begin, each of which `takes` so many, for requests that come at these.
    fn calls(takes: u64, requests: impl IntoIterator<Item = (u64, Haste)> + Clone) -> Vec<u64> {
        let (start, mut waiting, mut calls) = (Instant::now(), Vec::new(), Vec::new());
        let mut timetable = Timetable::new(start);
        for ms in 0..100 {
            let now = start + Duration::from_millis(ms);
            if calls.last().is_some_and(|began| began + takes == ms) {
                timetable.ended(now);
            }
            let new = requests.clone().into_iter().filter(|(at, _)| *at == ms);
            waiting.extend(new.map(|(_, haste)| Wish::of(haste, now)));
            if timetable.start_for(waiting.clone()).is_some_and(|start| start <= now) {
                timetable.began(std::mem::take(&mut waiting).into_iter(), Duration::from_millis(USUAL), now);
                calls.push(ms);
            }
        }
        calls
    }

    #[test]
    fn a_call_waits_for_the_last_unless_that_is_overdue() {
        assert_eq!(calls(USUAL, [(0, Usual), (3, Usual)]), [0, 20]);
        assert_eq!(calls(1000, [(0, Usual), (3, Usual)]), [0, 40]);
    }

    #[test]
    fn a_pressing_write_does_not_wait_for_a_round_and_others_go_along_with_it() {
        assert_eq!(calls(USUAL, [(0, Usual), (3, Pressing)]), [0, 3]);
        assert_eq!(calls(USUAL, [(0, Pressing), (11, Usual), (24, Pressing), (25, Usual)]), [0, 24, 52]);
    }

    #[test]
    fn however_many_writes_are_pressing_they_get_two_calls_in_the_time_of_one() {
        assert_eq!(calls(USUAL, (0..100).map(|ms| (ms, Pressing))).len(), 10);
    }
}
