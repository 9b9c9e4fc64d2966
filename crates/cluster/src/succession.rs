//! A retired voter's disk counts until its successor has taken over.
//!
//! A retirement takes a voter out of the plan before its group has taken its vote away. Until then it may acknowledge
//! writes that only one other has. So where all three disks are compared, its disk is the third, and not the
//! successor's empty one. It will never run again, so the others copy from it as from a damaged one.

use std::convert::Infallible;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::time::sleep;

use crate::node::Node;
use crate::rejoin::{Position, ReplicaPosition};
use crate::{files, report};

const LOOK_EVERY: Duration = Duration::from_millis(500);

/// The successor's own machine knows it too, but may be replaced by an empty one when the retired one is long gone.
fn mark(node: &Node, successor: &str) -> PathBuf {
    node.folder().with_extension(format!("{successor}.took-over"))
}

/// The successors in a voter's group that its machine has seen take over.
pub fn witnessed(node: &Node) -> Vec<String> {
    node.plan.peers(&node.me).map(|peer| peer.name.clone()).filter(|name| mark(node, name).exists()).collect()
}

/// Keeps [`witnessed`] up to date.
pub async fn keep_witnessing(node: &Node) -> Infallible {
    loop {
        for peer in node.plan.peers(&node.me).filter(|peer| node.plan.predecessor(&peer.name).is_some()) {
            if !mark(node, &peer.name).exists()
                && report::is_settled(&node.links, peer).await.unwrap_or(false)
                && let Err(why) = files::replace(&mark(node, &peer.name), b"")
            {
                tracing::debug!("it is not yet noted that {} has taken over: {why:#}", peer.name);
            }
        }
        sleep(LOOK_EVERY).await;
    }
}

/// Puts the retired voter in the place of each successor that is not known to have taken over.
pub async fn count_predecessors(node: &Node, group: &mut [ReplicaPosition; 3]) -> Result<()> {
    let witnessed: Vec<_> = group.iter().flat_map(|voter| voter.witnessed.clone()).collect();
    for voter in group {
        while !voter.founded
            && voter.disk.position <= Position::Founding
            && !witnessed.contains(&voter.name)
            && let Some(retired) = node.plan.predecessor(&voter.name)
        {
            *voter = report::retired_position(&node.links, retired).await.with_context(|| {
                format!(
                    "there is no word of {}, from which {} has yet to take over",
                    retired.name, voter.name
                )
            })?;
            voter.disk = voter.disk.unusable();
        }
    }
    Ok(())
}
