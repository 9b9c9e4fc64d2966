//! Where a process's new transactions wait while their database's owner can't take them all.
//!
//! A gate is open, and costs nothing, until the owner says that it is overloaded or the database gets a new owner. It then
//! lets only so many transactions ask to begin at once. As in TCP, answers raise that number and a refusal halves
//! it. The rest wait here, in order, and send nothing.
//!
//! After a refusal the number rises by the clock, and slowly. Transactions that ask at once are each told of all the commits
//! that their process has missed. So a crowd of processes costs an owner least if each asks for one at a time.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use pagefold_protocol::{OVERLOAD_IS_REPEATED, OVERLOAD_IS_TOLD_AFTER};

use crate::lock;

const FOR_A_NEW_OWNER: f64 = 4.0;
const AFTER_A_REFUSAL: f64 = 8.0;
/// A request that has not been refused by now has been admitted, and waits for other writers. It no longer counts.
const ADMITTED_AFTER: Duration = Duration::from_millis(300);
/// Refusals that come within this time of each other tell of the same crowd.
const SAME_CROWD: Duration = Duration::from_millis(200);
/// After a refusal, the limit takes this long to double.
const DOUBLES_IN: Duration = Duration::from_secs(1);
/// The gate opens once nobody has had to wait for this long.
const OPEN_AFTER: Duration = Duration::from_secs(1);
/// An overload that has lasted this long is more than a burst.
const LASTING: Duration = Duration::from_secs(1);
/// An overload is taken to go on for this long after a refusal, since the owner need not repeat itself sooner.
const REMEMBERED: Duration = OVERLOAD_IS_REPEATED.saturating_add(OVERLOAD_IS_TOLD_AFTER);

/// Writers may be held back for a slow log or for each other, while a relay or the owner has time for any number of readers.
#[derive(Default)]
pub struct Gates {
    pub readers: Arc<Gate>,
    pub writers: Arc<Gate>,
}

#[derive(Default)]
pub struct Gate {
    is_narrow: AtomicBool,
    /// Whether the state has an `overload`.
    has_overload: AtomicBool,
    state: Mutex<State>,
}

/// Why a transaction waits at a gate.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    NewOwner,
    Overload,
    LastingOverload,
}

#[derive(Default)]
struct State {
    limit: f64,
    last_number: u64,
    inside: Vec<(u64, Instant)>,
    line: VecDeque<(u64, Thread)>,
    /// When the owner first refused, and when that last lowered the limit.
    refused: Option<(Instant, Instant)>,
    /// The first and the last refusal of an overload. The gate may open between two.
    overload: Option<(Instant, Instant)>,
    /// When the limit last changed, or could have.
    steered: Option<Instant>,
    shut_until: Option<Instant>,
    needed_until: Option<Instant>,
}

/// One transaction's place in the line, and then inside. Dropping it makes room for the next.
pub struct Place {
    gate: Arc<Gate>,
    number: u64,
}

impl Gates {
    pub fn is_any_narrow(&self) -> bool {
        self.readers.is_narrow() || self.writers.is_narrow()
    }

    /// A new owner has cold caches, and all of the database's clients come at once.
    pub fn note_new_owner(&self) {
        for gate in [&self.readers, &self.writers] {
            let mut state = lock(&gate.state);
            state.narrow(FOR_A_NEW_OWNER, Instant::now());
            gate.is_narrow.store(true, Relaxed);
        }
    }
}

impl Gate {
    /// One that nobody has come to since it was needed is open too.
    fn is_narrow(&self) -> bool {
        self.is_narrow.load(Relaxed) && lock(&self.state).is_needed(Instant::now())
    }

    /// `None` if the gate is open.
    pub fn join(self: &Arc<Self>) -> Option<Place> {
        let (mut state, now) = self.is_narrow.load(Relaxed).then(|| (lock(&self.state), Instant::now()))?;
        if !state.is_needed(now) {
            self.is_narrow.store(false, Relaxed);
            return None;
        }
        Some(Place { gate: self.clone(), number: state.join(now) })
    }

    /// The owner is overloaded, and would not have a process come back sooner than `after`.
    pub fn note_refusal(&self, after: Duration) {
        let mut state = lock(&self.state);
        state.note_refusal(after, Instant::now());
        self.is_narrow.store(true, Relaxed);
        self.has_overload.store(true, Relaxed);
    }

