//! The reserve on a disk that holds a store.
//!
//! A disk that fills in the middle of a write leaves its outcome in doubt, and reading and deleting take space too. So
//! commits stop first. Packs go on a little longer, since collection writes some in order to delete others. The rest
//! is for leases, deletions and the small records of a drop.

use std::path::Path;

/// What commits leave free.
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

/// That of a folder's disk. Some network file systems give no size at all.
pub fn of(folder: &Path) -> Option<Space> {
    let disk = rustix::fs::statvfs(folder).ok().filter(|disk| disk.f_blocks > 0)?;
    let [size, free] = [disk.f_blocks, disk.f_bavail].map(|blocks| blocks.saturating_mul(disk.f_frsize));
    Some(Space { size, free })
}

/// Fails if the disk of a folder is known to have fewer bytes free than this.
pub fn check(folder: &Path, needed: u64) -> Result<(), String> {
    match of(folder) {
        Some(disk) if disk.free < needed => {
            Err(format!("the disk is full; free some space at {}", folder.display()))
        }
        _ => Ok(()),
    }
}
