//! Whether a member's store is its own, or a copy of another's that nobody has checked.
//!
//! A leader sends its whole store to a running member that is far behind, and nobody is asked. That member then has
//! the leader's damage too, so its vote on what a store should hold counts for nothing. etcd puts the copy in the place
//! of the old file. So we note which file is the member's own, and any other is a copy until all three have agreed.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::Result;

use crate::files;

fn note(folder: &Path) -> PathBuf {
    folder.join("own-store")
}

/// Tells a member's store from those that it has had before, if it has one.
pub fn identity(folder: &Path) -> Option<String> {
    let store = std::fs::metadata(folder.join("member/snap/db")).ok()?;
    Some(format!("{} {:?}", store.ino(), store.created().ok()))
}

/// The identity of a member's store, if that is an unchecked copy.
pub fn unchecked_copy(folder: &Path) -> Option<String> {
    let own = files::may_exist(&note(folder)).then(|| noted(folder))?;
    identity(folder).filter(|store| Some(store) != own.as_ref())
}

/// A note that can't be read vouches for no store.
fn noted(folder: &Path) -> Option<String> {
    files::read_checked(&note(folder)).ok().flatten()
}

/// Notes that the store with this identity is as good as the member's own.
pub fn accept(folder: &Path, identity: Option<String>) -> Result<()> {
    match identity {
        Some(_) if identity == noted(folder) => Ok(()),
        Some(identity) => files::write_checked(&note(folder), &identity),
        None => files::remove(&note(folder)),
    }
}

/// For a member whose source has been checked. Whichever store it has once it has caught up is then its own, unless
/// it has an unchecked copy now, which it may turn out to keep.
pub fn accept_next(folder: &Path) -> Result<()> {
    if unchecked_copy(folder).is_none() { accept(folder, None) } else { Ok(()) }
}

/// For a member that has caught up. One that began without a store has made its own, or had its source checked.
pub fn accept_first(folder: &Path) -> Result<()> {
    if files::may_exist(&note(folder)) { Ok(()) } else { accept(folder, identity(folder)) }
}
