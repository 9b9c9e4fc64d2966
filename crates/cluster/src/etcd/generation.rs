//! Founding a group anew, after all three of its disks are lost.
//!
//! The new group has a new *generation*, which is part of etcd's cluster id, so that no member of the old one can
//! speak in it. Each machine notes the generation both on the member's disk and away from it. A disk of the old
//! group that comes back is then taken for empty.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use uuid::Uuid;

use crate::links::Links;
use crate::node::Node;
use crate::plan::{NodePlan, Role};
use crate::rejoin::{Position, ReplicaPosition};
use crate::{files, report};

fn note(node: &Node) -> PathBuf {
    node.folder().with_extension("generation")
}

fn stamp_file(node: &Node) -> PathBuf {
    node.folder().join("generation")
}

fn read(path: &Path) -> Result<String> {
    // The rest of the group needs word of this member even if the file is damaged.
    let text = files::unless_damaged(std::fs::read(path));
    Ok(String::from_utf8_lossy(&text.with_context(|| format!("cannot read {}", path.display()))?).into())
}

/// The generation of a member's group. The first is the empty string.
pub fn current(node: &Node) -> Result<String> {
    read(&note(node))
}

/// Whether a member's disk is from before its group was founded anew.
pub fn is_superseded(node: &Node) -> Result<bool> {
    let current = current(node)?;
    Ok(!current.is_empty() && read(&stamp_file(node))? != current)
}

/// Marks a member's disk as one of the current generation.
pub fn stamp(node: &Node) -> Result<()> {
    if is_superseded(node)? { files::replace(&stamp_file(node), current(node)?.as_bytes()) } else { Ok(()) }
}

fn is_lost(member: &ReplicaPosition) -> bool {
    member.disk.reach() == Position::Empty && member.disk.remains.committed.is_none() && !member.running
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
    files::replace(&note(node), generation.as_bytes())
}
