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
mod cut;
mod directory;
#[cfg(test)]
mod fuzz;
mod indexes;
mod lookup;
mod packs;
mod scan;
mod write;

use std::fmt;
use std::ops::Range;

use bytes::Bytes;
use pagefold_format::{DatabaseId, Epoch, Locator, PageNo, PageSet, Timestamp, Version};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

pub(crate) use self::block::Entry;
pub(crate) use self::check::Checker;
pub(crate) use self::cut::Cut;
pub(crate) use self::packs::Packs;
pub(crate) use self::scan::Scan;
pub(crate) use self::write::{Blocking, LayerWriter, PACK_BYTES};
use crate::Commit;
use crate::layer_refs::LayerRef;
use crate::record::CommitMetadata;

/// A layer's name, which is never used again. It is also the folder of its packs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(from = "StoredId", into = "StoredId")]
pub(crate) struct LayerId {
    /// The database that wrote it.
    pub home: DatabaseId,
    pub epoch: Epoch,
    pub serial: u64,
    /// A commit group in the cell that has its packs, unless that is its home's.
    pub host: Option<u16>,
}

/// The top bits of the epoch, which no epoch reaches, are one more than the host.
#[derive(Serialize, Deserialize)]
struct StoredId {
    home: DatabaseId,
    epoch: u64,
    serial: u64,
}

const HOST_SHIFT: u32 = 48;

impl From<StoredId> for LayerId {
    fn from(StoredId { home, epoch, serial }: StoredId) -> Self {
        let host = ((epoch >> HOST_SHIFT) as u16).checked_sub(1);
        Self { home, epoch: Epoch(epoch % (1 << HOST_SHIFT)), serial, host }
    }
}

impl From<LayerId> for StoredId {
    fn from(LayerId { home, epoch, serial, host }: LayerId) -> Self {
        Self { home, epoch: epoch.0 | host.map_or(0, |group| u64::from(group) + 1) << HOST_SHIFT, serial }
    }
}

/// The folder of a database's layers in one cell. The pack store goes by the first id in a name.
pub(crate) fn folder_of(home: DatabaseId, host: Option<u16>) -> String {
    host.map_or_else(|| home.to_string(), |group| format!("{GUESTS}/{}/{home}", Locator::start_of(group)))
}

/// The folder of the layers that are not in their home's own cell.
pub(crate) const GUESTS: &str = "guests";

impl LayerId {
    /// The folder that has its own, and those of its home's other layers in the same cell.
    pub fn parent_folder(&self) -> String {
        folder_of(self.home, self.host)
    }

    pub fn pack_name(&self, pack: u32) -> String {
        format!("{self}/{pack}.pack")
    }

    /// Whether a recovery has copied it in. No owner has this epoch.
    pub fn is_copy(&self) -> bool {
        self.epoch == Epoch(0)
    }

    /// The layer that one of `home`'s packs belongs to.
    pub fn of_pack(home: DatabaseId, host: Option<u16>, name: &str) -> Option<Self> {
        let (epoch, serial) = name.split('/').nth(if host.is_some() { 3 } else { 1 })?.split_once('-')?;
        Some(Self { home, epoch: Epoch(epoch.parse().ok()?), serial: serial.parse().ok()?, host })
    }
}

impl fmt::Display for LayerId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}-{}", self.parent_folder(), self.epoch, self.serial)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Kind {
    /// All that some commits did.
    Changes,
    /// One image of every page that its first commit has, and all that any later ones did. Its lower pages may be in parts.
    Base,
    /// The pages of one large commit. They were written before it had a version, so they carry none, and
    /// the commit itself is the first of the next layer.
    Staged,
    /// A range of the pages of the base that follows it, without the commits.
    Part,
    /// Changes, and an image of every page from before them.
    Full,
    /// What only pinned versions need. See [`crate::pinned`].
    Pinned,
}

/// What some of a layer's stored bytes are, for judging what a collection would free.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Shares {
    /// The images with which a base or a full layer begins.
    pub oldest: u64,
    pub fresh: u64,
    /// Any others that are the last of their pages.
    pub newest: u64,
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
    /// The manifest stores these three apart from the rest.
    #[serde(skip)]
    pub cut: Cut,
    #[serde(skip)]
    pub shares: Shares,
    /// Its only pack, if that is in no store. See [`crate::inline`].
    #[serde(skip)]
    pub inline: Option<Bytes>,
    #[serde(skip)]
    pub reference: LayerRef,
}

impl Layer {
    /// The numbers of its packs. The root is in the last one.
    pub fn packs(&self) -> Range<u32> {
        if self.inline.is_some() { 0..0 } else { self.cut.first_pack..self.root.pack.saturating_add(1) }
    }

    pub fn has_commits(&self) -> bool {
        !matches!(self.kind, Kind::Staged | Kind::Part)
    }

    /// Whether the next layer lies on this one, and does not begin another base.
    pub fn is_continued_by(&self, next: &Self) -> bool {
        self.kind == Kind::Part || !matches!(next.kind, Kind::Base | Kind::Part)
    }

    /// The bytes of the images that it has of one version, if it begins with those.
    pub fn flat_bytes(&self) -> u64 {
        match self.kind {
            Kind::Staged | Kind::Base | Kind::Part if self.first == self.last && self.shares.oldest == 0 => {
                self.bytes
            }
            _ => self.shares.oldest.min(self.bytes),
        }
    }

    /// Tells layers apart by what is in them. Their names do not: a copy has another, and a commit store that has
    /// gone back gives the same out again. A cut does not change it, so a backup can still mend what is left.
    pub fn fingerprint(&self) -> u64 {
        xxh3_64(
            [self.root.hash, self.written_bytes(), self.first.0, self.first_time.0]
                .map(u64::to_le_bytes)
                .as_flattened(),
        )
    }

    pub fn date(&mut self, first: &Commit, last: &Commit) {
        (self.first, self.first_time) = (first.version, first.time);
        (self.last, self.last_time) = (last.version, last.time);
    }

    /// Gives it the versions from one layer's first to another's last.
    pub fn span(&mut self, first: &Self, last: &Self) {
        (self.first, self.first_time) = (first.first, first.first_time);
        (self.last, self.last_time) = (last.last, last.last_time);
    }

    /// The version of a revision that is stored here under `stored`.
    fn version_of(&self, stored: Version) -> Version {
        if self.kind == Kind::Staged { self.first } else { stored }
    }
}

/// The layers from the last base or full layer at or before `version` on. A backup may have put older ones underneath
/// a base, and their pages must not show through where it has none.
pub(crate) fn since_base(layers: &[Layer], version: Version) -> &[Layer] {
    let has_all =
        |layer: &Layer| layer.kind == Kind::Base || layer.kind == Kind::Full && layer.cut == Cut::default();
    let base = layers.iter().rposition(|layer| layer.first <= version && has_all(layer)).unwrap_or(0);
    &layers[base - layers[..base].iter().rev().take_while(|layer| layer.kind == Kind::Part).count()..]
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
pub(crate) type Key = (PageNo, Version);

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
