//! An OSD's disk while the OSD is stopped: whose it is, whether it is damaged, and making a new one.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use uuid::Uuid;

use super::map::{OsdId, OsdMap};
use super::{SETUP_LIMIT, program};
use crate::erasure::Evidence;
use crate::node::Node;
use crate::process::ToolFailure;
use crate::{control, files, process};

/// BlueStore needs this much for itself and a little data.
pub const SMALLEST_BYTES: u64 = 5 << 30;
pub const FOREIGN: &str = "its disk has data that these monitors know nothing of, so it is kept as it is; \
    see \"All three monitors' disks are gone\" in docs/repairs.md";

/// Says which monitors the disk has served. New ones give out the same ids and UUIDs again, so those can't tell.
fn note(node: &Node) -> PathBuf {
    node.folder().join("monitors")
}

/// For an OSD that is up.
pub fn note_monitors(node: &Node, map: &OsdMap) -> Result<()> {
    match &map.created {
        Some(created) if files::read_checked(&note(node))?.is_none() => {
            files::write_checked(&note(node), created)
        }
        _ => Ok(()),
    }
}

/// Whether the disk has been up, as it may have if that can't be read.
pub fn has_been_used(node: &Node) -> bool {
    files::may_exist(&note(node))
}

/// Fails if the disk has served other monitors than these.
pub fn check_not_foreign(node: &Node, map: &OsdMap) -> Result<()> {
    let served = files::read_checked(&note(node))?.zip(map.created.as_ref());
    ensure!(served.is_none_or(|(served, these)| served == *these), FOREIGN);
    Ok(())
}

/// Reads the whole disk, however long that takes. Gives nothing if the check itself can't be trusted just now: a
/// machine that is short of something fails with any disk.
pub async fn examine(node: &Node) -> Option<Evidence> {
    if !control::passes(node, async { Ok(()) }).await {
        return None;
    }
    let Err(why) = check(node, true).await else { return Some(Evidence::Unproven) };
    (why.is::<ToolFailure>() && control::passes(node, try_formatting(node)).await)
        .then_some(Evidence::Damaged)
}

/// Whether an OSD could not start with it.
pub async fn fails_to_mount(node: &Node) -> bool {
    check(node, false).await.is_err_and(|why| why.is::<ToolFailure>())
}

async fn check(node: &Node, reads_packs: bool) -> Result<()> {
    let mut check = program(node, "ceph-bluestore-tool");
    check.args(["fsck", "--deep", &u8::from(reads_packs).to_string(), "--no-mon-config", "--path"]);
    process::output(check.arg(node.folder()), Duration::MAX).await.map(drop)
}

/// The UUID that the disk gives for itself.
pub fn uuid(node: &Node) -> Option<Uuid> {
    fs::read_to_string(node.folder().join("fsid")).ok()?.trim().parse().ok()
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
