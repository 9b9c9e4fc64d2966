//! The monitors' part in [`crate::leadership`].
//!
//! They elect the one that most of the others report that they reach, or among equals the lowest rank. But a monitor
//! reports on its links only once it has been in a quorum. So after the leader has stepped down, the monitor that was
//! left out may lead, and must step down in turn before the third wins. journal/leaders.md has the trials.

use std::time::Duration;

use anyhow::{Context, Result};
use serde_json::Value;
use tokio::time::sleep;

use super::monitor::admin_socket;
use super::{ASK_LIMIT, program, tell};
use crate::leadership::lasting_broken_link;
use crate::node::Node;
use crate::plan::NodePlan;
use crate::process;

/// Ceph's number for electing by connectivity. Under its other strategies the lowest rank wins every time.
const CONNECTIVITY: u8 = 3;
/// Reports travel with the monitors' pings, a second at each step.
const REPORTS_SPREAD: Duration = Duration::from_secs(3);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Whether the monitor leads this other one and no more, and an election could change that.
pub async fn leads_only(node: &Node, follower: &NodePlan) -> Result<bool> {
    let status = own_status(node).await?;
    let mut monitors = status["monmap"]["mons"].as_array().into_iter().flatten();
    let follower = monitors.find(|it| it["name"] == follower.name).context("the map lacks a monitor")?;
    Ok(status["state"] == "leader"
        && status["quorum"]
            .as_array()
            .is_some_and(|ranks| ranks.len() == 2 && ranks.contains(&follower["rank"]))
        && status["monmap"]["election_strategy"] == CONNECTIVITY)
}

/// Whether the monitor is in a quorum that another leads.
pub async fn follows(node: &Node) -> Result<bool> {
    Ok(own_status(node).await?["state"] == "peon")
}

pub async fn step_down(node: &Node) {
    // The question is answered once the other two have a leader. If they find none, we must return at once.
    if tell_own_monitor(node, "quorum exit").await.is_ok() && tell(node, "quorum_status").await.is_ok() {
        sleep(REPORTS_SPREAD).await;
    }
    // An exit that was not answered may still have happened.
    insist(node, "quorum enter").await;
}

/// A monitor keeps its reports across a restart, and corrects one only after it has heard from that peer. So it would
/// vouch for ever for a peer that it has not reached since. This waits for a broken link, and has it start afresh.
pub async fn drop_stale_reports(node: &Node) {
    while lasting_broken_link(node).await.is_none() {}
    insist(node, "connection scores reset").await;
}

async fn own_status(node: &Node) -> Result<Value> {
    Ok(serde_json::from_slice(&tell_own_monitor(node, "mon_status").await?)?)
}

async fn insist(node: &Node, words: &str) {
    while let Err(why) = tell_own_monitor(node, words).await {
        tracing::warn!("{}: {why:#}", node.me.name);
        sleep(RETRY_INTERVAL).await;
    }
}

/// Goes through its socket, which needs no quorum.
pub async fn tell_own_monitor(node: &Node, words: &str) -> Result<Vec<u8>> {
    let mut command = program(node, "ceph");
    command.current_dir(&node.machine().data).args(["--admin-daemon", &admin_socket(node)]);
    process::output(command.args(words.split(' ')), ASK_LIMIT)
        .await
        .with_context(|| format!("`{words}` failed"))
}
