//! What a benchmark runs on.

use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use anyhow::bail;
use pagefold_bench::{Engine, Job, Part, Process, Replicas};
use pagefold_client::{Admin, Client, DatabaseSettings, Setting, Settings};
use tempfile::TempDir;

use super::worker_command;
use crate::rig::{Layout, Rig};

#[derive(clap::Args)]
pub struct Place {
    /// A new `cluster`, a new embedded `server`, a local SQLite `file`, a new replicated `postgres`, or the URL of
    /// a running cluster or PostgreSQL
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
    /// Start the servers with this `pagefold`, such as an earlier release's [default: the one beside this program]
    #[arg(long, value_name = "FILE")]
    program: Option<PathBuf>,
    /// The extension to load [default: libpagefold.so beside --program, else this program's built-in copy]
    #[arg(long, value_name = "FILE")]
    extension: Option<PathBuf>,
}

/// A place that is ready. What was started for it stops when this is dropped.
pub struct Site {
    pub engine: Engine,
    rig: Option<Rig>,
    replicas: Option<Replicas>,
    url: String,
    extension: Option<PathBuf>,
    _scratch: TempDir,
}

impl Place {
    /// `clients` is the most connections that will be open at once.
    pub fn prepare(&self, clients: usize) -> anyhow::Result<Site> {
        let scratch = tempfile::tempdir()?;
        let data = self.data.as_deref().unwrap_or(scratch.path());
        let program = match &self.program {
            Some(program) => std::fs::canonicalize(program)?,
            None => std::env::current_exe()?.with_file_name("pagefold"),
        };
        let start = |layout| Rig::start(Command::new(&program), layout, data, self.round_trip).map(Some);
        let rig = match self.on.as_str() {
            "cluster" => start(Layout::Cluster {
                servers: self.servers,
                groups: self.groups,
                packs: self.packs.clone(),
            })?,
            "server" => start(Layout::Server)?,
            _ if self.round_trip.is_some() => {
                bail!("--round-trip needs new page servers; see scripts/far and `bench relay` for others")
            }
            _ => None,
        };
        let mut replicas = None;
        let engine = match self.on.as_str() {
            on if rig.is_some() || on.starts_with("pagefold") => Engine::Pagefold,
            "file" => {
                std::fs::create_dir_all(data)?;
                Engine::Files(data.into())
            }
            "postgres" => Engine::Postgres(
                replicas.insert(Replicas::start(&data.join("postgres"), clients)?).url.clone(),
            ),
            on if on.starts_with("postgres") => Engine::Postgres(on.into()),
            on => bail!(
                "--on takes cluster, server, file, postgres, or a pagefold:// or postgresql:// URL, not {on}"
            ),
        };
        let url = rig.as_ref().map_or(&self.on, |rig| &rig.url).clone();
        let beside = program.with_file_name("libpagefold.so");
        let extension = self.extension.clone().or(beside.exists().then_some(beside));

        Ok(Site { engine, rig, replicas, url, extension, _scratch: scratch })
    }
}

impl Site {
    /// Gives databases their settings. Those that are right already need no admin token.
    pub fn configure(&self, job: &Job, part: Part, wanted: DatabaseSettings) -> anyhow::Result<()> {
        if self.engine != Engine::Pagefold {
            return Ok(());
        }
        let admin = Admin::new(Client::new(Settings { url: self.url.clone(), ..Settings::from_env()? })?);
        for number in part.numbers(job) {
            let name = job.database_name(number)?;
            let each = |it: DatabaseSettings| [Setting::Validation(it.validation), Setting::Ids(it.ids)];
            let present = each(admin.settings(&name)?);
            let mut missing = each(wanted).into_iter().filter(|setting| !present.contains(setting));
            missing.try_for_each(|setting| admin.set(&name, setting))?;
            job.retention.map(|window| admin.set_retention(&name, window)).transpose()?;
        }
        Ok(())
    }

    /// The servers that were started for it, as they are now.
    pub fn processes(&self) -> anyhow::Result<Vec<Process>> {
        match &self.rig {
            Some(rig) => rig.processes(),
            None => Ok(self.replicas.iter().flat_map(Replicas::processes).collect()),
        }
    }

    pub fn worker(&self) -> anyhow::Result<Command> {
        worker_command((self.engine == Engine::Pagefold).then_some(&self.url), self.extension.as_deref())
    }
}
