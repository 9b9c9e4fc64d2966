//! The snapshots that clients have open on one database.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use pagefold_history::Pin;
use pagefold_protocol::Refusal;

use crate::access::budget::{Budget, Charge};
use crate::access::caller::{Caller, PeerId};

/// How many seconds a caller's pin lasts without being renewed.
const LIFETIME: u8 = 30;
/// How many seconds a new snapshot is kept unasked. A client asks within half of that.
const GRACE: u8 = 8;
/// A process has pinned all that it began this many ticks before its newest snapshot.
const UNPINNED: u8 = GRACE / 2 + 1;
/// A client chooses its handles, so without a limit it could make a pin for each of billions.
const MOST_HELD: usize = 100_000;
/// What one is charged. That is several times its size, so that a tenant has too few to slow the tick.
const HELD_BYTES: usize = 512;

/// Pins, each with its age in ticks.
#[derive(Default)]
pub struct Pins {
    held: HashMap<Caller, (Pin, u8, Charge)>,
    /// The first snapshot handed out in each tick. A pin keeps later versions too, so that covers the rest.
    recent: VecDeque<(Pin, u8)>,
    /// The processes that have yet to say that they need none of those, with the ticks since they last began. They may be paused.
    unsettled: HashMap<PeerId, u8>,
}

impl Pins {
    /// Replaces or renews a caller's pin, which never fails, or else makes one at its tenant's expense.
    pub fn pin_snapshot(&mut self, caller: Caller, pin: Pin, budget: &Arc<Budget>) -> Result<(), Refusal> {
        let charge = match self.held.remove(&caller) {
            Some((.., charge)) => Some(charge),
            None => budget.charge(HELD_BYTES).filter(|_| self.held.len() < MOST_HELD),
        };
        let charge = charge.ok_or_else(|| Refusal::Later("too many snapshots are open".into()))?;
        self.held.insert(caller, (pin, 0, charge));
        Ok(())
    }

    /// Keeps the newest version for a few seconds.
    pub fn pin_snapshot_briefly<E>(&mut self, pin: impl FnOnce() -> Result<Pin, E>) -> Result<(), E> {
        if self.recent.back().is_none_or(|(_, age)| *age > 0) {
            self.recent.push_back((pin()?, 0));
        }
        Ok(())
    }

    /// A process is taking a snapshot, and will say when it has pinned or ended that.
    pub fn unsettle(&mut self, peer: PeerId) {
        self.unsettled.insert(peer, 0);
    }

    pub fn settle(&mut self, peer: PeerId) {
        self.unsettled.remove(&peer);
    }

    /// How much longer those brief pins last that may be older than `window`, if no process is paused.
    pub fn brief_beyond(&self, window: Duration) -> Duration {
        let mut ages = self.recent.iter().rev().map(|(_, age)| u64::from(*age));
        let youngest = ages.find(|age| age + 2 > window.as_secs());
        Duration::from_secs(youngest.map_or(0, |age| u64::from(GRACE + 2).saturating_sub(age)))
    }

    pub fn holds(&self, caller: &Caller) -> bool {
        self.held.contains_key(caller)
    }

    pub fn is_empty(&self) -> bool {
        self.held.is_empty() && self.recent.is_empty()
    }

    pub fn release(&mut self, caller: &Caller) {
        self.held.remove(caller);
    }

    /// Call it every second. Counting ticks, not time, spares the pins when it is the server that stalls.
    pub fn tick(&mut self) {
        self.held.values_mut().for_each(|(_, age, _)| *age += 1);
        self.recent.iter_mut().for_each(|(_, age)| *age += 1);
        self.held.retain(|_, (_, age, _)| *age <= LIFETIME);
        self.held.shrink_to(2 * self.held.len());
        self.unsettled.values_mut().for_each(|age| *age += 1);
        self.unsettled.retain(|_, age| *age <= LIFETIME + UNPINNED);
        self.unsettled.shrink_to(2 * self.unsettled.len());
        let oldest = self.unsettled.values().map(|age| age + UNPINNED).fold(GRACE, u8::max);
        self.recent.retain(|(_, age)| *age <= oldest);
    }
}
