//! Whether a member may be filled from the other two.
//!
//! A leader sends its whole store to a member that is new or far behind, with whatever damage is in it. Two equal
//! stores would then outvote the sound one. So the two are compared first, and if they differ the sound one must lead.

use anyhow::{Context, Result, bail};
use futures::future::{join_all, select_ok};

use super::comparison::{self, Comparison};
use super::{client, group, hand_over, read_tail};
use crate::node::Node;
use crate::plan::NodePlan;
use crate::report;

pub const DISPUTED: &str = "the stores of the other two differ, and nothing shows which is right; \
    see \"Damaged disks\" in docs/operations.md";

/// Whether a stopped member can catch up from the log of either of the others, and so keep its own store.
pub async fn can_follow_log(node: &Node) -> Result<bool> {
    let commit = read_tail(node).await?.commit();
    let asked = node.plan.peers(&node.me).map(|peer| report::snapshot_index(&node.links, peer));
    Ok(join_all(asked).await.into_iter().all(|index| index.is_ok_and(|index| index <= commit)))
}

/// Whether the leader's store is fit to be copied to a stopped member. Fails if that cannot be told just now.
pub async fn has_sound_source(node: &Node) -> Result<bool> {
    // A group that is being rebuilt from its one survivor has nothing to compare.
    let (own, (_, members)) = (node.plan.peer_url(&node.me), group(node).await?);
    if members.iter().filter(|member| !member.is_learner && !member.peer_urls.contains(&own)).count() == 1 {
        return Ok(true);
    }
    let why = match choose_source(node, &node.me).await {
        Err(why) => why,
        answer => return answer,
    };
    // Behind a broken link, only the third reaches both.
    let asked =
        node.plan.peers(&node.me).map(|peer| Box::pin(report::choose_source(&node.links, peer, &node.me)));
    select_ok(asked).await.map(|(answer, _)| answer).map_err(|_| why)
}

/// Does the work of [`has_sound_source`] for any member of this node's group.
pub async fn choose_source(node: &Node, newcomer: &NodePlan) -> Result<bool> {
    let peers: Vec<_> = node.plan.peers(newcomer).collect();
    let [first, second] = peers[..] else { bail!("its group does not have three members") };
    let members = [client(node, first)?, client(node, second)?];
    match comparison::compare(node, [first, second]).await.context("the other two must be compared first")? {
        Comparison::Same => Ok(true),
        Comparison::Disputed => Ok(false),
        Comparison::Sound(sound) => {
            if !members[sound].leads().await? {
                let (damaged, sound_name) = (&peers[1 - sound].name, &peers[sound].name);
                tracing::warn!("{damaged} has a damaged store, and leaves the lead to {sound_name}");
                hand_over(node, &members[1 - sound], peers[sound]).await?;
            }
            Ok(true)
        }
    }
}
