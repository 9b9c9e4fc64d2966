//! One round: a fresh cluster, clients, faults, and a last reading of everything.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use pagefold_protocol::Setting;

use crate::client::pool::Pool;
use crate::client::{DATABASES, Subject};
use crate::cluster::{Cluster, TIMEOUT, wait_until};
use crate::fault::Injector;
use crate::fault::isolation::Isolation;
use crate::fault::schedule::{Action, Fault, Schedule};
use crate::record::{Event, Mark, Micros, Recorder, SECOND, now};
use crate::sql;

/// The clients of a round, and where their record goes.
#[derive(Clone, Debug, clap::Args)]
pub struct Setup {
    /// Decides each client's choices, and a round's own faults: their order and length
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// How many client processes run, each with three clients, spread over four databases of lists
    #[arg(long, default_value_t = 12, value_parser = clap::value_parser!(u16).range(8..))]
    pub clients: u16,
    /// How many more run SQL with bad habits on rich schemas, in eight more databases
    #[arg(long, default_value_t = 24)]
    pub sql_clients: u16,
    /// The folder with `pagefold` and `libpagefold.so`
    #[arg(long, default_value = "target/release")]
    pub build: PathBuf,
    /// A new folder for the record, the logs and the chart
    #[arg(long)]
    pub out: PathBuf,
}

impl Setup {
    /// Makes the output folder, and returns it with the round's own part of the record.
    pub(crate) fn begin_record(&self) -> Result<(PathBuf, Recorder)> {
        ensure!(!self.out.join("record").exists(), "{} holds a record already", self.out.display());
        fs::create_dir_all(self.out.join("record"))?;
        let folder = self.out.canonicalize()?;
        let mut recorder = Recorder::create(&folder.join("record"), "round")?;
        recorder.write(&Event::WallClock(jiff::Timestamp::now().as_microsecond() - now()))?;
        Ok((folder, recorder))
    }
}

/// What a round is made of.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// For how long faults keep coming
    #[arg(long, default_value_t = 300)]
    pub seconds: u64,
    /// Inject only the faults whose names contain one of these, such as `Server:Pause,Disk`
    #[arg(long, value_delimiter = ',')]
    pub only: Vec<String>,
    /// Leave out the faults whose names contain one of these
    #[arg(long, value_delimiter = ',')]
    pub except: Vec<String>,
    /// Leave out the faults that need root: partitions, wrong clocks and full disks
    #[arg(long)]
    pub unprivileged: bool,
    // This is the server's `--force-rows`, which crates/cli/src/commands/serve.rs explains.
    /// Have the servers validate by rows wherever they can, even a writer that is the only one
    #[arg(long)]
    pub force_rows: bool,
    /// The clients, and where their record goes.
    #[command(flatten)]
    pub setup: Setup,
    /// More arguments for `pagefold cluster up`, such as `--servers 5`
    #[arg(last = true)]
    pub cluster: Vec<String>,
}

/// Runs a round, and leaves its record in `record` under the output folder.
///
/// What goes wrong once the cluster is up belongs to the record, and is no error here.
pub fn run(options: &Options) -> Result<()> {
    let setup = &options.setup;
    let (folder, mut recorder) = setup.begin_record()?;
    let isolation = if options.unprivileged { None } else { Some(Isolation::prepare(&folder)?) };
    let mut preload = isolation.as_ref().map(Isolation::environment).unwrap_or_default();
    preload.extend(options.force_rows.then(|| ("PAGEFOLD_FORCE_ROWS", "1".into())));
    let mut cluster = Cluster::new(&setup.build.canonicalize()?, &folder, options.cluster.clone(), preload);
    cluster.start()?;
    let mut clients = Pool::new(&cluster, &folder.join("record"), setup.seed);
    prepare(&cluster, &mut clients, &mut recorder, setup)?;

    let injector = Injector { clients, cluster, isolation, old_disks: folder.join("old-disks") };
    let mut round = Round { injector, recorder };
    let outcomes =
        [round.torment(options), round.injector.clients.dismiss_workers(), round.survey(), panics(&folder)];
    record_troubles(&mut round.recorder, outcomes)
}

struct Round {
    injector: Injector,
    recorder: Recorder,
}

impl Round {
    fn torment(&mut self, options: &Options) -> Result<()> {
        self.recover(now())?;
        let nodes = [self.injector.cluster.nodes(), self.injector.clients.nodes()].concat();
        let can_fill_disks = self.injector.can_fill_disks();
        if !can_fill_disks && !options.unprivileged {
            eprintln!("full disks are left out: they take CAP_SYS_RESOURCE");
        }
        let wanted = |fault: Fault| {
            let is_in = |parts: &[String]| parts.iter().any(|part| fault.to_string().contains(part));
            nodes.iter().any(|node| node.role == fault.1.role())
                && !(options.unprivileged && fault.needs_isolation())
                && (can_fill_disks || fault.0 != Action::FullDisk)
                && (options.only.is_empty() || is_in(&options.only))
                && !is_in(&options.except)
        };
        let (start, length) = (Instant::now(), Duration::from_secs(options.seconds));
        for episode in Schedule::new(options.setup.seed, wanted).take_while(|_| start.elapsed() < length) {
            let mut mark = Mark::default();
            let played = self.injector.play(episode, &mut mark);
            mark.end = now();
            let recovered = played.and_then(|()| self.recover(mark.end));
            mark.recovered = now();
            let name = format!("{} on {}", mark.kinds.join(" + "), mark.victims.join(", "));
            let recovery = (mark.recovered - mark.end) as f64 / SECOND as f64;
            eprintln!("{:4} s  {name}; healthy {recovery:.1} s later", start.elapsed().as_secs());
            self.recorder.write(&Event::Mark(mark))?;
            recovered.with_context(|| format!("after {name}"))?;
            collect(&self.injector.cluster, &self.injector.clients);
        }
        std::thread::sleep(length.saturating_sub(start.elapsed()));
        Ok(())
    }

