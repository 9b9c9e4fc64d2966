//! A layer: every page version in a range of commits, as a shallow tree of blocks in immutable packs.
//!
//! ```text
//!   Layer ── Root ─┬─ Directory (one in each pack) ── PageBlock ...    sorted by page, then version
//!                  └─ CommitBlock ...                                  sorted by version
//! ```
//!
//! A block is named by an [`Extent`], which carries its hash. So every byte that is read is checked
//! against a chain of hashes that starts in the commit store.

mod block;
mod check;
#[cfg(test)]
mod fuzz;
mod indexes;
mod lookup;
mod packs;
mod scan;
mod write;

use std::fmt;

use pagefold_format::{DatabaseId, Epoch, PageNo, PageSet, Timestamp, Version};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

pub(crate) use self::block::Entry;
pub(crate) use self::check::Checker;
pub(crate) use self::packs::Packs;
pub(crate) use self::scan::Scan;
pub(crate) use self::write::LayerWriter;
use crate::Commit;
use crate::layer_refs::LayerRef;
use crate::record::CommitMetadata;

/// A layer's name, which is never used again. It is also the folder of its packs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct LayerId {
    /// The database that wrote it.
    pub home: DatabaseId,
    pub epoch: Epoch,
    pub serial: u64,
}

impl LayerId {
    pub fn pack_name(&self, pack: u32) -> String {
        format!("{self}/{pack}.pack")
    }

    /// Whether a recovery has copied it in. No owner has this epoch.
    pub fn is_copy(&self) -> bool {
        self.epoch == Epoch(0)
    }

    /// The layer that one of `home`'s packs belongs to.
    pub fn of_pack(home: DatabaseId, name: &str) -> Option<Self> {
        let (epoch, serial) = name.split('/').nth(1)?.split_once('-')?;
        Some(Self { home, epoch: Epoch(epoch.parse().ok()?), serial: serial.parse().ok()? })
    }
}

impl fmt::Display for LayerId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}-{}", self.home, self.epoch, self.serial)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Kind {
    /// All that some commits did.
    Changes,
    /// One image of every page that the oldest commit has.
    Base,
    /// The pages of one large commit. They were written before it had a version, so they carry none, and
    /// the commit itself is the first of the next layer.
    Staged,
}

/// A layer, as the manifest or the log names it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Layer {
    pub id: LayerId,
    pub kind: Kind,
    pub first: Version,
    pub first_time: Timestamp,
    /// In a fork's manifest this may be short of what the packs hold. The rest is not the fork's.
    pub last: Version,
    pub last_time: Timestamp,
    /// The size of its packs.
    pub bytes: u64,
    pub root: Extent,
    #[serde(skip)]
    pub reference: LayerRef,
}

impl Layer {
    /// The root is in the last one.
    pub fn pack_count(&self) -> u32 {
        self.root.pack.saturating_add(1)
    }

    /// Tells layers apart by what is in them. Their names do not: a copy has another, and a commit store that has
    /// gone back gives the same out again.
    pub fn fingerprint(&self) -> u64 {
        xxh3_64(
            [self.root.hash, self.bytes, self.first.0, self.first_time.0]
                .map(u64::to_le_bytes)
                .as_flattened(),
        )
    }

    pub fn date(&mut self, first: &Commit, last: &Commit) {
        (self.first, self.first_time) = (first.version, first.time);
        (self.last, self.last_time) = (last.version, last.time);
    }

    /// The version of a revision that is stored here under `stored`.
    fn version_of(&self, stored: Version) -> Version {
        if self.kind == Kind::Staged { self.first } else { stored }
    }
}

/// The layers from the last base at or before `version` on. A backup may have put older ones underneath a base, and
/// their pages must not show through where it has none.
pub(crate) fn since_base(layers: &[Layer], version: Version) -> &[Layer] {
    let base = layers.iter().rposition(|layer| layer.kind == Kind::Base && layer.first <= version);
    &layers[base.unwrap_or(0)..]
}

/// Where a block is, and what it must be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Extent {
    pack: u32,
    offset: u32,
    length: u32,
    /// Its length once decompressed.
    raw_length: u32,
    /// XXH3 of the stored bytes.
    hash: u64,
}

/// What a layer's revisions are sorted by.
type Key = (PageNo, Version);

/// A layer's table of contents.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Root {
    /// The pages that have a revision here.
    pub pages: PageSet,
    /// Those of them that have one which stands alone.
    pub replaced: PageSet,
    /// Those of them that have one which frees the page.
    pub freed: PageSet,
    /// The pages that the commits here wrote, freed or dropped.
    pub touched: PageSet,
    /// The highest version that a revision is stored under.
    pub newest: Version,
    /// Each pack's directory, by its first key.
    directories: Vec<(Key, Extent)>,
    /// The commit blocks, by their first commits.
    pub commits: Vec<(Version, Timestamp, Extent)>,
}

/// One pack's page blocks, by their first keys.
#[derive(Debug, Serialize, Deserialize)]
struct Directory(Vec<(Key, Extent)>);

/// Consecutive commits.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct CommitBlock {
    /// The free pages before the first of them.
    pub free: PageSet,
    pub commits: Vec<CommitMetadata>,
}
