//! How much a database may still write to the pack store.

use pagefold_store::space::{self, Space};

use crate::{Error, History};

impl History {
    fn space(&self) -> Option<Space> {
        self.archive.packs.store.space(self.archive.options.locator.group_of(self.id))
    }

    /// For folds and merges.
    pub(crate) fn room(&self) -> u64 {
        self.space().map_or(u64::MAX, |space| space.for_layers())
    }

    pub(crate) fn require_room(&self, bytes: u64) -> Result<(), Error> {
        let full = || Error::Unavailable("the disk is full; free some space in the pack store".into());
        (bytes <= self.room()).then_some(()).ok_or_else(full)
    }

    /// Whether commits are refused for that, or soon will be.
    pub(crate) fn is_short_of_room(&self) -> bool {
        self.room() < space::LEFT_BY_COMMITS + self.archive.unfolded(self.id)
    }

    /// For collection, which has a reserve.
    pub(crate) fn room_to_collect(&self) -> u64 {
        self.space().map_or(u64::MAX, |space| space.for_collection())
    }
}
