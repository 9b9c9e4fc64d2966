//! What a round can put to the test besides ordinary transactions.

use serde::{Deserialize, Serialize};

/// Something that goes on beside the clients and the faults. A round that names one fails if it never happened.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, clap::ValueEnum)]
pub enum Feature {
    /// `pagefold move` hands databases to other servers
    Moves,
    /// Large transactions change one table while others write the rest
    TreeLocks,
    /// Indexes are built while others write their tables
    OnlineIndexes,
    /// Writers take ids under `ids ordered`
    OrderedIds,
    /// `pagefold changes` feeds a copy, and is killed, stopped and paused
    Feed,
    /// `pagefold migrate` runs beside writers, twice at once, and is killed; SQL clients change their schema
    Migrations,
    /// `pagefold gc --purge` rewrites the oldest layers
    Purges,
    /// `pagefold move --cell` moves histories between two cells, which keep their packs in folders
    Cells,
    /// A second cluster follows the first, and is promoted under load
    Promotion,
    /// The same, but the first is killed beforehand, and comes back afterwards
    LostSource,
    /// Every database has two relays, which get faults of their own
    Relays,
}

impl Feature {
    /// Those that need no other cluster than the usual one.
    pub const USUAL: [Self; 7] = [
        Self::Moves,
        Self::TreeLocks,
        Self::OnlineIndexes,
        Self::OrderedIds,
        Self::Feed,
        Self::Migrations,
        Self::Purges,
    ];
}