    /// Whether a request that has passed the gate may be waiting in the owner's admission queue, with no refusal to come.
    pub fn overload(&self) -> Option<Cause> {
        let state = self.has_overload.load(Relaxed).then(|| lock(&self.state))?;
        let overload = state.overload_at(Instant::now());
        self.has_overload.store(overload.is_some(), Relaxed);
        overload.map(
            |(first, last)| if last < first + LASTING { Cause::Overload } else { Cause::LastingOverload },
        )
    }
}

impl Place {
    /// Waits for at most `limit`. Fails with the cause if it is still in the line.
    pub fn wait(&self, limit: Duration) -> Result<(), Cause> {
        let look = || lock(&self.gate.state).look(self.number, Instant::now());
        look().or_else(|_| {
            let until_room = lock(&self.gate.state).until_room_for(self.number, Instant::now());
            thread::park_timeout(until_room.map_or(limit, |it| it.min(limit)));
            look()
        })
    }

    /// The owner has let its transaction begin.
    pub fn note_answer(self) {
        lock(&self.gate.state).widen(Instant::now());
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        lock(&self.gate.state).leave(self.number, Instant::now());
    }
}

impl State {
    fn is_needed(&self, now: Instant) -> bool {
        !self.line.is_empty() || self.needed_until.is_some_and(|until| now < until)
    }

    fn narrow(&mut self, limit: f64, now: Instant) {
        (self.limit, self.refused, self.shut_until) = (limit, None, None);
        self.needed_until = Some(now + OPEN_AFTER);
    }

    fn overload_at(&self, now: Instant) -> Option<(Instant, Instant)> {
        self.overload.filter(|(_, last)| now < *last + REMEMBERED)
    }

    fn note_refusal(&mut self, after: Duration, now: Instant) {
        self.overload = Some((self.overload_at(now).map_or(now, |(first, _)| first), now));
        match self.refused.filter(|_| self.is_needed(now)) {
            None => {
                self.narrow(AFTER_A_REFUSAL, now);
                self.refused = Some((now, now));
            }
            Some((_, last)) if now < last + SAME_CROWD => {}
            Some((first, _)) => {
                // With enough processes, even one transaction from each is too many.
                self.shut_until = (self.limit < 2.0).then(|| now + after);
                (self.limit, self.refused) = ((self.limit / 2.0).max(1.0), Some((first, now)));
            }
        }
        self.steered = self.shut_until.max(Some(now));
        self.needed_until = Some(now + after + OPEN_AFTER);
    }

    /// The limit doubles in each round trip until there is a refusal, and in [`DOUBLES_IN`] from then on.
    fn widen(&mut self, now: Instant) {
        let passed =
            self.steered.replace(now).map_or(Duration::ZERO, |then| now.saturating_duration_since(then));
        if self.refused.is_none() {
            self.limit += 1.0;
        } else if !self.line.is_empty() {
            self.limit *= passed.min(ADMITTED_AFTER).div_duration_f64(DOUBLES_IN).exp2();
        }
    }

    fn join(&mut self, now: Instant) -> u64 {
        self.last_number += 1;
        self.line.push_back((self.last_number, thread::current()));
        self.let_in(now);
        self.last_number
    }

    fn look(&mut self, number: u64, now: Instant) -> Result<(), Cause> {
        self.let_in(now);
        match self.refused {
            _ if self.line.front().is_none_or(|(first, _)| *first > number) => Ok(()),
            None => Err(Cause::NewOwner),
            Some((first, _)) if now < first + LASTING => Err(Cause::Overload),
            Some(_) => Err(Cause::LastingOverload),
        }
    }

    /// When time alone will let one in. Only the first in line watches for that, and is woken as it becomes the first.
    fn until_room_for(&self, number: u64, now: Instant) -> Option<Duration> {
        self.line.front().filter(|(first, _)| *first == number)?;
        let admitted = self.inside.first().map(|(_, since)| *since + ADMITTED_AFTER);
        Some(self.shut_until.filter(|until| now < *until).or(admitted)?.saturating_duration_since(now))
    }

