//! Moving the lead of a group of three voters, when the link between two of them is broken, to the third.
//!
//! Only the third can lead them all. But neither etcd nor Ceph replaces a leader that has a majority, so the voter that
//! the leader can't reach would fall behind for good, and in the end be taken for damaged. So such a leader steps down.
//! To the others that is a short partition, which the rule of [`crate::rejoin`] allows for at any time.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use async_trait::async_trait;
use tokio::time::sleep;

use crate::node::Node;
use crate::plan::NodePlan;
use crate::rejoin::Position;
use crate::report;

const LOOK_INTERVAL: Duration = Duration::from_secs(5);
/// A group answers nobody during an election, so its leader steps down ever less often while that does no good.
const SHORTEST_BACKOFF: Duration = Duration::from_secs(5);
const LONGEST_BACKOFF: Duration = Duration::from_secs(600);

/// What differs between etcd's members and Ceph's monitors.
#[async_trait]
pub trait Voter: Sync {
    /// Whether the node leads its group, and stepping down could change that.
    async fn leads(&self, node: &Node) -> Result<bool>;

    /// Keeps out of its group until the other two have a leader, or for some seconds if they find none.
    async fn step_down(&self, node: &Node);
}

/// Watches a running voter, and has it step down whenever it leads without one that it can't reach.
pub async fn keep_group_whole(node: &Node, voter: &impl Voter) -> Infallible {
    let mut backoff = SHORTEST_BACKOFF;
    loop {
        // One probe that was lost is no reason for an election.
        let was_broken = peer_behind_broken_link(node).is_some();
        sleep(LOOK_INTERVAL).await;
        let Some(peer) = peer_behind_broken_link(node).filter(|_| was_broken) else {
            backoff = SHORTEST_BACKOFF;
            continue;
        };
        if must_step_down(node, voter, peer).await.unwrap_or(false) {
            tracing::info!("{} steps down as leader, since it can't reach {}", node.me.name, peer.name);
            voter.step_down(node).await;
            sleep(backoff).await;
            backoff = (backoff * 2).min(LONGEST_BACKOFF);
        }
    }
}

/// The voter whose machine this one does not reach, though the third voter's does.
pub fn peer_behind_broken_link(node: &Node) -> Option<&NodePlan> {
    let machine = |voter: &NodePlan| node.plan.machines[voter.machine].name.as_str();
    let peers = || node.plan.peers(&node.me);
    let is_reached = |peer| peers().any(|third| node.links.is_up_between(machine(third), machine(peer)));
    peers().find(|peer| node.links.is_silent(machine(peer)) && is_reached(peer))
}

/// The third needs the peer's vote, so there is no point unless the peer can give it.
async fn must_step_down(node: &Node, voter: &impl Voter, peer: &NodePlan) -> Result<bool> {
    if !voter.leads(node).await? {
        return Ok(false);
    }
    let peer = report::standing(&node.plan, peer).await?;
    Ok(peer.running && peer.disk.position != Position::Empty)
}
