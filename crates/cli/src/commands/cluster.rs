use std::cell::RefCell;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use pagefold_cluster::{Layout, Local, Plan, Supervisor, configuration_file};

use super::machine_metrics;
use super::serve::resolve;
use crate::options::admin;
use crate::{daemon, output, security};

/// Run a replicated cluster on this machine, plan one of many, or retire a machine or a cell
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Start every node, each as its own process, and keep them running until interrupted
    Up(Up),
    /// Print the configuration for a list of machines, with cells and roles that suit their racks and sizes
    Plan(PlanArgs),
    /// Take a machine out for good, whether it still runs or not
    ///
    /// This moves its copies, votes and databases to others in its cell, and ends once the cluster
    /// can again lose any one rack. If it is interrupted, run it again.
    Retire(Retire),
    /// Empty a cell's pack store, so that another cell can take its place
    ///
    /// This closes the cell to new data, moves every database's history out of it under load, and copies what is left. If it is
    /// interrupted, run it again.
    RetireCell(super::retire_cell::Args),
}

#[derive(clap::Args)]
struct Retire {
    /// Its name in the configuration
    machine: String,
    /// The machine that takes over its votes [default: one that keeps them in three racks]
    #[arg(long, value_name = "MACHINE")]
    successor: Option<String>,
    /// The configuration, whose secret you must be able to read [default: the path that the supervisors use]
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
}

#[derive(clap::Args)]
struct PlanArgs {
    /// A file with a line for each machine: NAME ADDRESS RACK CORES [DISKS]
    machines: PathBuf,
    /// The cluster's name, which cannot be changed later
    #[arg(long, default_value = "production")]
    name: String,
    /// The folder for each machine's data
    #[arg(long, value_name = "DIR", default_value = "/var/lib/pagefold")]
    data: String,
    /// Add the machines, as new cells, to this configuration
    #[arg(long, value_name = "FILE", conflicts_with_all = ["name", "data"])]
    extend: Option<PathBuf>,
    /// The fewest machines in a cell [default: 30, or 16 if voters have two cores, or 11 if one]
    #[arg(long, value_name = "COUNT")]
    cell_size: Option<usize>,
}

#[derive(clap::Args)]
struct Up {
    /// The folder for all data and logs. Name it again to restart the same cluster
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// The first of the ports to use, or 0 for any that are free
    #[arg(long, value_name = "FIRST", default_value_t = 7433)]
    port: u16,
    /// How many page servers to run
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..))]
    servers: u16,
    /// How many etcd groups to run, of three members each
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    groups: u16,
    /// Use your own etcd group instead of starting any. Repeat for each group
    #[arg(long, value_name = "URL,URL,URL", conflicts_with = "groups")]
    etcd: Vec<String>,
    /// Keep packs in this folder or s3://BUCKET/PREFIX instead of starting Ceph
    #[arg(long, value_name = "DIR|s3://…")]
    packs: Option<String>,
    /// Tell clients each server's port plus this, for a relay that listens there
    #[arg(long, default_value_t = 0, hide = true)]
    advertise_offset: u16,
    #[command(flatten)]
    security: security::Options,
}

pub fn run(args: Args) -> Result<()> {
    match args.action {
        Action::Up(args) => up(args),
        Action::Plan(args) => plan(args),
        Action::Retire(args) => retire(args),
        Action::RetireCell(args) => super::retire_cell::run(args),
    }
}

fn retire(Retire { machine, successor, config }: Retire) -> Result<()> {
    daemon::allow_many_files();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let supervisors_own = || {
        let supervisor = admin()?.status()?.supervisor.context("no supervisor runs this server")?;
        runtime.block_on(configuration_file(&supervisor))
    };
    let config =
        config.map_or_else(supervisors_own, Ok).context("cannot find the configuration; give --config")?;
    let (plan, said) = (Plan::read(&config, true)?, RefCell::new(String::new()));
    let waiting = |why: String| {
        if said.replace(why.clone()) != why {
            output::warn(&[format!("waiting: {why}")]);
        }
    };
    let retired = runtime.block_on(pagefold_cluster::retire(plan, &machine, successor.as_deref(), waiting));
    let changes = retired.with_context(|| format!("cannot retire {machine}"))?.join(", ");
    output::print(format!(
        "Retired {machine}, which can be switched off. The others remember that.\n\
         When you next edit the configuration, {changes}."
    ))
}

fn plan(PlanArgs { machines, name, data, extend, cell_size }: PlanArgs) -> Result<()> {
    let read =
        |path: &Path| fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()));
    let configuration = match extend {
        Some(path) => read(&path)?,
        None => format!("name = {name:?}\nsecret = \"secret\"\ndata = {data:?}"),
    };
    output::print(Layout { cell_size }.extend(&configuration, &read(&machines)?)?.trim_end())
}

fn up(up: Up) -> Result<()> {
    daemon::prepare()?;
    let Up { data, port, servers, groups, etcd, packs, advertise_offset, security } = up;
    let local =
        Local { data, port, servers: servers.into(), groups: groups.into(), etcd, packs, advertise_offset };
    supervise(local.plan()?, Local::MACHINE, &security)
}

/// Runs one machine's nodes until a signal says to stop.
#[tokio::main(flavor = "current_thread")]
pub async fn supervise(mut plan: Plan, machine: &str, security: &security::Options) -> Result<()> {
    plan.locate(machine).await?;
    // A server would refuse the same, but only to its log, and again at every restart.
    if let Some(address) = plan.server_addresses(machine).first() {
        security.load(resolve(address)?)?;
    }
    plan.server_arguments = security.arguments();
    let metrics = plan.supervisor(machine).map(|address| machine_metrics::address(&address)).transpose()?;
    let stop = daemon::stop_signal()?;
    let url = plan.url().replace(pagefold_client::SCHEME, security.scheme());
    let supervisor = Supervisor::start(plan, machine, &std::env::current_exe()?).await?;
    let _metrics =
        metrics.flatten().map(|address| tokio::spawn(machine_metrics::serve(address, supervisor.checker())));
    let announce = async {
        supervisor.ready().await;
        // The cluster is of use even if nobody reads this.
        let _ = output::print(format!("PAGEFOLD_URL={url}"));
        std::future::pending().await
    };
    tokio::select! {
        () = announce => {}
        () = stop => {}
    }
    supervisor.stop().await;
    Ok(())
}
