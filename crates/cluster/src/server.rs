//! Running a page server.

use std::fs::{self, File};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use async_trait::async_trait;
use pagefold_store::{CommitStore, Etcd};
use tokio::process::Command;

use crate::node::{Node, Service};
use crate::plan::{Plan, Role};
use crate::process;

pub struct Server {
    /// The `pagefold` program.
    pub pagefold: PathBuf,
}

/// Where the server's standard output goes, on which it says that it is ready.
fn output(node: &Node) -> PathBuf {
    node.log().with_extension("out")
}

/// Fails if a machine's servers would serve their metrics on a port that one of its nodes needs.
pub fn check_metrics_port(plan: &Plan, machine: usize) -> Result<()> {
    let Ok(wish) = std::env::var("PAGEFOLD_METRICS") else { return Ok(()) };
    let Some(Ok(number)) = wish.rsplit(':').next().map(str::parse::<u16>) else { return Ok(()) };
    let nodes = || plan.nodes.iter().filter(|node| node.machine == machine);
    for server in nodes().filter(|node| node.role == Role::Server) {
        let port = if wish.starts_with('+') { server.port.saturating_add(number) } else { number };
        let is_taken = port == plan.machines[machine].port
            || nodes().any(|node| (node.port..node.port + node.role.ports()).contains(&port));
        ensure!(!is_taken, "the cluster needs port {port} itself; try PAGEFOLD_METRICS=+2000");
    }
    Ok(())
}

#[async_trait]
impl Service for Server {
    async fn prepare(&self, node: &Node, _failures: u32) -> Result<Command> {
        let plan = &node.plan;
        let groups = plan.etcd_groups();
        let first = groups.first().context("the cluster has no etcd group")?;
        let credentials = plan.credentials(node.machine());
        Etcd::with_credentials(first, &credentials)?
            .get("probe".into())
            .await
            .context("it needs the first etcd group")?;

        let mut command = process::command(&self.pagefold);
        command.arg("serve").arg("--data").arg(node.folder());
        command.args(["--listen", &plan.address(&node.me), "--advertise", &plan.advertised(&node.me)]);
        command.args(groups.iter().flat_map(|group| ["--etcd", group]));
        command.args(["--home", &plan.home(&node.me).to_string()]);
        // The bucket's address has a key in it, and anyone can read a command line.
        command.env("PAGEFOLD_PACKS", plan.packs(&node.machine().name).context("it has no pack store")?);
        command.envs(credentials.into_env());
        command.args(["--supervisor", &node.machine().address()]);
        command.args(&plan.server_arguments);
        command.stdout(File::create(output(node))?);
        Ok(command)
    }

    async fn check(&self, node: &Node) -> Result<()> {
        ensure!(fs::read_to_string(output(node))?.contains("PAGEFOLD_URL="), "it is starting");
        Ok(())
    }
}
