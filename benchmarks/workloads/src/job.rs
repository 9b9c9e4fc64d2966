//! The settings of one run, which the driver and all its workers share.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};

use crate::db::Db;
use crate::draw::{USUAL_SKEW, skewed_rank};
use crate::postgres::Session;
use crate::scenario::{Begin, Companion, Kind};
use crate::scenarios::schema_changes;
use crate::{SCENARIOS, Scenario, generated};

/// Who chooses the ids of new rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Keys {
    /// The application, at random.
    Random,
    /// SQLite: the last id plus one.
    Serial,
    /// SQLite, with `AUTOINCREMENT`.
    Autoincrement,
}

impl Keys {
    /// The name that the command line uses.
    pub fn name(self) -> &'static str {
        match self {
            Self::Random => "random",
            Self::Serial => "serial",
            Self::Autoincrement => "autoincrement",
        }
    }
}

/// What the databases promise of the ids that SQLite assigns, and so what those are checked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Ids {
    /// They rise in commit order, without gaps.
    Exact,
    /// The same, apart from hidden rowids, which no scenario looks at.
    Declared,
    /// They rise in commit order, but may have gaps.
    Ordered,
    /// They are only unique.
    Loose,
}

impl Ids {
    pub(crate) fn may_have_gaps(self) -> bool {
        matches!(self, Self::Ordered | Self::Loose)
    }
}

/// How PostgreSQL keeps transactions apart. SQLite's are always serializable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Isolation {
    /// What Pagefold gives.
    Serializable,
    /// PostgreSQL's default. The workloads lock the rows that they read in order to change them.
    ReadCommitted,
}

/// What stores the databases.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Engine {
    /// The cluster that the workers' environment names.
    Pagefold,
    /// Local files in this folder.
    Files(PathBuf),
    /// The PostgreSQL at this URL, with a schema for each database.
    Postgres(String),
}

impl Engine {
    /// What reports call it.
    pub fn name(&self) -> &'static str {
        match self {
            Self::Pagefold => "pagefold",
            Self::Files(_) => "file",
            Self::Postgres(_) => "postgres",
        }
    }
}

/// One scenario, with every choice made.
#[derive(Clone, Serialize, Deserialize)]
pub struct Job {
    /// The name of one of [`SCENARIOS`], or of a [`generated`] one.
    pub scenario: String,
    /// What stores the databases.
    pub engine: Engine,
    /// How its transactions are kept apart, if it is PostgreSQL.
    pub isolation: Isolation,
    /// Who chooses ids, where the scenario leaves that open.
    pub keys: Keys,
    /// What is promised of the ids that SQLite chooses.
    pub ids: Ids,
    /// The nominal size of the largest database.
    pub mb: f64,
    /// How many databases. Their sizes fall to 1/400 of the largest, which is the busiest.
    pub databases: usize,
    /// The exponent of Zipf's law by which they are drawn, if it is not the usual one.
    pub skew: Option<f64>,
    /// How long they keep their history, if that is to be set.
    pub retention: Option<Duration>,
    /// The pause between reads of the past, if one more process is to make them.
    pub past_reads: Option<Duration>,
    /// A local database to copy, in place of generating rows.
    pub from: Option<PathBuf>,
    /// How many application processes.
    pub processes: usize,
    /// How many threads in each. They share its arrivals and its connections.
    pub threads: usize,
    /// The most of them that one database's writes may have at once, or its reads.
    pub threads_per_database: Option<usize>,
    /// How many idle connections each process keeps open.
    pub connections: usize,
    /// How many statements each connection keeps prepared, and never runs.
    pub idle_statements: usize,
    /// Transactions offered a second. Without it, each thread runs them back to back.
    pub rate: Option<f64>,
    /// Databases that have a timeline of their own, such as those of a machine that will be killed.
    pub apart: Vec<usize>,
    /// Run this kind of transaction alone.
    pub only: Option<String>,
    /// Start writes with plain `BEGIN` in place of `BEGIN IMMEDIATE`.
    pub deferred: bool,
    /// The application's own time in each write, just before `COMMIT`.
    pub app_time: Duration,
    /// That time is log-normal, and this is the standard deviation of its logarithm. With 0 it never varies.
    pub app_spread: f64,
    /// The pause between small changes of the schema, if one more process is to make them.
    pub schema_changes: Option<Duration>,
    /// What the rate is multiplied by in the middle third of the run.
    pub surge: f64,
    /// A request that is this late is dropped, where it would otherwise be tried.
    pub deadline: Option<Duration>,
    /// Whether a request is dropped at its first busy error.
    #[serde(default)]
    pub gives_up: bool,
    /// SQLite's busy timeout.
    pub busy_timeout: Duration,
    /// Traffic that is not counted, before the part that is.
    pub warmup: Duration,
    /// How long traffic is counted.
    pub duration: Duration,
}

