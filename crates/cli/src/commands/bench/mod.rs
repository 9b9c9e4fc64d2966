mod cold;
mod jobs;
mod place;
mod relay;
mod show;

use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, ensure};
use pagefold_bench::{Driver, Job, Run};

use self::place::Place;
use crate::output::Format;
use crate::rig::{Rig, this_program};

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
    Cold(cold::Args),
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
        #[arg(long)]
        cold: bool,
    },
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
        Some(Tool::Cold(args)) => cold::run(args),
        Some(Tool::Worker { extension, cold }) => {
            extension
                .map_or_else(pagefold_sqlite::register, pagefold_sqlite::load)
                .context("cannot load the extension")?;
            if cold { pagefold_bench::cold::serve() } else { pagefold_bench::worker::serve() }
        }
    }
}

fn measure(jobs: Vec<Job>, place: &Place, share: &Share, format: &Format) -> anyhow::Result<()> {
    ensure!(share.save.is_none() || jobs.len() == 1, "--save takes one run at a time");
    let site = place.prepare()?;
    let mut shown = show::Reports::new(format);
    for job in jobs {
        let job = Job { folder: site.folder.clone(), ..job };
        let servers = site.rig.as_ref().map_or(Ok(Vec::new()), Rig::processes)?;
        let worker = || site.worker();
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
