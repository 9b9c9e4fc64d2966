//! Moving the lead of a group off a virtual machine that its host keeps waiting.
//!
//! Every commit passes through the leader many times, but needs only the quicker of the two followers. So one slow machine
//! slows a whole cell if it leads, and hardly at all if it follows.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use procfs::{CurrentSI, KernelStats};
use tokio::time::sleep;

use super::{client, hand_over};
use crate::node::Node;
use crate::report;

const MEASURE_FOR: Duration = Duration::from_secs(4);
/// A leader that loses this part of its time, twice in a row, makes way for a member that loses less than half as much.
const TOO_MUCH: f32 = 0.25;
/// The successor may lose as much once it has the work.
const REST: Duration = Duration::from_secs(60);

/// The part of the processor time that this machine wants in the next few seconds, and that its host gives to others.
pub async fn measure() -> Result<f32> {
    let read = || -> Result<_> {
        let it = KernelStats::current()?.total;
        Ok((it.steal.unwrap_or_default(), it.user + it.nice + it.system + it.softirq.unwrap_or_default()))
    };
    let before = read()?;
    sleep(MEASURE_FOR).await;
    let after = read()?;
    let (stolen, used) = (after.0.saturating_sub(before.0), after.1.saturating_sub(before.1));
    // A machine that is nearly idle has too few ticks to tell by.
    Ok(stolen as f32 / (stolen + used).max(procfs::ticks_per_second()) as f32)
}

/// Runs beside a member.
pub async fn keep_lead_on_a_quick_machine(node: &Node) -> Infallible {
    loop {
        match make_way(node).await {
            Ok(false) => {}
            Ok(true) => sleep(REST).await,
            Err(why) => {
                tracing::debug!("could not look for a quicker leader: {why:#}");
                sleep(MEASURE_FOR).await;
            }
        }
    }
}

/// Says whether it has handed the lead over.
async fn make_way(node: &Node) -> Result<bool> {
    if measure().await? < TOO_MUCH || !client(node, &node.me)?.leads().await? {
        return Ok(false);
    }
    let ask = async |peer| Some((peer, report::stolen_time(&node.plan, peer).await.ok()?));
    let (own, peers) = tokio::join!(measure(), join_all(node.plan.peers(&node.me).map(ask)));
    let own = own?;
    let Some(successor) = successor(own, peers).filter(|_| node.links.are_calm()) else { return Ok(false) };
    tracing::info!(
        "{} steps down as leader, since its host takes {:.0}% of its time",
        node.me.name,
        own * 100.0
    );
    hand_over(node, &client(node, &node.me)?, successor).await.map(|()| true)
}

/// While a member is away, commits need both of the others anyway.
fn successor<T>(own: f32, peers: Vec<Option<(T, f32)>>) -> Option<T> {
    let peers = Option::<Vec<_>>::from_iter(peers)?;
    let (peer, theirs) = peers.into_iter().min_by(|one, other| one.1.total_cmp(&other.1))?;
    (own >= TOO_MUCH && theirs < own / 2.0).then_some(peer)
}

#[cfg(test)]
#[test]
fn the_lead_moves_only_to_a_much_quicker_machine_of_a_whole_group() {
    assert_eq!(successor(0.7, vec![Some(("b", 0.2)), Some(("c", 0.02))]), Some("c"));
    assert_eq!(successor(0.7, vec![Some(("b", 0.6)), Some(("c", 0.5))]), None);
    assert_eq!(successor(0.2, vec![Some(("b", 0.0)), Some(("c", 0.0))]), None);
    assert_eq!(successor(0.7, vec![None, Some(("c", 0.0))]), None);
}