impl Job {
    /// A scenario as it is defined.
    pub fn new(scenario: &Scenario) -> Self {
        Self {
            scenario: scenario.name.into(),
            engine: Engine::Pagefold,
            isolation: Isolation::Serializable,
            keys: Keys::Random,
            ids: Ids::Exact,
            mb: scenario.mb,
            databases: scenario.databases,
            skew: None,
            retention: None,
            past_reads: None,
            from: None,
            processes: scenario.processes,
            threads: 1,
            threads_per_database: None,
            connections: 256,
            idle_statements: 0,
            rate: scenario.rate,
            apart: Vec::new(),
            only: None,
            deferred: false,
            app_time: scenario.app_time,
            app_spread: 0.0,
            schema_changes: None,
            surge: 1.0,
            deadline: None,
            gives_up: false,
            busy_timeout: Duration::from_secs(5),
            warmup: Duration::from_secs(3),
            duration: Duration::from_secs(20),
        }
    }

    pub(crate) fn scenario(&self) -> anyhow::Result<&'static Scenario> {
        let found = SCENARIOS.iter().find(|scenario| scenario.name == self.scenario);
        let found = found.or_else(|| generated::scenario_named(&self.scenario));
        found.with_context(|| format!("no scenario is called {}", self.scenario))
    }

    /// The transactions that ordinary workers draw from.
    pub(crate) fn kinds(&self) -> anyhow::Result<Vec<Kind>> {
        let all = self.scenario()?.kinds;
        let is_portable = self.scenario()?.postgres.is_some() && self.schema_changes.is_none();
        let portable = SCENARIOS.iter().filter(|it| it.postgres.is_some()).map(|it| it.name);
        ensure!(
            is_portable || !matches!(self.engine, Engine::Postgres(_)),
            "PostgreSQL runs only these, and without changes of the schema: {}",
            portable.collect::<Vec<_>>().join(", ")
        );
        let kinds: Vec<Kind> = all
            .iter()
            .filter(|kind| kind.share == 0 || self.only.as_ref().is_none_or(|only| only == kind.name))
            .map(|&kind| match kind.begin {
                Begin::Immediate if self.deferred => kind.begin(Begin::Deferred),
                _ => kind,
            })
            .collect();
        let names: Vec<_> = all.iter().filter(|kind| kind.share > 0).map(|kind| kind.name).collect();
        ensure!(
            kinds.iter().any(|kind| kind.share > 0),
            "the transactions of {} are: {}",
            self.scenario,
            names.join(", ")
        );
        Ok(kinds)
    }

    pub(crate) fn companions(&self) -> anyhow::Result<Vec<Companion>> {
        let alterer = self.schema_changes.map(|pause| Companion { kind: schema_changes::KIND, pause });
        Ok(self.scenario()?.companion.into_iter().chain(alterer).collect())
    }

    pub(crate) fn draw_database(&self) -> usize {
        skewed_rank(fastrand::f64(), self.databases as i64, self.skew.unwrap_or(USUAL_SKEW)) as usize
    }

    pub(crate) fn mb_of(&self, number: usize) -> f64 {
        let place = number as f64 / (self.databases - 1).max(1) as f64;
        self.mb * (1.0 - place.powi(3) * 399.0 / 400.0)
    }

    /// A database's name says what it was loaded with, so that a later run can use it again.
    pub fn database_name(&self, number: usize) -> anyhow::Result<String> {
        let data = self.scenario()?.data;
        let keys = if data.takes_keys { format!("-{}", self.keys.name()) } else { String::new() };
        Ok(format!("bench-{}{keys}-{:.0}kb-{number}", data.name, self.mb_of(number) * 1000.0))
    }

    /// For loading and checking, which can overload a cluster and are not tried again.
    pub(crate) fn open_patiently(&self, number: usize) -> anyhow::Result<Db> {
        Self { busy_timeout: Duration::from_secs(600), ..self.clone() }.open(number)
    }

    pub(crate) fn open(&self, number: usize) -> anyhow::Result<Db> {
        self.open_with(number, "")
    }

    /// With more parameters for Pagefold's URI.
    pub(crate) fn open_with(&self, number: usize, parameters: &str) -> anyhow::Result<Db> {
        const EVERYWHERE: &str = "PRAGMA foreign_keys = ON;";
        let name = self.database_name(number)?;
        match &self.engine {
            Engine::Postgres(url) => {
                let is_serializable = self.isolation == Isolation::Serializable;
                Ok(Db::Postgres(Box::new(
                    Session::open(url, &name, is_serializable, self.busy_timeout)?.into(),
                )))
            }
            Engine::Pagefold => {
                Db::open(&format!("file:{name}?vfs=pagefold{parameters}"), self.busy_timeout, EVERYWHERE)
            }
            Engine::Files(folder) => Db::open(
                &folder.join(name).to_string_lossy(),
                self.busy_timeout,
                &format!("{EVERYWHERE} PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;"),
            ),
        }
    }
}
