//! Who runs when.

use std::sync::{Condvar, Mutex};
use std::thread;
use std::time::Duration;

use fastrand::Rng;

/// How a round's connections are interleaved.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Order {
    /// One runs at a time, and the seed says which.
    Seeded,
    /// All run at once, and pause in real time.
    Free,
}

/// A clock that stands still while an actor runs, and jumps to the end of the next pause when none does.
pub struct Pauses {
    order: Order,
    state: Mutex<State>,
    bells: Vec<Condvar>,
}

struct State {
    rng: Rng,
    /// When each actor's pause ends, unless it has left. The earliest is running.
    due: Vec<Option<u64>>,
}

/// An actor's presence. The others go on when it is dropped, even by a panic.
pub struct Presence<'a>(&'a Pauses, usize);

impl Pauses {
    pub fn new(order: Order, actors: usize, rng: Rng) -> Self {
        let state = Mutex::new(State { rng, due: vec![Some(0); actors] });
        Self { order, state, bells: (0..actors).map(|_| Condvar::new()).collect() }
    }

    pub fn enter(&self, actor: usize) -> Presence<'_> {
        self.resume_after(actor, Some(0));
        Presence(self, actor)
    }

    /// Pauses an actor once in so many calls. Most pauses are short, and a few outlast many transactions.
    pub fn pause(&self, actor: usize, one_in: u32) {
        let length = {
            let rng = &mut self.state.lock().unwrap().rng;
            if rng.u32(..one_in) > 0 {
                return;
            }
            let longest = if rng.u32(..300) == 0 { 600 } else { 10 };
            rng.u64(..longest)
        };
        match self.order {
            Order::Seeded => self.resume_after(actor, Some(length)),
            Order::Free => thread::sleep(Duration::from_micros(20 * length)),
        }
    }

    fn resume_after(&self, actor: usize, length: Option<u64>) {
        if self.order == Order::Free {
            return;
        }
        let mut state = self.state.lock().unwrap();
        state.due[actor] = state.due[actor].zip(length).map(|(now, length)| now + length);
        if let Some(next) = state.running() {
            self.bells[next].notify_one();
        }
        if length.is_some() {
            drop(self.bells[actor].wait_while(state, |state| state.running() != Some(actor)));
        }
    }
}

impl State {
    fn running(&self) -> Option<usize> {
        self.due
            .iter()
            .zip(0..)
            .filter_map(|(due, actor)| Some(((*due)?, actor)))
            .min()
            .map(|(_, actor)| actor)
    }
}

impl Drop for Presence<'_> {
    fn drop(&mut self) {
        self.0.resume_after(self.1, None);
    }
}
