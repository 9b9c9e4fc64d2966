//! Who a stopped member is to its group, which works without it, and making it somebody new.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use pagefold_store::etcd::{Member, MemberClient};

use super::{client, disk, erase, generation, group, joining_mark, read_tail};
use crate::erasure::{Erasure, Evidence};
use crate::node::Node;
use crate::plan::{NodePlan, VOTERS};
use crate::rejoin::Position;
use crate::{files, hosts, report};

/// A write to a machine that has lost power fails by its timeout, or when TCP next repeats it to the machine that is back.
/// The longest gap between two repeats within that timeout is 12.8 s.
const STREAMS_LAST: Duration = Duration::from_secs(13);

/// What the identity in a member's log shows.
pub async fn examine(node: &Node) -> Result<Evidence> {
    let disk = disk(node).await?;
    let Some(owner) = read_tail(node).await?.owner().filter(|_| disk.reach() != Position::Empty) else {
        return Ok(Evidence::Unproven);
    };
    let (peer, members) = group(node).await?;
    let runs = peer.group_id().await?;
    if disk.reach() > Position::Founding && owner.group != runs {
        let is_superseded = generation::is_superseded(node, owner.group, runs).await?;
        return Ok(if is_superseded { Evidence::Disowned } else { Evidence::Foreign });
    }
    if disk.position == Position::Empty {
        return Ok(Evidence::Unproven);
    }
    let is_anothers = |member| planned(node, member).is_some_and(|it| it.name != node.me.name);
    Ok(match members.iter().find(|member| member.id == owner.member) {
        None => Evidence::Disowned,
        Some(member) if is_anothers(member) => Evidence::Foreign,
        Some(_) => Evidence::Unproven,
    })
}

/// Its machine may have kept its disks and changed its address.
pub async fn announce_address(node: &Node) -> Result<()> {
    let owner = read_tail(node).await?.owner().context("its log has no owner")?;
    let (peer, members) = group(node).await?;
    if let Some(moved) = members.iter().find(|it| it.id == owner.member && planned(node, it).is_none()) {
        check_stopped(node, moved).await?;
        peer.set_address(moved.id, &node.plan.peer_url(&node.me)).await?;
    }
    Ok(())
}

/// Fails while the others may still be stuck in a write to the member's last life. etcd applies nothing after the member's
/// removal until that write has failed, so the whole group would stop. Over loopback, a connection ends with its process.
pub fn check_streams_have_ended(node: &Node, supervised_for: Duration) -> Result<()> {
    ensure!(
        supervised_for >= STREAMS_LAST || hosts::is_loopback(&node.machine().host),
        "it joins as a new member in a few seconds, once the others have given up their connections to the old one"
    );
    Ok(())
}

/// Erases a member's folder, and adds it to its group as a learner. Returns the members that the group then has.
pub async fn replace<'a>(node: &'a Node, erasure: &Erasure) -> Result<Vec<&'a NodePlan>> {
    let url = node.plan.peer_url(&node.me);
    let (peer, members) = group(node).await?;
    // A machine with a new address or name takes the place of the member that the plan no longer has.
    let own = members.iter().find(|member| member.peer_urls.contains(&url));
    if let Some(old) = own.or_else(|| members.iter().find(|member| planned(node, member).is_none())) {
        if own.is_none() {
            check_stopped(node, old).await?;
        }
        tracing::warn!("{} has an empty or unusable disk, and joins its group as a new member", node.me.name);
        peer.remove(old.id).await?;
    }
    erase(node, erasure).await?;
    files::replace(&joining_mark(node), b"")?;
    peer.add_learner(&url).await?;

    let members: Vec<_> = peer.members().await?.iter().filter_map(|member| planned(node, member)).collect();
    // The newcomer takes its identity from the first of the others that gives it a list of members. One that is out
    // of its reach now may not be by then, so none may still list the old identity.
    let others = members.iter().filter(|it| it.name != node.me.name);
    try_join_all(others.map(|other| confirm_peer_is_current(node, other))).await?;
    // The other two now have all that the old identity acknowledged, so its disk no longer counts.
    generation::note_group(node, peer.group_id().await?)?;
    Ok(members)
}

/// Four voters need three for a majority. This goes by their number, since our configuration may be out of date.
pub fn check_count(node: &Node, members: &[Member]) -> Result<()> {
    let voters = || members.iter().filter(|member| !member.is_learner);
    let unplanned = voters().filter(|member| planned(node, member).is_none());
    let unplanned: Vec<_> =
        unplanned.map(|it| format!("{:x} at {}", it.id, it.peer_urls.join(","))).collect();
    ensure!(
        voters().count() <= VOTERS,
        "a retired member still has a vote in its group ({}); remove it with `etcdctl member remove ID`",
        unplanned.join(", ")
    );
    Ok(())
}

/// The node that the plan has at a member's address.
fn planned<'a>(node: &'a Node, member: &Member) -> Option<&'a NodePlan> {
    node.plan.with_role(node.me.role).find(|it| member.peer_urls.contains(&node.plan.peer_url(it)))
}

/// Or a retired machine that is switched on again, with its old configuration, would oust its successor.
async fn check_stopped(node: &Node, member: &Member) -> Result<()> {
    for url in &member.client_urls {
        if MemberClient::new(url, &node.plan.credentials(node.machine()))?.complaints().await.is_ok() {
            bail!(
                "the member at {url} has its place in the group, and still runs; stop one of the two machines"
            );
        }
    }
    Ok(())
}

/// The member itself may be behind a broken link.
async fn confirm_peer_is_current(node: &Node, peer: &NodePlan) -> Result<()> {
    let Err(why) = client(node, peer)?.confirm_current().await else { return Ok(()) };
    report::confirm_current(&node.links, peer).await.context(why)
}
