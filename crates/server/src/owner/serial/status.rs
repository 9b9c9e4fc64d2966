//! What the serial part tells others without a visit. Admission asks this, and so never waits for a commit to be judged.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU64};

use pagefold_format::Version;
use pagefold_sequencer::WriterId;
use parking_lot::RwLock;

use super::{Phase, State};
use crate::access::caller::{Caller, PeerId};

/// The state as the last visit has left it. It is published before any answer that the visit has decided is sent.
#[derive(Default)]
pub struct Status {
    phase: AtomicU8,
    is_full: AtomicBool,
    horizon: AtomicU64,
    /// Each with whether its reservation is a predicate lock.
    holders: List<(WriterId, bool)>,
    invited: List<Caller>,
}

/// A list that is nearly always empty, and then takes no lock. Otherwise its lock is held only to copy or search it.
struct List<T> {
    has_items: AtomicBool,
    items: RwLock<Vec<T>>,
}

impl<T> Default for List<T> {
    fn default() -> Self {
        Self { has_items: false.into(), items: RwLock::default() }
    }
}

impl<T> List<T> {
    fn has(&self, fits: impl Fn(&T) -> bool) -> bool {
        self.has_items.load(Acquire) && self.items.read().iter().any(fits)
    }

    fn replace(&self, new: impl Iterator<Item = T>) {
        let mut new = new.peekable();
        if new.peek().is_some() || self.has_items.load(Relaxed) {
            let mut items = self.items.write();
            items.clear();
            items.extend(new);
            self.has_items.store(!items.is_empty(), Release);
        }
    }
}

impl Status {
    /// Whether the owner takes requests.
    pub fn is_serving(&self) -> bool {
        self.phase.load(Acquire) == Phase::Serving as u8
    }

    pub fn is_stopped(&self) -> bool {
        self.phase.load(Acquire) == Phase::Stopped as u8
    }

    /// Whether so many writers are under way that new ones are to wait in the admission queue.
    pub fn is_full(&self) -> bool {
        self.is_full.load(Relaxed)
    }

    /// The last version whose changes the validator does not remember.
    pub fn horizon(&self) -> Version {
        Version(self.horizon.load(Acquire))
    }

    /// Whether a caller has the exclusive lock or a predicate lock.
    pub fn has_reservation(&self, caller: Caller) -> bool {
        self.holders.has(|(holder, _)| *holder == caller.into())
    }

    pub fn has_predicate_lock(&self, caller: Caller) -> bool {
        self.holders.has(|held| *held == (caller.into(), true))
    }

    /// Whether any of a process's writers has a reservation.
    pub fn has_holder_on(&self, peer: PeerId) -> bool {
        self.holders.has(|(holder, _)| holder.link == peer.0)
    }

    pub fn has_holders(&self) -> bool {
        self.holders.has_items.load(Acquire)
    }

    /// Whether a caller has been asked to describe the predicate lock that it has from the last owner.
    pub fn has_invited(&self, caller: Caller) -> bool {
        self.invited.has(|invited| *invited == caller)
    }

    /// Every reactor reads these words, so each is written only if it has changed.
    pub(super) fn publish(&self, state: &mut State) {
        let (validator, is_full) = (state.sequencer.validator(), state.sequencer.is_full());
        if self.phase.load(Relaxed) != state.phase as u8 {
            self.phase.store(state.phase as u8, Release);
        }
        if self.is_full() != is_full {
            self.is_full.store(is_full, Relaxed);
        }
        if self.horizon() != validator.horizon() {
            self.horizon.store(validator.horizon().0, Release);
        }
        // The exclusive lock has no other reservation beside it.
        let reservations = &validator.reservations;
        let are_predicates =
            reservations.holders().next().is_some_and(|first| reservations.has_predicate_lock(first));
        self.holders.replace(reservations.holders().map(|holder| (holder, are_predicates)));
        if let Some(invited) = state.lock_recovery.changed_invitations() {
            self.invited.replace(invited);
        }
    }
}
