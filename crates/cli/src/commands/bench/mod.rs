mod jobs;
mod relay;
mod show;

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use pagefold_bench::{Driver, Job, Run};

use crate::output::Format;
use crate::rig::{Layout, Rig, this_program};

/// Measure workloads through stock SQLite, from many processes, and check the answers
///
/// One command starts a cluster, loads it, measures and checks. Each combination of the scenarios, key
/// styles and counts of processes is one run. The exit status is 1 if an answer was wrong.
/// docs/workload.md defines the scenarios and the figures.
#[derive(clap::Args)]
#[command(
    args_conflicts_with_subcommands = true,
    subcommand_negates_reqs = true,
    disable_help_subcommand = true
)]
pub struct Args {
    #[command(subcommand)]
    tool: Option<Tool>,
    #[command(flatten)]
    jobs: jobs::Args,
    #[command(flatten)]
    format: Format,
    #[command(flatten, next_help_heading = "Where")]
    place: Place,
    #[command(flatten, next_help_heading = "Driving from many machines")]
    share: Share,
}

#[derive(clap::Subcommand)]
enum Tool {
    /// Add up the runs that several machines saved, and check the databases at PAGEFOLD_URL
    Merge {
        /// What --save wrote
        #[arg(required = true)]
        files: Vec<PathBuf>,
        #[command(flatten)]
        format: Format,
    },
    Relay(relay::Args),
    #[command(hide = true)]
    Worker {
        extension: Option<PathBuf>,
    },
}

#[derive(clap::Args)]
struct Place {
    /// A new `cluster`, a new embedded `server`, a local SQLite `file`, or a running cluster's URL
    #[arg(long, default_value = "cluster", value_name = "WHAT")]
    on: String,
    /// Keep what is started in this folder, where later runs find it loaded [default: a temporary one]
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    /// How many page servers a new cluster has
    #[arg(long, default_value_t = 3)]
    servers: u16,
    /// How many etcd groups a new cluster has
    #[arg(long, default_value_t = 1)]
    groups: u16,
    /// Keep a new cluster's packs here, and start no Ceph
    #[arg(long, value_name = "DIR|s3://BUCKET")]
    packs: Option<String>,
    /// Put this round trip, such as 1ms, between the clients and the new servers
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    round_trip: Option<Duration>,
    /// The extension to load [default: libpagefold.so beside this program, else its built-in copy]
    #[arg(long, value_name = "FILE")]
    extension: Option<PathBuf>,
}

#[derive(clap::Args)]
struct Share {
    /// Load the databases and stop
    #[arg(long)]
    load_only: bool,
    /// Start the traffic at this time, such as 2027-01-04T09:00:00Z
    #[arg(long, value_name = "TIME", requires = "save")]
    start_at: Option<jiff::Timestamp>,
    /// Check nothing, and write the counts to this file for `bench merge`
    #[arg(long, value_name = "FILE")]
    save: Option<PathBuf>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    crate::daemon::allow_many_files();
    match args.tool {
        None => measure(args.jobs.expand(), &args.place, &args.share, &args.format),
        Some(Tool::Merge { files, format }) => merge(&files, &format),
        Some(Tool::Relay(args)) => relay::run(args),
        Some(Tool::Worker { extension }) => {
            extension
                .map_or_else(pagefold_sqlite::register, pagefold_sqlite::load)
                .context("cannot load the extension")?;
            pagefold_bench::worker::serve()
        }
    }
}

fn measure(jobs: Vec<Job>, place: &Place, share: &Share, format: &Format) -> anyhow::Result<()> {
    ensure!(share.save.is_none() || jobs.len() == 1, "--save takes one run at a time");
    let scratch = tempfile::tempdir()?;
    let data = place.data.as_deref().unwrap_or(scratch.path());
    let start = |layout| Rig::start(layout, data, place.round_trip).map(Some);
    let rig = match place.on.as_str() {
        "cluster" => start(Layout::Cluster {
            servers: place.servers,
            groups: place.groups,
            packs: place.packs.clone(),
        })?,
        "server" => start(Layout::Server)?,
        _ if place.round_trip.is_some() => {
            bail!("--round-trip needs new servers; see `bench relay` for others")
        }
        on if on == "file" || on.starts_with("pagefold") => None,
        on => bail!("--on takes cluster, server, file or a pagefold:// URL, not {on}"),
    };
    let folder = (place.on == "file").then(|| data.to_owned());
    folder.iter().try_for_each(std::fs::create_dir_all)?;
    let url = rig.as_ref().map_or(&place.on, |rig| &rig.url);
    let beside_us = std::env::current_exe()?.with_file_name("libpagefold.so");
    let extension = place.extension.clone().or(beside_us.exists().then_some(beside_us));

    let mut shown = show::Reports::new(format);
    for job in jobs {
        let job = Job { folder: folder.clone(), ..job };
        let servers = rig.as_ref().map_or(Ok(Vec::new()), Rig::processes)?;
        let worker = || worker_command(folder.is_none().then_some(url), extension.as_deref());
        let driver = Driver { worker: &worker, servers };
        if share.load_only {
            driver.load(&job)?;
            continue;
        }
        let run = driver.run(&job, share.start_at.map(Into::into))?;
        match &share.save {
            Some(file) => std::fs::write(file, serde_json::to_vec(&run)?)?,
            None => shown.add(driver.check(run)?)?,
        }
    }
    shown.finish()
}

fn merge(files: &[PathBuf], format: &Format) -> anyhow::Result<()> {
    let read = |file: &PathBuf| -> anyhow::Result<Run> {
        let saved = std::fs::read(file).with_context(|| format!("cannot read {}", file.display()))?;
        serde_json::from_slice(&saved).with_context(|| format!("--save did not write {}", file.display()))
    };
    let mut total = read(&files[0])?;
    files[1..].iter().try_for_each(|file| total.merge(read(file)?))?;
    let mut shown = show::Reports::new(format);
    shown.add(Driver { worker: &|| worker_command(None, None), servers: Vec::new() }.check(total)?)?;
    shown.finish()
}

/// A worker of the cluster at `url`, or else of the one that the environment names.
pub fn worker_command(url: Option<&str>, extension: Option<&Path>) -> anyhow::Result<Command> {
    let mut command = this_program()?;
    command.args(["bench", "worker"]).args(extension).envs(url.map(|url| ("PAGEFOLD_URL", url)));
    Ok(command)
}
