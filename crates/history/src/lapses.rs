//! The durable record of which predicate locks with loose `AUTOINCREMENT` ids have lapsed.
//!
//! Once such a lock has lapsed, another row may take one of its ids and be deleted again, which leaves no trace. So its
//! holder must never get it back. Locks are ordered by the epoch of the owner that granted them, and by no clock.

use std::collections::BTreeSet;

use pagefold_format::{DatabaseId, Epoch};
use serde::{Deserialize, Serialize};

use crate::{Error, History};

/// The name of one such lock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct IdLock {
    /// That of the owner which granted it.
    pub epoch: Epoch,
    /// That of its holder's connection.
    pub handle: u32,
    /// Its first ids come after this.
    pub max_rowid: i64,
}

/// What one owner knows. It replaces what the earlier ones knew.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LapseRecord {
    /// A recovery gives a database another id, and starts its epochs again.
    database: DatabaseId,
    epoch: Epoch,
    /// The earlier owners' locks that have been given back. All others of theirs have lapsed.
    restored: BTreeSet<IdLock>,
    /// Those of its own that have lapsed.
    lapsed: BTreeSet<IdLock>,
}

impl LapseRecord {
    /// That of an owner which has given back nothing.
    pub fn new(database: DatabaseId, epoch: Epoch) -> Self {
        Self { database, epoch, restored: BTreeSet::new(), lapsed: BTreeSet::new() }
    }

    /// An earlier owner's lock has been given back.
    pub fn note_restored(&mut self, lock: IdLock) {
        self.restored.insert(lock);
    }

    /// None of those counts any more.
    pub fn forget_restored(&mut self) {
        self.restored.clear();
    }

    /// A lock has ended without its holder's knowledge.
    pub fn note_lapsed(&mut self, lock: IdLock) {
        self.restored.remove(&lock);
        self.lapsed.extend(Some(lock).filter(|it| it.epoch == self.epoch));
    }

    /// How many of its own have.
    pub fn count_lapsed(&self) -> usize {
        self.lapsed.len()
    }

    fn has_lapsed(&self, lock: IdLock) -> bool {
        self.lapsed.contains(&lock) || lock.epoch < self.epoch && !self.restored.contains(&lock)
    }
}

impl History {
    /// Whether the stored record says that a lock has lapsed.
    pub fn has_lapsed(&self, lock: IdLock) -> bool {
        self.manifest().extras.lapses.as_ref().is_some_and(|it| it.database == self.id && it.has_lapsed(lock))
    }

    /// Replaces that record.
    pub async fn store_lapses(&self, record: LapseRecord) -> Result<(), Error> {
        self.publish(|manifest| manifest.extras.lapses = Some(record)).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lock_has_lapsed_if_its_own_owner_says_so_or_a_later_one_has_not_kept_it() {
        let lock = |epoch, handle| IdLock { epoch: Epoch(epoch), handle, max_rowid: 7 };
        let mut record = LapseRecord::new(DatabaseId(1), Epoch(5));
        [lock(3, 1), lock(4, 2)].into_iter().for_each(|it| record.note_restored(it));
        [lock(4, 2), lock(5, 3)].into_iter().for_each(|it| record.note_lapsed(it));
        assert!([lock(4, 1), lock(4, 2), lock(5, 3)].iter().all(|it| record.has_lapsed(*it)));
        assert!(![lock(3, 1), lock(5, 1), lock(6, 3)].iter().any(|it| record.has_lapsed(*it)));
    }
}