    fn leave(&mut self, number: u64, now: Instant) {
        self.inside.retain(|(other, _)| *other != number);
        if let Ok(place) = self.line.binary_search_by_key(&number, |(other, _)| *other) {
            self.line.remove(place);
            self.line.front().filter(|_| place == 0).inspect(|(_, next)| next.unpark());
        }
        self.let_in(now);
    }

    fn let_in(&mut self, now: Instant) {
        let admitted = self.inside.extract_if(.., |(_, since)| now >= *since + ADMITTED_AFTER).count();
        (0..admitted).for_each(|_| self.widen(now));
        let waiting = self.line.len();
        while self.inside.len() < self.limit as usize
            && self.shut_until.is_none_or(|until| now >= until)
            && let Some((number, thread)) = self.line.pop_front()
        {
            self.inside.push((number, now));
            thread.unpark();
        }
        if let Some((_, first)) = self.line.front() {
            if self.line.len() < waiting {
                first.unpark();
            }
            self.needed_until = self.needed_until.max(Some(now + OPEN_AFTER));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Answers all who are inside, and says how many that were.
    fn answer_all(state: &mut State, now: Instant) -> usize {
        let inside = state.inside.clone();
        for (number, _) in &inside {
            state.widen(now);
            state.leave(*number, now);
        }
        inside.len()
    }

    #[test]
    fn the_first_in_line_sleeps_until_time_makes_room() {
        let (mut state, now) = (State::default(), Instant::now());
        state.narrow(1.0, now);
        let numbers = [(); 3].map(|()| state.join(now));
        assert_eq!(numbers.map(|it| state.until_room_for(it, now)), [None, Some(ADMITTED_AFTER), None]);
        state.shut_until = Some(now + OPEN_AFTER);
        state.leave(numbers[0], now);
        assert_eq!(state.until_room_for(numbers[1], now), Some(OPEN_AFTER));
        assert_eq!(state.look(numbers[1], now + OPEN_AFTER), Ok(()));
    }

    fn crowded(mut state: State, now: Instant) -> State {
        (0..100).for_each(|_| _ = state.join(now));
        state
    }

    #[test]
    fn a_new_owner_gets_a_few_at_first_and_twice_as_many_with_each_round_trip() {
        let (now, mut state) = (Instant::now(), State::default());
        state.narrow(FOR_A_NEW_OWNER, now);
        let mut state = crowded(state, now);
        assert_eq!([state.look(4, now), state.look(5, now)], [Ok(()), Err(Cause::NewOwner)]);
        assert_eq!([(); 5].map(|()| answer_all(&mut state, now)), [4, 8, 16, 32, 40]);
        assert!(state.is_needed(now) && !state.is_needed(now + OPEN_AFTER));
    }

    #[test]
    fn refusals_halve_the_limit_and_then_keep_the_process_away_for_as_long_as_they_say() {
        let (mut now, mut state, after) = (Instant::now(), State::default(), Duration::from_millis(700));
        state.note_refusal(after, now);
        let mut state = crowded(state, now);
        let mut refuse_all = || {
            now += SAME_CROWD;
            let inside = state.inside.clone();
            for (number, _) in &inside {
                state.note_refusal(after, now);
                state.leave(*number, now);
            }
            inside.len()
        };
        assert_eq!([(); 5].map(|()| refuse_all()), [8, 4, 2, 1, 0]);
        assert_eq!(state.look(16, now), Err(Cause::LastingOverload));
        assert_eq!(state.look(16, now + after), Ok(()));
    }

    #[test]
    fn after_a_refusal_the_limit_rises_with_time_however_quick_the_answers_are() {
        let (start, mut state) = (Instant::now(), State::default());
        state.note_refusal(Duration::ZERO, start);
        let inside = Vec::from_iter((1..=105).map(|step| {
            let now = start + DOUBLES_IN * step / 100;
            state = crowded(std::mem::take(&mut state), now);
            answer_all(&mut state, now)
        }));
        assert_eq!([inside[10], inside[104]], [8, 16]);
    }

    #[test]
    fn those_who_wait_for_other_writers_do_not_keep_the_rest_out() {
        let (now, mut state) = (Instant::now(), State::default());
        state.note_refusal(Duration::ZERO, now);
        let mut state = crowded(state, now);
        assert_eq!([state.look(9, now), state.look(9, now + ADMITTED_AFTER)], [Err(Cause::Overload), Ok(())]);
    }
}
