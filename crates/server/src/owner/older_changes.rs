//! What has changed since a snapshot that is older than both the validator's memory and the memtable.
//!
//! A transaction that began under the last owner has such a snapshot, if that owner folded its log as it left. So has a
//! long one beside busy writers. Validation does no I/O, so the pages are looked up in the layers first. If that fails, all
//! that it has read counts as changed.

use std::collections::VecDeque;
use std::time::Duration;

use pagefold_format::{PageSet, Version};
use parking_lot::Mutex;

use super::Owner;

const LOOK_UP_TIMEOUT: Duration = Duration::from_secs(3);
/// For how many ticks an answer is kept, for the transaction's later requests.
const LIFETIME: u8 = 30;
const MOST_BYTES: usize = 1 << 20;
/// What an answer takes besides its pages.
const ENTRY_BYTES: usize = 256;

/// The answers that the layers have given lately, oldest first.
#[derive(Default)]
pub struct OlderChanges(Mutex<VecDeque<Entry>>);

/// At least the pages that changed after `from`, up to `to`.
struct Entry {
    from: Version,
    to: Version,
    pages: PageSet,
    bytes: usize,
    age: u8,
}

impl OlderChanges {
    /// The last version up to which the changes after `from` are known, and at least the pages that changed.
    pub fn after(&self, from: Version) -> Option<(Version, PageSet)> {
        self.0.lock().iter().find(|entry| entry.from == from).map(|entry| (entry.to, entry.pages.clone()))
    }

    fn known_until(&self, from: Version) -> Option<Version> {
        self.0.lock().iter().find(|entry| entry.from == from).map(|entry| entry.to)
    }

    fn add(&self, from: Version, to: Version, pages: PageSet) {
        let bytes = ENTRY_BYTES + pages.serialized_size();
        if bytes > MOST_BYTES {
            return;
        }
        let mut entries = self.0.lock();
        entries.retain(|entry| entry.from != from);
        entries.push_back(Entry { from, to, pages, bytes, age: 0 });
        let mut total: usize = entries.iter().map(|entry| entry.bytes).sum();
        while total > MOST_BYTES {
            total -= entries.pop_front().map_or(total, |entry| entry.bytes);
        }
    }

    pub fn bytes(&self) -> usize {
        self.0.lock().iter().map(|entry| entry.bytes).sum()
    }

    pub fn clear(&self) {
        *self.0.lock() = VecDeque::new();
    }

    pub fn tick(&self) {
        let mut entries = self.0.lock();
        entries.iter_mut().for_each(|entry| entry.age += 1);
        entries.retain(|entry| entry.age <= LIFETIME);
        entries.shrink_to_fit();
    }
}

impl Owner {
    /// The last version that the validator knows nothing of, if the memtable can't tell what changed from `snapshot`
    /// until then.
    pub(super) fn forgotten_since(&self, snapshot: Version) -> Option<Version> {
        if self.history.versions().has_changes_after(snapshot) {
            return None;
        }
        Some(self.status().horizon()).filter(|horizon| snapshot < *horizon)
    }

    /// The same, unless that has been looked up.
    pub(super) fn unknown_since(&self, snapshot: Version) -> Option<Version> {
        let is_known =
            |horizon| self.older_changes.known_until(snapshot).is_some_and(|until| until >= horizon);
        self.forgotten_since(snapshot).filter(|horizon| !is_known(*horizon))
    }

    /// Looks up what validation needs to know of a snapshot, if anything, and if it can.
    pub(super) async fn load_older_changes(&self, snapshot: Version) {
        let Some(horizon) = self.unknown_since(snapshot) else { return };
        // The horizon moves on with each commit, perhaps through versions that the memtable no longer has either.
        let until = horizon.max(self.history.head().version);
        let look_up = async {
            // A version that was lost in a recovery is not what the later ones were made from.
            self.history.versions().commit(snapshot).await?;
            self.history.versions().changed(snapshot, until).await
        };
        if let Ok(Ok(Some(pages))) = tokio::time::timeout(LOOK_UP_TIMEOUT, Box::pin(look_up)).await {
            self.older_changes.add(snapshot, until, pages);
        }
    }
}
