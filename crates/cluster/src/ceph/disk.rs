//! An OSD's disk while the OSD is stopped: whose it is, whether it is damaged, and making a new one.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use uuid::Uuid;

use super::map::{OsdId, OsdMap};
use super::{SETUP_LIMIT, program};
use crate::node::Node;
use crate::process::ToolFailure;
use crate::{files, process};

/// BlueStore needs this much for itself and a little data.
pub const SMALLEST_BYTES: u64 = 5 << 30;
pub const FOREIGN: &str = "its disk has data that these monitors know nothing of, so it is kept as it is; \
    see \"All three monitors' disks are gone\" in docs/operations.md";

/// Says which monitors the disk has served. New ones give out the same ids and UUIDs again, so those can't tell.
fn note(node: &Node) -> PathBuf {
    node.folder().join("monitors")
}

/// For an OSD that is up.
pub fn note_monitors(node: &Node, map: &OsdMap) -> Result<()> {
    match &map.created {
        Some(created) if !has_been_used(node) => files::write_checked(&note(node), created),
        _ => Ok(()),
    }
}

/// Whether the disk is known to have been up.
pub fn has_been_used(node: &Node) -> bool {
    files::read_checked(&note(node)).is_some()
}

/// Fails if the disk has served other monitors than these.
pub fn check_not_foreign(node: &Node, map: &OsdMap) -> Result<()> {
    let served = files::read_checked(&note(node)).zip(map.created.as_ref());
    ensure!(served.is_none_or(|(served, these)| served == *these), FOREIGN);
    Ok(())
}

/// Reads the whole disk. Gives nothing if that takes too long.
pub async fn is_damaged(node: &Node) -> Option<bool> {
    let mut check = program(node, "ceph-bluestore-tool");
    check.args(["fsck", "--deep", "1", "--no-mon-config", "--path"]).arg(node.folder());
    match process::output(&mut check, SETUP_LIMIT).await {
        Ok(_) => Some(false),
        // A machine that is short of something fails with any disk, and so with a new one too.
        Err(why) if why.is::<ToolFailure>() => Some(try_formatting(node).await.is_ok()),
        Err(_) => None,
    }
}

async fn try_formatting(node: &Node) -> Result<()> {
    let scratch = files::scratch_in(&node.folder())?;
    format(node, scratch.path(), 0, Uuid::new_v4(), SMALLEST_BYTES).await
}

/// Makes a disk in an empty folder.
pub async fn format(node: &Node, folder: &Path, id: OsdId, uuid: Uuid, bytes: u64) -> Result<()> {
    let mut format = program(node, "ceph-osd");
    format.args(["--mkfs", "--no-mon-config", "--id", &id.to_string(), "--osd-uuid", &uuid.to_string()]);
    format.arg(format!("--bluestore-block-size={bytes}")).arg("--osd-data").arg(folder);
    process::output(&mut format, SETUP_LIMIT).await.map(drop)
}
