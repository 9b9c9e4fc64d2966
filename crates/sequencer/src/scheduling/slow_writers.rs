//! How long the writers of each tree may be silent.
//!
//! Most writers that fall silent are not worth waiting for. But one that is waiting for a payment service must get through
//! in the end. So one that has lost its turns by silence, and then its attempt, lengthens the lease of the trees in which it
//! had them. That is kept by tree, because its next attempt may come from another connection or process. A frozen process
//! sends no heartbeat, and so does not get that lease.

use std::time::{Duration, Instant};

use foldhash::HashMap;
use pagefold_format::PageNo;

use super::tuning::silence::{LEASE_GROWTH, LEASE_MEMORY, LONGEST_LEASE, MARGIN};
use super::{MOST_WRITERS, WriterId};

/// A client chooses these.
const MOST_TREES: usize = 4096;
const MOST_TREES_OF_A_LAPSE: usize = 32;

#[derive(Default)]
pub struct SlowWriters {
    /// The writers that have lost their turns, and whose transactions are still open.
    lapses: HashMap<WriterId, Lapse>,
    /// By the trees' roots, each with the time at which it is forgotten.
    leases: HashMap<PageNo, (Duration, Instant)>,
}

struct Lapse {
    trees: Vec<PageNo>,
    heard: Instant,
    lease: Duration,
}

impl SlowWriters {
    /// The longest lease that any of some trees has been found to need.
    pub fn lease(&self, trees: impl Iterator<Item = PageNo>, now: Instant) -> Duration {
        let known = trees.filter_map(|root| self.leases.get(&root)).filter(|(_, until)| now < *until);
        known.map(|(lease, _)| *lease).max().unwrap_or_default()
    }

    /// A writer that was last heard of then has outstayed this lease, and lost what it had in some trees.
    pub fn lapsed(&mut self, id: WriterId, mut trees: Vec<PageNo>, heard: Instant, lease: Duration) {
        if self.lapses.len() >= MOST_WRITERS {
            self.lapses.clear();
        }
        trees.truncate(MOST_TREES_OF_A_LAPSE);
        self.lapses.entry(id).or_insert(Lapse { trees, heard, lease });
    }

    /// A writer has lost an attempt.
    pub fn lost(&mut self, id: WriterId, now: Instant) {
        let Some(Lapse { trees, heard, lease }) = self.lapses.remove(&id) else { return };
        // It grows in steps, so that one long pause of one process doesn't have everybody wait out the next.
        let needed = ((now - heard) * MARGIN).min(lease * LEASE_GROWTH).min(LONGEST_LEASE);
        self.leases.retain(|_, (_, until)| now < *until);
        for root in trees.into_iter().take(MOST_TREES.saturating_sub(self.leases.len())) {
            let known = self.leases.entry(root).or_insert((needed, now));
            // A short pause is no sign that a long lease is still needed.
            if needed >= known.0 {
                *known = (needed, now + needed + LEASE_MEMORY);
            }
        }
    }

    /// A writer has begun another transaction.
    pub fn forget(&mut self, id: WriterId) {
        self.lapses.remove(&id);
    }
}
