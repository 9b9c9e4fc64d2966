//! `pagefold-bench`, which `pagefold bench` runs.

mod cold;
mod generated;
mod jobs;
mod light;
mod place;
mod postgres;
mod relay;
mod rig;
mod show;

use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode};
use std::time::SystemTime;

use anyhow::{Context, ensure};
use clap::Parser;
use pagefold_bench::{Driver, Job, Part, Process, Record};
use pagefold_format::{Timestamp, words};

use self::place::Place;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Measure workloads through stock SQLite, from many processes, and check the answers
///
/// One command starts a cluster, loads it, measures and checks. Each combination of the scenarios, key
/// styles and counts of processes is one run. The exit status is 1 if an answer was wrong.
/// benchmarks/workloads/README.md defines the scenarios and the figures.
#[derive(Parser)]
#[command(
    bin_name = "pagefold bench",
    args_conflicts_with_subcommands = true,
    subcommand_negates_reqs = true,
    disable_help_subcommand = true
)]
struct Args {
    #[command(subcommand)]
    tool: Option<Tool>,
    #[command(flatten)]
    jobs: jobs::Args,
    #[command(flatten)]
    show: show::Args,
    #[command(flatten, next_help_heading = "Where")]
    place: Place,
    #[command(flatten, next_help_heading = "Driving from many machines")]
    share: Share,
}

#[derive(clap::Subcommand)]
enum Tool {
    Cold(cold::Args),
    Generated(generated::Args),
    Light(light::Args),
    /// Add up what several machines saved, and check at PAGEFOLD_URL any database that none has checked
    Merge {
        /// What --save wrote
        #[arg(required = true)]
        files: Vec<PathBuf>,
        /// Give the figures, and leave the checks for later
        #[arg(long)]
        unchecked: bool,
        #[command(flatten)]
        show: show::Args,
    },
    Postgres(postgres::Args),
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
    /// Take only these steps [default: all three, or with --save the first two]
    #[arg(long, value_delimiter = ',')]
    steps: Vec<Step>,
    /// Load and check only this share of the databases, such as 3/10 on the third of ten machines
    #[arg(long, value_name = "K/N", default_value = "1/1")]
    part: Part,
    /// Start the traffic at this time, such as 2027-01-04T09:00:00Z
    #[arg(long, value_name = "TIME", requires = "save", value_parser = parse_time)]
    start_at: Option<Timestamp>,
    /// Count the CPU time of the nodes in this nodes.json; with --processes 0, do nothing else
    #[arg(long, value_name = "FILE")]
    nodes: Option<PathBuf>,
    /// Write what was learned to this file, for `bench merge`
    #[arg(long, value_name = "FILE")]
    save: Option<PathBuf>,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Step {
    Load,
    Run,
    Check,
}

impl Share {
    fn takes(&self, step: Step) -> bool {
        if self.steps.is_empty() {
            step != Step::Check || self.save.is_none()
        } else {
            self.steps.contains(&step)
        }
    }
}

fn parse_time(text: &str) -> anyhow::Result<Timestamp> {
    words::parse_time(text, SystemTime::now())
        .with_context(|| format!("write a time such as {}", words::TIME_FORMS))
}

fn main() -> ExitCode {
    pagefold_terminal::status_of(|| run(Args::parse())).into()
}

fn run(args: Args) -> anyhow::Result<()> {
    pagefold_terminal::daemon::allow_many_files();
    match args.tool {
        None => measure(&args.jobs, &args.place, &args.share, &args.show),
        Some(Tool::Merge { files, unchecked, show }) => merge(&files, unchecked, &show),
        Some(Tool::Postgres(args)) => postgres::run(args),
        Some(Tool::Relay(args)) => relay::run(args),
        Some(Tool::Cold(args)) => cold::run(args),
        Some(Tool::Generated(args)) => generated::run(args),
        Some(Tool::Light(args)) => light::run(args),
        Some(Tool::Worker { extension, cold }) => {
            extension
                .map_or_else(pagefold_sqlite::register, pagefold_sqlite::load)
                .context("cannot load the extension")?;
            if cold { pagefold_bench::cold::serve() } else { pagefold_bench::worker::serve() }
        }
    }
}

fn measure(asked: &jobs::Args, place: &Place, share: &Share, show: &show::Args) -> anyhow::Result<()> {
    let jobs = asked.expand();
    ensure!(share.save.is_none() || jobs.len() == 1, "--save takes one run at a time");
    let clients =
        |job: &Job| job.processes * (job.threads + job.connections).min(job.threads * job.databases);
    let site = place.prepare(jobs.iter().map(clients).max().unwrap_or(0))?;
    let mut shown = show::Reports::new(show);
    for job in jobs {
        let mut record = Record::new(Job { engine: site.engine.clone(), ..job.clone() });
        let servers: Vec<Process> = match &share.nodes {
            Some(file) => read_json(file)?,
            None => site.processes()?,
        };
        let driver = Driver { worker: &|| site.worker(), servers };
        if share.takes(Step::Load) {
            driver.load(&mut record, share.part)?;
            site.configure(&job, share.part, asked.settings())?;
        }
        if share.takes(Step::Run) {
            driver.run(
                &mut record,
                share.start_at.map(|at| std::time::UNIX_EPOCH + std::time::Duration::from_micros(at.0)),
            )?;
        }
        if share.takes(Step::Check) {
            driver.check(&mut record, share.part)?;
        }
        match &share.save {
            Some(file) => std::fs::write(file, serde_json::to_vec(&record)?)?,
            None => shown.add(record)?,
        }
    }
    shown.finish()
}

fn merge(files: &[PathBuf], unchecked: bool, show: &show::Args) -> anyhow::Result<()> {
    let mut total: Record = read_json(&files[0])?;
    files[1..].iter().try_for_each(|file| total.merge(read_json(file)?))?;
    if !unchecked {
        Driver { worker: &|| worker_command(None, None), servers: Vec::new() }
            .check(&mut total, Part::ALL)?;
    }
    let mut shown = show::Reports::new(show);
    shown.add(total)?;
    shown.finish()
}

fn read_json<T: serde::de::DeserializeOwned>(file: &Path) -> anyhow::Result<T> {
    let bytes = std::fs::read(file).with_context(|| format!("cannot read {}", file.display()))?;
    serde_json::from_slice(&bytes).with_context(|| format!("{} is not that kind of file", file.display()))
}

/// A worker of the cluster at `url`, or else of the one that the environment names.
pub fn worker_command(url: Option<&str>, extension: Option<&Path>) -> anyhow::Result<Command> {
    let mut command = Command::new(std::env::current_exe()?);
    command.arg("worker").args(extension).envs(url.map(|url| ("PAGEFOLD_URL", url)));
    Ok(command)
}
