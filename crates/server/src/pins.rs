//! The snapshots that clients have open on one database.

use std::collections::HashMap;

use pagefold_history::Pin;

use crate::reply::{Caller, PeerId};

/// How many seconds a pin lasts without being renewed.
const LIFETIME: u8 = 30;

/// Each caller's pin, and its age in ticks.
#[derive(Default)]
pub struct Pins(HashMap<Caller, (Pin, u8)>);

impl Pins {
    /// Replaces or renews a caller's pin.
    pub fn hold(&mut self, caller: Caller, pin: Pin) {
        self.0.insert(caller, (pin, 0));
    }

    pub fn holds(&self, caller: &Caller) -> bool {
        self.0.contains_key(caller)
    }

    pub fn release(&mut self, caller: &Caller) {
        self.0.remove(caller);
    }

    pub fn disconnected(&mut self, peer: PeerId) {
        self.0.retain(|caller, _| caller.peer != peer);
    }

    /// Call it every second. Counting ticks, not time, spares the pins when it is the server that stalls.
    pub fn tick(&mut self) {
        self.0.retain(|_, (_, age)| {
            *age += 1;
            *age <= LIFETIME
        });
    }
}
