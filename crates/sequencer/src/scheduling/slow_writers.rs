//! How long the writers of each tree may be silent.
//!
//! Most writers that fall silent are not worth waiting for. But one that is waiting for a payment service must get through
//! in the end. So one that has lost its turns by silence, and then its attempt, lengthens the lease of the trees in which it
//! had them. That is kept by tree, because its next attempt may come from another connection or process. A frozen process
//! sends no heartbeat, and so does not get that lease.
//!
//! For locks, the lease at first goes only to retries, so that a writer who stalls now and then holds nobody up. But a retry
//! on a new connection, or after a pause, does not say that it is one. So once two have lost in a tree with no such retry
//! between them, it goes to all.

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
    /// By the trees' roots.
    leases: HashMap<PageNo, Lease>,
}

struct Lease {
    length: Duration,
    forgotten_at: Instant,
    /// The last to lose here, until it is heard to try again.
    loser: Option<WriterId>,
    is_for_first_attempts: bool,
}

struct Lapse {
    trees: Vec<PageNo>,
    heard: Instant,
    lease: Duration,
}

impl SlowWriters {
    /// The longest lease that any of some trees has been found to need. The last writer to lose there `may_be_this_one`.
    pub fn lease(
        &self,
        trees: impl Iterator<Item = PageNo>,
        may_be_this_one: bool,
        now: Instant,
    ) -> Duration {
        let known = trees.filter_map(|root| self.leases.get(&root)).filter(|it| now < it.forgotten_at);
        let due = known.filter(|it| may_be_this_one || it.is_for_first_attempts);
        due.map(|it| it.length).max().unwrap_or_default()
    }

    /// A writer that was last heard of then has outstayed this lease, and lost what it had in some trees.
    pub fn lapsed(&mut self, id: WriterId, mut trees: Vec<PageNo>, heard: Instant, lease: Duration) {
        if self.lapses.len() >= MOST_WRITERS {
            self.lapses.clear();
        }
        trees.sort_unstable();
        trees.dedup();
        trees.truncate(MOST_TREES_OF_A_LAPSE);
        self.lapses.entry(id).or_insert(Lapse { trees, heard, lease });
    }

    /// Whether a writer has lost what it held, and not yet its attempt.
    pub fn has_lapsed(&self, id: WriterId) -> bool {
        self.lapses.contains_key(&id)
    }

    /// A writer has lost an attempt.
    pub fn lost(&mut self, id: WriterId, now: Instant) {
        let Some(Lapse { trees, heard, lease }) = self.lapses.remove(&id) else { return };
        // It grows in steps, so that one long pause of one process doesn't have everybody wait out the next.
        let needed = ((now - heard) * MARGIN).min(lease * LEASE_GROWTH).min(LONGEST_LEASE);
        self.leases.retain(|_, it| now < it.forgotten_at);
        for root in trees.into_iter().take(MOST_TREES.saturating_sub(self.leases.len())) {
            let first =
                Lease { length: needed, forgotten_at: now, loser: None, is_for_first_attempts: false };
            let known = self.leases.entry(root).or_insert(first);
            known.is_for_first_attempts |= known.loser.replace(id).is_some();
            // A short pause is no sign that a long lease is still needed.
            if needed >= known.length {
                (known.length, known.forgotten_at) = (needed, now + needed + LEASE_MEMORY);
            }
        }
    }

    /// A writer says that it is trying again after a loss.
    pub fn note_retry(&mut self, id: WriterId) {
        self.leases.values_mut().for_each(|it| _ = it.loser.take_if(|loser| *loser == id));
    }

    /// A writer has begun another transaction.
    pub fn forget(&mut self, id: WriterId) {
        self.lapses.remove(&id);
    }
}
