//! Moving the lead of a group off a virtual machine that its host keeps waiting, or one that is too slow for it.
//!
//! Every commit passes through the leader many times, but needs only the quicker of the two followers. So one slow machine
//! slows a whole cell if it leads, and hardly at all if it follows.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use procfs::{CurrentSI, KernelStats};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::{client, hand_over, has_few_cores};
use crate::node::Node;
use crate::report;

const MEASURE_FOR: Duration = Duration::from_secs(4);
/// A leader that loses this part of its time, twice in a row, makes way for a member that loses less than half as much.
const TOO_MUCH: f32 = 0.2;
/// One that is less idle than this has a busy database, or work of its own.
const LEAST_IDLE: f32 = 0.55;
/// But it will do if it is so much more idle than the leader, which is about what leading adds in a busy cell.
const LEADERS_EXTRA: f32 = 0.25;
/// A small leader that is less idle than this makes way too, for a member that is so many times less taken up.
const FULL_BELOW: f32 = 0.15;
/// A machine is twice as busy when it leads, so this is more: the lead must not go round among equals.
const TIMES_LESS: f32 = 2.5;
/// The successor may lose as much once it has the work.
const REST: Duration = Duration::from_secs(60);

/// How a machine has fared for a few seconds.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Times {
    /// The part of the processor time that it wanted, and that its host gave to others.
    stolen: f32,
    /// The part of all its time in which it had nothing to do.
    idle: f32,
}

/// Those of this machine, from now on.
pub async fn measure() -> Result<Times> {
    let read = || -> Result<_> {
        let it = KernelStats::current()?.total;
        let used = it.user + it.nice + it.system + it.softirq.unwrap_or_default();
        Ok([it.steal.unwrap_or_default(), used, it.idle + it.iowait.unwrap_or_default()])
    };
    let before = read()?;
    sleep(MEASURE_FOR).await;
    let after = read()?;
    let [stolen, used, idle] = [0, 1, 2].map(|at| after[at].saturating_sub(before[at]) as f32);
    // A machine that is nearly idle has too few ticks to tell by.
    let wanted = (stolen + used).max(procfs::ticks_per_second() as f32);
    Ok(Times { stolen: stolen / wanted, idle: idle / (stolen + used + idle).max(1.0) })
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
    let first = measure().await?;
    let is_strained = first.stolen >= TOO_MUCH || has_few_cores() && first.idle < FULL_BELOW;
    if !is_strained || !client(node, &node.me)?.leads().await? {
        return Ok(false);
    }
    let ask = async |peer| Some((peer, report::stolen_time(&node.plan, peer).await.ok()?));
    let (own, peers) = tokio::join!(measure(), join_all(node.plan.peers(&node.me).map(ask)));
    let own = own?;
    let Some(successor) = successor(own, peers).filter(|_| node.links.are_calm()) else { return Ok(false) };
    tracing::info!(
        "{} steps down as leader, since its host takes {:.0}% of its time and it is {:.0}% idle",
        node.me.name,
        own.stolen * 100.0,
        own.idle * 100.0
    );
    hand_over(node, &client(node, &node.me)?, successor).await.map(|()| true)
}

/// While a member is away, commits need both of the others. But to follow takes half the time, so the robbed one keeps up again.
fn successor<T>(own: Times, peers: Vec<Option<(T, Times)>>) -> Option<T> {
    let least_idle = LEAST_IDLE.min(own.idle + LEADERS_EXTRA);
    let is_less_robbed = |theirs: &Times| {
        own.stolen >= TOO_MUCH && theirs.stolen < own.stolen / 2.0 && theirs.idle >= least_idle
    };
    let is_quicker = |theirs: &Times| {
        own.idle < FULL_BELOW
            && (1.0 - theirs.idle) * TIMES_LESS <= 1.0 - own.idle
            && theirs.stolen < TOO_MUCH
    };
    let better =
        peers.into_iter().flatten().filter(|(_, theirs)| is_less_robbed(theirs) || is_quicker(theirs));
    better.max_by(|one, other| one.1.idle.total_cmp(&other.1.idle)).map(|(peer, _)| peer)
}

#[cfg(test)]
#[test]
fn the_lead_moves_only_to_a_much_quicker_machine_that_has_room_for_it() {
    let own = |stolen, idle| Times { stolen, idle };
    let peer = |name, stolen, idle| Some((name, Times { stolen, idle }));
    assert_eq!(successor(own(0.7, 0.2), vec![peer("b", 0.02, 0.6), peer("c", 0.1, 0.8)]), Some("c"));
    assert_eq!(successor(own(0.7, 0.2), vec![peer("b", 0.6, 0.6), peer("c", 0.0, 0.3)]), None);
    assert_eq!(successor(own(0.15, 0.2), vec![peer("b", 0.0, 0.9), peer("c", 0.0, 0.9)]), None);
    assert_eq!(successor(own(0.11, 0.11), vec![peer("b", 0.13, 0.62), peer("c", 0.1, 0.71)]), Some("c"));
    assert_eq!(successor(own(0.06, 0.22), vec![peer("b", 0.09, 0.54), peer("c", 0.15, 0.66)]), None);
    assert_eq!(successor(own(0.11, 0.11), vec![peer("b", 0.09, 0.54), peer("c", 0.09, 0.54)]), None);
    // A busy cell's followers are only half idle.
    assert_eq!(successor(own(0.5, 0.05), vec![peer("b", 0.4, 0.2), peer("c", 0.05, 0.45)]), Some("c"));
    assert_eq!(successor(own(0.5, 0.5), vec![peer("b", 0.4, 0.2), peer("c", 0.05, 0.45)]), None);
    assert_eq!(successor(own(0.7, 0.2), vec![None, peer("c", 0.0, 0.9)]), Some("c"));
}
