//! The reserve on a disk that holds a store.
//!
//! A disk that fills in the middle of a write leaves its outcome in doubt, and reading and deleting take space too. So
//! commits stop first, while the log can still be folded. Then folds and merges stop. Collection goes on longer, since it
//! writes some packs in order to delete others. The rest is for leases, deletions and the small records of a drop.

use std::path::Path;

/// What commits leave free, beside the reserve for collection.
pub const LEFT_BY_COMMITS: u64 = 16 << 20;
/// What packs do.
pub(crate) const LEFT_BY_PACKS: u64 = 6 << 20;

/// The size of a disk or of a cell, and how much of it is free.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Space {
    /// In bytes.
    pub size: u64,
    /// In bytes.
    pub free: u64,
}

impl Space {
    /// That of a store which gives no size.
    pub const UNLIMITED: Self = Self { size: u64::MAX, free: u64::MAX };

    /// That of a cell which is being retired.
    pub const CLOSED: Self = Self { size: 0, free: 0 };

    /// Whether it has a size.
    pub fn is_limited(&self) -> bool {
        self.size < u64::MAX
    }

    /// In bytes.
    pub fn used(&self) -> u64 {
        self.size.saturating_sub(self.free)
    }

    /// Whether new data should go elsewhere, if it can.
    pub fn is_nearly_full(&self) -> bool {
        self.for_layers() <= self.size / 10
    }

    /// How much more collection may write.
    pub fn for_collection(&self) -> u64 {
        self.free.saturating_sub(LEFT_BY_PACKS)
    }

    /// How much more folds and merges may.
    pub fn for_layers(&self) -> u64 {
        self.for_collection().saturating_sub(self.reserve())
    }

    /// Collection can do with three packs, and is quicker with more.
    fn reserve(&self) -> u64 {
        (self.size / 256).clamp(28 << 20, 256 << 20).min(self.size / 8)
    }
}

/// That of a folder's disk. Some network file systems give no size at all.
pub fn of(folder: &Path) -> Option<Space> {
    let disk = rustix::fs::statvfs(folder).ok().filter(|disk| disk.f_blocks > 0)?;
    let [size, free] = [disk.f_blocks, disk.f_bavail].map(|blocks| blocks.saturating_mul(disk.f_frsize));
    Some(Space { size, free })
}

/// Fails if the disk of a folder is known to have fewer bytes free than this.
pub fn check(folder: &Path, needed: u64) -> Result<(), String> {
    unless_short(folder, |_| needed)
}

fn unless_short(folder: &Path, needed: impl Fn(Space) -> u64) -> Result<(), String> {
    match of(folder) {
        Some(disk) if disk.free < needed(disk) => {
            Err(format!("the disk is full; free some space at {}", folder.display()))
        }
        _ => Ok(()),
    }
}

/// Fails if a folder's disk has no room for another commit, beside the log that is still to be folded.
pub fn check_for_commit(folder: &Path, unfolded: u64) -> Result<(), String> {
    unless_short(folder, |disk| LEFT_BY_COMMITS + disk.reserve() + unfolded)
}
