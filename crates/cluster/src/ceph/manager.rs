//! Running a Ceph manager. It keeps nothing, but only it knows the state of the placement groups.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use async_trait::async_trait;
use pagefold_store::space::Space;
use pagefold_store::{DATA_POOL, Objects, report_space};
use serde_json::Value;
use tokio::process::Command;
use tokio::time::{sleep, timeout};

use super::gateway::bucket_url;
use super::keys::daemon_keyring;
use super::{ASK_LIMIT, daemon, poll};
use crate::erasure::Failures;
use crate::node::{Node, Service};

/// A cell has three managers, and each of their supervisors does so.
const REPORT_EVERY: Duration = Duration::from_secs(30);

pub struct Manager;

#[async_trait]
impl Service for Manager {
    async fn prepare(&self, node: &Node, _: Failures) -> Result<Command> {
        let mut command = daemon(node, "ceph-mgr");
        command.args(["--id", &node.me.name, "--mgr-data"]).arg(node.folder());
        command.arg("--keyring").arg(daemon_keyring(node, "mgr", &node.me.name).await?);
        Ok(command)
    }

    async fn check(&self, node: &Node) -> Result<()> {
        ensure!(
            poll::monitors::<Value>(node, "mgr stat").await?["available"] == true,
            "no manager is active yet"
        );
        Ok(())
    }

    async fn maintain(&self, node: &Node) -> Infallible {
        let mut reported = None;
        loop {
            sleep(if reported.is_some() { REPORT_EVERY } else { REPORT_EVERY / 3 }).await;
            if let Err(error) = report(node, &mut reported).await {
                tracing::debug!("could not tell the servers how full the cell is: {error:#}");
            }
        }
    }
}

/// Tells the servers how full the cell is, unless that has hardly changed.
async fn report(node: &Node, reported: &mut Option<Space>) -> Result<()> {
    let space = space_in(&poll::monitors(node, "df").await?).context("there is no pool for packs yet")?;
    if reported.is_none_or(|last| last.free.abs_diff(space.free) > space.size / 10_000) {
        let bucket = bucket_url(node.cell(), node.me.machine).context("there is no gateway")?;
        timeout(ASK_LIMIT, report_space(&Objects::open(&bucket)?, space)).await??;
        *reported = Some(space);
    }
    Ok(())
}

/// Ceph says how much more the pool takes before its fullest OSD is full. Nothing can even be deleted then, so the last
/// twentieth does not count.
fn space_in(df: &Value) -> Option<Space> {
    let pool = &df["pools"].as_array()?.iter().find(|pool| pool["name"] == DATA_POOL)?["stats"];
    let (stored, available) = (pool["stored"].as_u64()?, pool["max_avail"].as_u64()?);
    // A manager that has just started has heard from no OSD.
    df["stats"]["total_bytes"].as_u64().filter(|bytes| *bytes > 0 && stored + available > 0)?;
    let margin = (stored + available) / 20;
    Some(Space { size: stored + available - margin, free: available.saturating_sub(margin) })
}
