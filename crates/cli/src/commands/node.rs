use std::path::PathBuf;

use pagefold_cluster::Plan;

use super::cluster::supervise;
use crate::{daemon, security};

/// Run one machine's share of a cluster of many
///
/// Every machine has the same configuration file; docs/deploy.md describes it. This starts the
/// machine's nodes, restarts those that die, and stops them on SIGINT or SIGTERM.
#[derive(clap::Args)]
pub struct Args {
    /// The cluster's configuration
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// This machine's name in it
    #[arg(long)]
    name: String,
    #[command(flatten)]
    security: security::Options,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    daemon::prepare()?;
    supervise(Plan::read(&args.config, args.security.guards.insecure)?, &args.name, &args.security)
}
