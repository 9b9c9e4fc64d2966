//! From the command line to the runs that it asks for.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::builder::{PossibleValue, PossibleValuesParser};
use pagefold_bench::{Ids, Isolation, Job, Keys, SCENARIOS, Scenario};
use pagefold_client::{DatabaseSettings, Setting, Validation};

// An option that is left out keeps the scenario's own value.
#[derive(clap::Args)]
#[group(id = "jobs")]
pub struct Args {
    /// What to run
    #[arg(default_value = "hot", value_name = "SCENARIO", value_parser = scenario_names())]
    scenarios: Vec<String>,
    /// Who chooses the ids of new bookings; several may be given, with commas
    #[arg(long, value_delimiter = ',', default_value = "random")]
    keys: Vec<Keys>,
    // This and `--validation` choose a database's settings. Their gains are told at `Ids` and `Validation` in
    // crates/protocol/src/settings.rs.
    /// Set the databases' `ids` to this, and check ids against it
    #[arg(long, default_value = "exact")]
    ids: Ids,
    /// Set the databases' `validation` to this
    #[arg(long, default_value = Setting::Validation(Validation::default()).words().1, value_parser = ["columns", "rows", "pages"])]
    validation: String,
    /// The isolation of PostgreSQL's transactions
    #[arg(long, default_value = "serializable")]
    isolation: Isolation,
    /// How many application processes; several counts may be given, with commas
    #[arg(long, value_delimiter = ',')]
    processes: Vec<usize>,
    /// How many threads in each process
    #[arg(long, default_value = "1")]
    threads: NonZeroUsize,
    /// The most of them for one database's writes, or its reads. Its other requests wait in the process [default: all]
    #[arg(long, value_name = "COUNT")]
    threads_per_database: Option<NonZeroUsize>,
    /// How many idle connections each process keeps open [default: 256]
    #[arg(long)]
    connections: Option<usize>,
    /// Have each SQLite connection keep so many more statements prepared, as an ORM does
    #[arg(long, value_name = "COUNT", default_value = "0")]
    idle_statements: usize,
    /// How many databases
    #[arg(long)]
    databases: Option<NonZeroUsize>,
    /// The nominal size of the largest database
    #[arg(long, value_parser = positive)]
    mb: Option<f64>,
    /// The exponent of Zipf's law by which databases are drawn; with 0 all are alike [default: 0.9]
    #[arg(long, value_name = "EXPONENT", value_parser = skew)]
    skew: Option<f64>,
    /// Set the databases' retention to this, such as 60s, so that collection has work during the run
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    retention: Option<Duration>,
    /// Have one more process read and check the past after each pause of this length, such as 1s
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    past_reads: Option<Duration>,
    /// Copy this local database in place of generating rows
    #[arg(long, value_name = "FILE")]
    from: Option<PathBuf>,
    /// Offer this many transactions a second, whether or not earlier ones have finished
    #[arg(long, value_parser = positive)]
    rate: Option<f64>,
    /// Give the databases with these numbers their own line in --plot
    #[arg(long, value_name = "N,N,...", value_delimiter = ',')]
    apart: Vec<usize>,
    /// Run one kind of transaction alone, such as edit
    #[arg(long, value_name = "KIND")]
    only: Option<String>,
    /// How writes begin
    #[arg(long, default_value = "immediate", value_parser = ["immediate", "deferred"])]
    begin: String,
    /// The application's own time inside each write, just before COMMIT
    #[arg(long, value_name = "MS", value_parser = seconds)]
    app_ms: Option<Duration>,
    /// Make that time log-normal, with the same mean and this standard deviation of its logarithm, such as 1
    #[arg(long, value_name = "SIGMA", value_parser = spread)]
    app_spread: Option<f64>,
    /// Have one more process make a small change of the schema after each pause of this length, such as 1s
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    schema_changes: Option<Duration>,
    /// Multiply --rate by this in the middle third of the run
    #[arg(long, value_name = "FACTOR", default_value = "1", value_parser = positive)]
    surge: f64,
    /// Drop a request that is this late, such as 500ms, as an application with impatient users would
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    deadline: Option<Duration>,
    /// Drop a request at its first busy error
    #[arg(long)]
    give_up: bool,
    /// SQLite's busy timeout
    #[arg(long, value_name = "MS", default_value_t = 5000)]
    busy_timeout: u16,
    /// Seconds of traffic before counting starts
    #[arg(long, default_value = "3", value_name = "SECONDS", value_parser = seconds)]
    warmup: Duration,
    /// Seconds of counted traffic
    #[arg(long, default_value = "20", value_parser = positive)]
    seconds: f64,
}

