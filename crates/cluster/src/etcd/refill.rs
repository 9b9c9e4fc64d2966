//! Whether a member may be filled from the other two.
//!
//! A leader sends its whole store to a member that is new or far behind, with whatever damage is in it. Two equal
//! stores would then outvote the sound one. So the two are compared first, and if they differ the sound one must lead.
//!
//! That shows nothing if one of the two is an unchecked copy of the other. The third then keeps its store, and is
//! brought up to date from their logs, so that all three can be compared. If those no longer reach back to it, it is
//! filled after all: two outages in a row lead there with nothing damaged, and must not need an operator.

use anyhow::{Context, Result, bail, ensure};
use futures::future::{join_all, select_ok, try_join_all};
use tokio::task::spawn_blocking;

use super::comparison::{self, Comparison};
use super::salvage::Receiver;
use super::{client, group, hand_over, read_tail};
use crate::node::Node;
use crate::plan::NodePlan;
use crate::report;

pub const DISPUTED: &str = "the stores of the other two differ, and nothing shows which is right; \
    see \"etcd stores that differ\" in docs/repairs.md";

/// Whether a stopped member can catch up from the log of either of the others, and so keep its own store.
pub async fn can_follow_log(node: &Node) -> Result<bool> {
    let commit = read_tail(node).await?.commit();
    let asked = node.plan.peers(&node.me).map(|peer| report::snapshot_index(&node.links, peer));
    Ok(join_all(asked).await.into_iter().all(|index| index.is_ok_and(|index| index <= commit)))
}

/// Whether one of the other two has a store that is an unchecked copy.
pub async fn is_last_witness(node: &Node) -> Result<bool> {
    let has_copy = async |peer| match report::unchecked_copy(&node.links, peer).await {
        // A supervisor of an earlier release hangs up on the question.
        Err(why) if why.is::<serde_json::Error>() => Ok(false),
        answer => answer.map(|copy| copy.is_some()),
    };
    Ok(try_join_all(node.plan.peers(&node.me).map(has_copy)).await?.contains(&true))
}

/// Extends a stopped member's log until either of the others can send it the rest. Their files reach further back than
/// what they would send. Returns false if even those don't reach.
pub async fn copy_log(node: &Node) -> Result<bool> {
    let folder = node.folder();
    let mut receiver = spawn_blocking(move || Receiver::open(&folder)).await??;
    let snapshots = || node.plan.peers(&node.me).map(|peer| report::snapshot_index(&node.links, peer));
    for source in node.plan.peers(&node.me) {
        let mut has_more = true;
        while has_more {
            has_more =
                receiver.receive(report::excerpt(&node.links, source, receiver.next_index()).await?)?;
            if try_join_all(snapshots()).await?.into_iter().all(|index| index <= receiver.next_index()) {
                return Ok(true);
            }
        }
    }
    tracing::warn!(
        "{} has been away too long to show whether the other two have lost a record",
        node.me.name
    );
    Ok(false)
}

/// The last step before a member starts with a copied log, since the group goes on meanwhile.
pub async fn prepare_to_follow(node: &Node) -> Result<()> {
    ensure!(copy_log(node).await?, "it has fallen behind again");
    tracing::warn!("{} has copied the log that it missed, so that its store can be compared", node.me.name);
    // A leader remembers how far behind it was, and would send its store without asking. A new one asks first.
    let peers: Vec<_> = node.plan.peers(&node.me).collect();
    let leader = usize::from(!client(node, peers[0])?.leads().await?);
    hand_over(node, &client(node, peers[leader])?, peers[1 - leader]).await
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
