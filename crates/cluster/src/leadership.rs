//! Moving the lead of a group of three voters, when the link between two of them is broken, to the third.
//!
//! Only the third can lead them all. But neither etcd nor Ceph replaces a leader that has a majority, so the voter that
//! the leader can't reach would fall behind for good, and in the end be taken for damaged. So such a leader steps down.
//! To the others that is an election or a short partition, which the rule of [`crate::rejoin`] allows for.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use async_trait::async_trait;
use tokio::time::{Instant, sleep};

use crate::node::Node;
use crate::plan::NodePlan;

const LOOK_INTERVAL: Duration = Duration::from_secs(5);
/// A group answers nobody during an election, so its leader steps down ever less often while that does no good.
const SHORTEST_BACKOFF: Duration = Duration::from_secs(5);
const LONGEST_BACKOFF: Duration = Duration::from_secs(600);

/// The other two voters of a group, as seen from one end of a broken link.
#[derive(Clone, Copy)]
pub struct BrokenLink<'a> {
    /// At the other end.
    pub peer: &'a NodePlan,
    /// Reaches both ends.
    pub third: &'a NodePlan,
}

/// The wait after stepping down.
#[derive(Clone, Copy)]
struct Backoff {
    began: Instant,
    length: Duration,
}

impl Backoff {
    fn after(previous: Option<Self>) -> Self {
        let length = previous.map_or(SHORTEST_BACKOFF, |previous| (previous.length * 2).min(LONGEST_BACKOFF));
        Self { began: Instant::now(), length }
    }

    /// The look that finds it so comes on top.
    fn is_over(self) -> bool {
        self.began.elapsed() >= self.length + LOOK_INTERVAL
    }
}

/// What differs between etcd's members and Ceph's monitors.
#[async_trait]
pub trait Voter: Sync {
    /// Whether the node leads its group, and stepping down could change that.
    async fn should_step_down(&self, node: &Node, link: BrokenLink<'_>) -> Result<bool>;

    /// Whether another leads the node. Behind a broken link, that can only be the third.
    async fn follows(&self, node: &Node) -> Result<bool>;

    /// Gives up the lead. However this ends, the node takes part in its group afterwards.
    async fn step_down(&self, node: &Node, link: BrokenLink<'_>) -> Result<()>;
}

/// Watches a running voter, and has it step down whenever it leads without one that it can't reach.
pub async fn keep_group_whole(node: &Node, voter: &impl Voter) -> Infallible {
    let name = &node.me.name;
    let mut backoff: Option<Backoff> = None;
    loop {
        let Some(link) = lasting_broken_link(node).await else {
            backoff = None;
            continue;
        };
        if backoff.is_none_or(Backoff::is_over) && voter.should_step_down(node, link).await.unwrap_or(false) {
            tracing::info!("{name} steps down as leader, since it can't reach {}", link.peer.name);
            if let Err(why) = voter.step_down(node, link).await {
                tracing::warn!("{name} could not step down: {why:#}");
            }
            backoff = Some(Backoff::after(backoff));
        }
        // Then stepping down did good. A later election may make it the leader again, any number of times.
        if backoff.is_some() && voter.follows(node).await.unwrap_or(false) {
            backoff = None;
        }
    }
}

/// Looks twice. A lost probe looks like a broken link, and so does a machine that is off, until the third finds out.
pub async fn lasting_broken_link(node: &Node) -> Option<BrokenLink<'_>> {
    let before = broken_link(node);
    sleep(LOOK_INTERVAL).await;
    broken_link(node).filter(|now| before.is_some_and(|before| before.peer.name == now.peer.name))
}

/// The third must find no broken link of its own, or the lead would go round and round.
fn broken_link(node: &Node) -> Option<BrokenLink<'_>> {
    let machine = |voter: &NodePlan| node.plan.machines[voter.machine].name.as_str();
    let peers = || node.plan.peers(&node.me);
    let peer = peers().find(|peer| node.links.is_silent(machine(peer)))?;
    let reaches = |third, end| node.links.is_up_between(machine(third), machine(end));
    let third = peers().find(|third| reaches(third, peer) && reaches(third, &node.me))?;
    Some(BrokenLink { peer, third })
}
