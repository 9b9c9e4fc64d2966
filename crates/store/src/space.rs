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

/// Fails if the disk of a folder is known to have fewer bytes free than this.
pub fn check(folder: &Path, needed: u64) -> Result<(), String> {
    match rustix::fs::statvfs(folder) {
        // Some network file systems give no size at all.
        Ok(disk) if disk.f_blocks > 0 && disk.f_bavail.saturating_mul(disk.f_frsize) < needed => {
            Err(format!("the disk is full; free some space at {}", folder.display()))
        }
        _ => Ok(()),
    }
}
