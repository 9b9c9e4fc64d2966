//! What the scheduler knows of one writer, and how long it may stay silent.

use std::time::{Duration, Instant};

use pagefold_format::{PageNo, Version};

use super::WriterId;

use super::tuning::silence::{MOST_DOUBLINGS, MOST_LEASES, WHEN_EXCLUSIVE};

/// The leaves that are remembered of one writer. They are only a sample, and it can ask for any number.
const MOST_LEAVES: usize = 1024;

/// A transaction that writes, or may.
pub struct Writer {
    pub losses: u8,
    pub since: Instant,
    pub state: State,
    /// The class in whose concurrency limit it has a permit.
    pub permit: Option<PageNo>,
    pub page_locks: Vec<PageNo>,
    /// The leaves that it asked for, each with its tree.
    pub leaves: Vec<(PageNo, PageNo)>,
    /// Those who have been made to wait behind it, in order. Some may have stopped waiting since.
    pub followers: Vec<WriterId>,
    pub is_committing: bool,
    /// Whether it has a reservation. Validation decides when that lapses.
    pub is_reserved: bool,
    /// Whether it is to go on without the lock that it waits for, since that would be a deadlock.
    pub skips_next_lock: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum State {
    Running { heard: Instant },
    Waiting { at: Place, since: Instant },
    Saving(Version),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Place {
    EntryQueue,
    ConcurrencyLimit(PageNo),
    PageLock {
        page: PageNo,
        tree: PageNo,
    },
    /// To commit, for one who is alone to finish.
    Exit,
    /// For the next durable write.
    Log,
    /// For another writer to move on.
    Behind(WriterId, Wait),
    /// For somebody to take the rowid allocation before its own.
    ReleasedAllocation,
}

/// What one writer has that another waits for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Wait {
    /// A range of the tree that has this root.
    Lock(PageNo),
    /// A rowid allocation for the table that has this root.
    RowidAllocation(PageNo),
    /// A page lock on a page that the other's changes would rewrite.
    Page,
    /// A reservation, or a commit that waits for one to end.
    Reservation,
}

impl Writer {
    /// Remembers a leaf that it has asked for, and that leaf's tree.
    pub fn note_leaf(&mut self, leaf: PageNo, tree: PageNo) {
        if self.leaves.len() < MOST_LEAVES {
            self.leaves.push((leaf, tree));
        }
    }

    pub fn has_lapsed(&self, lease: Duration, is_sole: bool, now: Instant) -> bool {
        let State::Running { heard } = self.state else { return false };
        let lease = lease * (1 << self.losses.min(MOST_DOUBLINGS));
        if self.is_reserved {
            false
        } else if is_sole {
            now > heard + lease.max(WHEN_EXCLUSIVE).max(heard - self.since)
        } else {
            now > heard + lease || now > self.since + lease * MOST_LEASES
        }
    }
}
