//! Each founding of a group makes a new *generation*, also the one after all three of its disks are lost.
//!
//! The generation is part of etcd's cluster id, so no member of an earlier one can speak in it. That id is in every
//! member's log, and each machine notes it away from the disk too. [`crate::rejoin`] says what follows if they differ.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Result, ensure};
use futures::future::{join_all, try_join_all};
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;
use uuid::Uuid;

use crate::links::Links;
use crate::node::Node;
use crate::plan::{NodePlan, Role};
use crate::rejoin::{DISPLACED, Lineage, Position, ReplicaPosition};
use crate::{files, report};

/// Says on a disk whose it is.
#[derive(Serialize, Deserialize)]
struct Label {
    node: String,
    group: u64,
    since: SystemTime,
}

fn label_file(node: &Node) -> PathBuf {
    node.folder().join("label")
}

fn stamp_file(node: &Node) -> PathBuf {
    node.folder().join("generation")
}

fn refounded_mark(node: &Node) -> PathBuf {
    node.folder().with_extension("refounded")
}

/// What protocol version 5 noted in place of the group, if `pagefold recover` had founded that.
fn generation_note(node: &Node) -> PathBuf {
    node.folder().with_extension("generation")
}

/// A number that is not the disk's group's, if that note is for another generation than the disk's.
fn other_than(node: &Node, disk: u64) -> Option<u64> {
    let noted = std::fs::read_to_string(generation_note(node)).ok().filter(|it| !it.is_empty())?;
    (stamp(node) != Some(noted)).then_some(!disk)
}

fn full_name(node: &Node) -> String {
    format!("{} {} {}", node.plan.id, node.me.name, node.plan.address(&node.me))
}

/// A label only ever gives leave to replace a disk, so one that can't be read is as good as none.
fn own_since(node: &Node, group: u64) -> Option<SystemTime> {
    let label: Label = serde_json::from_str(&files::read_checked(&label_file(node)).ok()??).ok()?;
    (label.node == full_name(node) && label.group == group).then_some(label.since)
}

/// For a member whose log names this group.
pub fn lineage(node: &Node, disk: Option<u64>) -> Lineage {
    Lineage {
        disk,
        machine: node.last_group().or_else(|| other_than(node, disk?)),
        since: disk.and_then(|group| own_since(node, group)),
        refounded: refounded_mark(node).exists(),
    }
}

/// For a member that has its place in this group.
pub fn note_group(node: &Node, group: u64) -> Result<()> {
    if own_since(node, group).is_none() {
        let label = Label { node: full_name(node), group, since: SystemTime::now() };
        files::write_checked(&label_file(node), &serde_json::to_string(&label)?)?;
    }
    node.mark_founded(Some(group))?;
    files::remove(&generation_note(node))
}

/// Whether a stray disk is the member's own, from before the group that now `runs` was founded. Fails if that group
/// may have been founded by mistake.
pub async fn is_superseded(node: &Node, disk: u64, runs: u64) -> Result<bool> {
    let mine = lineage(node, Some(disk));
    let peers =
        join_all(node.plan.peers(&node.me).map(|peer| report::replica_position(&node.links, peer))).await;
    let current = || peers.iter().flatten().map(|peer| peer.lineage).filter(|it| it.disk == Some(runs));
    let is_earlier =
        if mine.machine == Some(runs) { mine.is_displaced() } else { current().any(|it| mine.precedes(&it)) };
    let was_asked_for = current().chain([mine]).any(|it| it.machine == Some(runs) && it.refounded);
    if is_earlier && !was_asked_for {
        let folder = node.folder();
        ensure!(!spawn_blocking(move || names_database(&folder)).await?.unwrap_or(true), DISPLACED);
    }
    Ok(is_earlier)
}

/// Whether the end of a key `db/ID/fence` is anywhere in a member's store or log, however damaged their structure is. Each
/// database has one, which stays even when it is dropped.
fn names_database(folder: &Path) -> io::Result<bool> {
    let logs = std::fs::read_dir(folder.join("member/wal"))?.map(|entry| entry.map(|it| it.path()));
    for path in logs.chain([Ok(folder.join("member/snap/db"))]) {
        for part in BufReader::new(File::open(path?)?).split(b'/') {
            if part?.starts_with(b"fence") {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

/// The generation in which a member's disk was made, if it was one of the founders.
pub fn stamp(node: &Node) -> Option<String> {
    std::fs::read_to_string(stamp_file(node)).ok()
}

/// The generation for a founder, whose folder is empty. All three come to the same: that of one which has begun, or
/// else one made of a random part from each.
pub async fn choose(node: &Node) -> Result<String> {
    let group = node.positions().await?;
    let begun = group.iter().filter(|it| it.disk.position != Position::Empty);
    let parts: BTreeSet<_> = group.iter().map(|it| it.seed.as_str()).collect();
    let generation =
        begun.filter_map(|it| it.generation.clone()).min().unwrap_or_else(|| parts.into_iter().collect());
    files::remove(&generation_note(node))?;
    files::replace(&stamp_file(node), generation.as_bytes())?;
    Ok(generation)
}

fn is_lost(member: &ReplicaPosition) -> bool {
    let is_empty = member.disk.reach() == Position::Empty && member.disk.remains.committed.is_none();
    (is_empty && !member.unreadable || member.lineage.is_superseded()) && !member.running
}

/// Founds each group anew whose members all have empty disks, and returns their numbers.
pub async fn refound_lost_groups(links: &Links) -> Result<Vec<usize>> {
    let plan = links.plan();
    let mut refounded = Vec::new();
    for group in 0..plan.etcd_groups().len() {
        let members: Vec<&NodePlan> = plan.with_role(Role::Etcd { group }).collect();
        // A group whose machines do not all answer may still have a disk.
        let replica_positions =
            try_join_all(members.iter().map(|member| report::replica_position(links, member))).await;
        if replica_positions
            .is_ok_and(|all| all.iter().all(is_lost) && all.iter().any(|member| member.founded))
        {
            let generation = Uuid::new_v4().to_string();
            // All three have the generation before any may start.
            for may_start in [false, true] {
                let told =
                    members.iter().map(|it| report::refound_member(plan, it, generation.clone(), may_start));
                try_join_all(told).await?;
            }
            refounded.push(group);
        }
    }
    Ok(refounded)
}

/// One member's part in that.
pub async fn refound(node: &Node, generation: &str, may_start: bool) -> Result<()> {
    if may_start {
        return node.forget_founding();
    }
    ensure!(is_lost(&node.replica_position().await?), "{} has a disk again", node.me.name);
    tracing::warn!("{} has lost its disk along with its whole group, which is founded anew", node.me.name);
    // Once the mark is gone, nothing would show that a disk is superseded.
    super::clear_blank_folder(node).await?;
    files::replace(&refounded_mark(node), b"")?;
    node.state.send_modify(|state| state.seed = generation.into());
    Ok(())
}