    /// Waits for full health, so that the next episode's faults are the only ones in force.
    fn recover(&mut self, since: Micros) -> Result<()> {
        recover(&self.injector.cluster, &mut self.injector.clients, since, TIMEOUT)
    }

    /// Reads everything from the stores alone: after a crash of the whole cluster, and with no server's cache.
    fn survey(&mut self) -> Result<()> {
        let Injector { clients, cluster, .. } = &mut self.injector;
        let nodes = cluster.nodes();
        cluster.kill();
        for server in nodes.iter().filter(|node| node.role == "server" && node.data.exists()) {
            fs::remove_dir_all(&server.data)?;
        }
        cluster.start().context("after the last crash")?;
        let healthy = wait_until(TIMEOUT, || cluster.command(&["status"]).is_ok());
        survey(cluster, clients)?;
        ensure!(healthy, "the cluster is not healthy after the last crash");
        Ok(())
    }
}

/// Creates the databases, and sets the clients to work.
pub(crate) fn prepare(
    cluster: &Cluster,
    clients: &mut Pool,
    recorder: &mut Recorder,
    setup: &Setup,
) -> Result<()> {
    let lists = Vec::from_iter((0..DATABASES.len()).map(Subject::Lists));
    clients.create(&lists)?;
    for database in &DATABASES {
        if let Some(window) = database.window {
            cluster.command(&[
                "retention",
                &cluster.name(database.name),
                &format!("{}s", window / SECOND),
            ])?;
            recorder.write(&Event::Window(database.name.into(), window))?;
        }
    }
    clients.start_workers(&lists, setup.clients.into())?;

    let sql_workers = usize::from(setup.sql_clients);
    let sql = Vec::from_iter((0..sql::client::DATABASES.len().min(sql_workers)).map(Subject::Sql));
    clients.create(&sql)?;
    for database in &sql::client::DATABASES[..sql.len()] {
        let (setting, value) = Setting::Ids(database.ids).words();
        cluster.command(&["set", &cluster.name(database.name), setting, value])?;
    }
    clients.start_workers(&sql, sql_workers)
}

/// Waits until every database has taken a write begun after `since`, and `status` is content.
pub(crate) fn recover(
    cluster: &Cluster,
    clients: &mut Pool,
    since: Micros,
    time_limit: Duration,
) -> Result<()> {
    let (mut crash, mut health) = (Ok(()), Ok(()));
    wait_until(time_limit, || {
        crash = clients.replace_killed();
        health = match clients.idle_since(since).as_slice() {
            [] => cluster.command(&["status"]).map(drop),
            idle => Err(anyhow::anyhow!("no write succeeds on {}", idle.join(", "))),
        };
        crash.is_err() || health.is_ok()
    });
    crash?;
    health.with_context(|| format!("no recovery in {time_limit:?}"))
}

/// Has every database folded and collected in the background, so that the next faults interrupt that.
pub(crate) fn collect(cluster: &Cluster, clients: &Pool) {
    for database in clients.databases() {
        let mut command = cluster.subcommand(&["gc", &cluster.name(database)]);
        std::thread::spawn(move || command.output());
    }
}

/// Reads everything from new processes, and has every database verified.
pub(crate) fn survey(cluster: &Cluster, clients: &mut Pool) -> Result<()> {
    clients.survey()?;
    clients.databases().try_for_each(|name| cluster.command(&["verify", &cluster.name(name)]).map(drop))
}

pub(crate) fn record_troubles(recorder: &mut Recorder, outcomes: [Result<()>; 4]) -> Result<()> {
    let mut troubles = outcomes.into_iter().filter_map(Result::err);
    troubles.try_for_each(|trouble| recorder.write(&Event::Trouble(format!("{trouble:#}"))))
}

/// Fails if a log under `folder` tells of a panic in Rust code, which a supervisor's restart would hide.
pub(crate) fn panics(folder: &Path) -> Result<()> {
    let mut grep = std::process::Command::new("grep");
    let found =
        grep.args(["-r", "-a", "-m1", "-A1", "--include=*.log", "panicked at"]).arg(folder).output()?;
    if !found.stdout.is_empty() {
        bail!("a process panicked: {}", String::from_utf8_lossy(&found.stdout));
    }
    Ok(())
}
