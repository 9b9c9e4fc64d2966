//! Running a Ceph manager. It keeps nothing, but only it knows the state of the placement groups.

use anyhow::{Result, ensure};
use async_trait::async_trait;
use serde_json::Value;
use tokio::process::Command;

use super::keys::daemon_keyring;
use super::{ask, daemon};
use crate::erasure::Failures;
use crate::node::{Node, Service};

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
        ensure!(ask::<Value>(node, "mgr stat").await?["available"] == true, "no manager is active yet");
        Ok(())
    }
}