fn scenario_names() -> PossibleValuesParser {
    SCENARIOS.iter().map(|scenario| PossibleValue::new(scenario.name).help(scenario.about)).into()
}

pub fn positive(text: &str) -> anyhow::Result<f64> {
    let number = text.parse()?;
    ensure!((1e-3..1e9).contains(&number), "give a number between 0.001 and a billion");
    Ok(number)
}

fn spread(text: &str) -> anyhow::Result<f64> {
    Some(text.parse()?).filter(|sigma| (0.0..=3.0).contains(sigma)).context("give a number between 0 and 3")
}

fn skew(text: &str) -> anyhow::Result<f64> {
    Some(text.parse()?).filter(|it| (0.0..=20.0).contains(it)).context("give a number between 0 and 20")
}

pub fn seconds(text: &str) -> anyhow::Result<Duration> {
    let time = Duration::try_from_secs_f64(text.parse()?).ok();
    time.filter(|time| time.as_secs() <= 86_400).context("give a number between 0 and 86400")
}

impl Args {
    pub fn expand(&self) -> Vec<Job> {
        let named = |name| SCENARIOS.iter().filter(move |scenario| scenario.name == name);
        let mut jobs = Vec::new();
        for scenario in self.scenarios.iter().map(String::as_str).flat_map(named) {
            let job = self.job(scenario);
            let mut counts = self.processes.clone();
            if counts.is_empty() {
                counts.push(job.processes);
            }
            for &keys in if scenario.takes_keys() { &self.keys } else { &self.keys[..1] } {
                jobs.extend(counts.iter().map(|&processes| Job { keys, processes, ..job.clone() }));
            }
        }
        jobs
    }

    /// The settings that Pagefold's databases are to have.
    pub fn settings(&self) -> DatabaseSettings {
        DatabaseSettings {
            validation: match self.validation.as_str() {
                "columns" => Validation::Columns,
                "rows" => Validation::Rows,
                _ => Validation::Pages,
            },
            ids: match self.ids {
                Ids::Exact => pagefold_client::Ids::Exact,
                Ids::Ordered => pagefold_client::Ids::Ordered,
                Ids::Declared => pagefold_client::Ids::Declared,
                Ids::Loose => pagefold_client::Ids::Loose,
            },
        }
    }

    fn job(&self, scenario: &Scenario) -> Job {
        let defined = Job::new(scenario);
        Job {
            ids: self.ids,
            isolation: self.isolation,
            mb: self.mb.unwrap_or(defined.mb),
            databases: self.databases.map_or(defined.databases, NonZeroUsize::get),
            skew: self.skew,
            retention: self.retention,
            past_reads: self.past_reads,
            gives_up: self.give_up,
            from: self.from.clone(),
            threads: self.threads.get(),
            threads_per_database: self.threads_per_database.map(NonZeroUsize::get),
            connections: self.connections.unwrap_or(defined.connections),
            idle_statements: self.idle_statements,
            rate: self.rate.or(defined.rate),
            apart: self.apart.clone(),
            only: self.only.clone(),
            deferred: self.begin == "deferred",
            app_time: self.app_ms.map_or(defined.app_time, |as_seconds| as_seconds / 1000),
            app_spread: self.app_spread.unwrap_or(defined.app_spread),
            schema_changes: self.schema_changes,
            surge: self.surge,
            deadline: self.deadline,
            busy_timeout: Duration::from_millis(self.busy_timeout.into()),
            warmup: self.warmup,
            duration: Duration::from_secs_f64(self.seconds),
            ..defined
        }
    }
}
