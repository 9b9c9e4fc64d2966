//! One round: a fresh cluster, clients, faults, and a last reading of everything.

mod regions;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use pagefold_protocol::Setting;
use serde_json::Value;

use crate::client::pool::Pool;
use crate::client::{DATABASES, Load, Subject};
use crate::cluster::{Cluster, TIMEOUT, wait_until};
use crate::fault::Injector;
use crate::fault::isolation::Isolation;
use crate::fault::schedule::{Action, Fault, Schedule};
use crate::feature::Feature;
use crate::operator::Operator;
use crate::record::{Event, Mark, Micros, Recorder, SECOND, now};
use crate::sql;

/// A round with features has a time without faults before every so many episodes, in which nothing is excused.
const CALM_EVERY: usize = 6;
/// How long that lasts.
pub(crate) const CALM: Duration = Duration::from_secs(4);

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
    /// What else goes on. Some of these add databases and clients, and the round fails if one never happens
    #[arg(long, value_delimiter = ',', value_enum, default_values_t = Feature::USUAL)]
    features: Vec<Feature>,
    /// Have none of the usual features
    #[arg(long, conflicts_with = "features")]
    no_features: bool,
    /// Have these features too, such as `cells,promotion`
    #[arg(long, value_delimiter = ',', value_enum, hide_possible_values = true)]
    also: Vec<Feature>,
    /// The folder with `pagefold` and `libpagefold.so`
    #[arg(long, default_value = "target/release")]
    pub build: PathBuf,
    /// A new folder for the record, the logs and the chart
    #[arg(long)]
    pub out: PathBuf,
}

impl Setup {
    pub(crate) fn features(&self) -> Vec<Feature> {
        let usual = self.features.iter().filter(|feature| !self.no_features && !self.also.contains(feature));
        usual.chain(&self.also).copied().collect()
    }

    fn has(&self, feature: Feature) -> bool {
        self.features().contains(&feature)
    }

    pub(crate) fn has_follower(&self) -> bool {
        self.has(Feature::Promotion) || self.has(Feature::LostSource)
    }

    /// Groups of databases, each with the number of processes that are spread over it.
    fn workers(&self) -> Vec<(Vec<Subject>, usize)> {
        let lists = DATABASES.iter().enumerate().map(|(position, database)| {
            (Subject::Lists(position), database.features, if database.load == Load::Trees { 3 } else { 1 })
        });
        let sql = sql::client::DATABASES.iter().enumerate().take(self.sql_clients.into());
        let sql = sql.map(|(position, database)| (Subject::Sql(position), database.features, 3));
        let usual =
            |(database, features, _): (Subject, &[Feature], usize)| features.is_empty().then_some(database);
        let mut groups = vec![
            (lists.clone().filter_map(usual).collect(), self.clients.into()),
            (sql.clone().filter_map(usual).collect(), self.sql_clients.into()),
        ];
        let others = lists.chain(sql).filter(|(_, features, _)| features.iter().any(|it| self.has(*it)));
        groups.extend(others.map(|(database, _, workers)| (vec![database], workers)));
        groups
    }

    /// Makes the output folder, and returns it with the round's own part of the record.
    pub(crate) fn begin_record(&self) -> Result<(PathBuf, Recorder)> {
        ensure!(!self.out.join("record").exists(), "{} holds a record already", self.out.display());
        fs::create_dir_all(self.out.join("record"))?;
        let folder = self.out.canonicalize()?;
        let mut recorder = Recorder::create(&folder.join("record"), "round")?;
        recorder.write(&Event::WallClock(jiff::Timestamp::now().as_microsecond() - now()))?;
        recorder.write(&Event::Features(self.features()))?;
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
    ensure!(
        !setup.has(Feature::LostSource) || setup.sql_clients == 0,
        "the replay of SQL allows for no lost commit, so `lost-source` needs --sql-clients 0"
    );
    let (folder, mut recorder) = setup.begin_record()?;
    let isolation = if options.unprivileged { None } else { Some(Isolation::prepare(&folder)?) };
    let mut preload = isolation.as_ref().map(Isolation::environment).unwrap_or_default();
    preload.extend(options.force_rows.then(|| ("PAGEFOLD_FORCE_ROWS", "1".into())));
    preload.extend(setup.has(Feature::Relays).then(|| ("PAGEFOLD_RELAYS", "2".into())));
    let start_cluster = |folder: &Path, has_folders: bool, more: &[String]| -> Result<Cluster> {
        fs::create_dir_all(folder)?;
        let arguments = [&stores(folder, setup.has(Feature::Cells), has_folders), more].concat();
        let mut cluster = Cluster::new(&setup.build.canonicalize()?, folder, arguments, preload.clone());
        cluster.start().map(|()| cluster)
    };
    let cluster = start_cluster(&folder, false, &options.cluster)?;
    let second =
        setup.has_follower().then(|| start_cluster(&folder.join("follower"), true, &[])).transpose()?;
    let mut clients = Pool::new(&cluster, &folder.join("record"), setup.seed);
    prepare(&cluster, &mut clients, &mut recorder, setup)?;

    let injector = Injector { clients, cluster, isolation, old_disks: folder.join("old-disks") };
    let mut round = Round {
        options,
        injector,
        operator: Operator::new(&folder, setup.seed),
        digests: Vec::new(),
        recorder,
    };
    let length = Duration::from_secs(options.seconds);
    let played = match second {
        Some(second) => round.torment_two_regions(second, &folder, length),
        None => round.torment(setup.seed, length),
    };
    let outcomes = [
        played,
        round.operator.dismiss(),
        round.injector.clients.dismiss_workers(),
        round.survey(),
        panics(&folder),
    ];
    record_troubles(&mut round.recorder, outcomes)
}

/// The arguments of `cluster up` for a cluster in `folder`. One machine has one Ceph, so two cells need folders.
fn stores(folder: &Path, has_cells: bool, has_folders: bool) -> Vec<String> {
    let packs = |cell: u8| folder.join(format!("cluster/packs{cell}")).display().to_string();
    match (has_cells, has_folders) {
        (true, _) => vec!["--groups=2".into(), format!("--packs={}\n{}", packs(0), packs(1))],
        (false, true) => vec![format!("--packs={}", packs(0))],
        (false, false) => Vec::new(),
    }
}

struct Round<'a> {
    options: &'a Options,
    injector: Injector,
    operator: Operator,
    /// Databases, each with a digest that it has had, and to which its history must still lead at the end.
    digests: Vec<(&'static str, String)>,
    recorder: Recorder,
}

impl Round<'_> {
    /// Sets the operator to work, and injects faults for so long.
    fn torment(&mut self, seed: u64, length: Duration) -> Result<()> {
        let (options, setup) = (self.options, &self.options.setup);
        self.recover(now())?;
        let databases = Vec::from_iter(self.injector.clients.databases());
        self.operator.start(&self.injector.cluster, &setup.features(), &databases)?;
        let nodes = [self.injector.cluster.nodes(), self.injector.clients.nodes()].concat();
        let can_fill_disks = self.injector.can_fill_disks();
        if !can_fill_disks && !options.unprivileged {
            eprintln!("full disks are left out: they take CAP_SYS_RESOURCE");
        }
        let wanted = |fault: Fault| {
            let is_in = |parts: &[String]| parts.iter().any(|part| fault.to_string().contains(part));
            nodes.iter().any(|node| node.role == fault.1.role())
                && !(options.unprivileged && fault.needs_isolation())
                && (setup.has(Feature::Relays) || !fault.needs_relays())
                && (can_fill_disks || fault.0 != Action::FullDisk)
                && !(setup.has_follower() && fault.sets_date_far_back())
                && (options.only.is_empty() || is_in(&options.only))
                && !is_in(&options.except)
        };
        let start = Instant::now();
        for (number, episode) in
            Schedule::new(seed, wanted).take_while(|_| start.elapsed() < length).enumerate()
        {
            if number % CALM_EVERY == 0 && !setup.features().is_empty() {
                std::thread::sleep(CALM);
            }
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

    /// Writes down the newest digest of each database whose versions outlast the round.
    fn note_digests(&mut self) -> Result<()> {
        let is_kept = |name: &&str| DATABASES.iter().all(|it| it.name != *name || it.window.is_none());
        for name in self.injector.clients.databases().filter(is_kept) {
            let log: Value = self.injector.cluster.command(&["log", name, "--limit=1", "--json"])?.parse()?;
            let digest = log[0]["digest"].as_str().with_context(|| format!("{name} has no digest: {log}"))?;
            self.digests.push((name, digest.into()));
        }
        Ok(())
    }

    /// Has every version that those digests cover read and hashed, after all that has moved and rewritten them.
    fn verify_digests(&self) -> Result<()> {
        let commands =
            self.digests.iter().map(|(name, digest)| ["verify", name, "--digest", digest, "--all"]);
        self.injector.cluster.commands_at_once(commands)
    }

    /// Reads everything from the stores alone: after a crash of the whole cluster, and with no server's cache.
    /// Of two cells, the first is left by every database beforehand, and then loses its packs.
    fn survey(&mut self) -> Result<()> {
        let noted = if self.options.setup.features().is_empty() { Ok(()) } else { self.note_digests() };
        let Injector { clients, cluster, .. } = &mut self.injector;
        let moves = clients.databases().map(|name| ["move", name, "--cell=1"]);
        let emptied = self.options.setup.has(Feature::Cells).then(|| cluster.commands_at_once(moves));
        let nodes = cluster.nodes();
        cluster.kill();
        if let Some(Ok(())) = emptied {
            let cell = cluster.data().join("packs0");
            crate::cluster::run(Command::new("find").arg(cell).args(["-name", "*.pack", "-delete"]))?;
        }
        for server in nodes.iter().filter(|node| node.role == "server" && node.data.exists()) {
            fs::remove_dir_all(&server.data)?;
        }
        cluster.start().context("after the last crash")?;
        let healthy = wait_until(TIMEOUT, || cluster.command(&["status"]).is_ok());
        survey(cluster, clients)?;
        ensure!(healthy, "the cluster is not healthy after the last crash");
        emptied.unwrap_or(Ok(())).and(noted).and_then(|()| self.verify_digests())
    }
}

/// Creates the databases, and sets the clients to work.
pub(crate) fn prepare(
    cluster: &Cluster,
    clients: &mut Pool,
    recorder: &mut Recorder,
    setup: &Setup,
) -> Result<()> {
    for (databases, workers) in setup.workers() {
        clients.create(&databases)?;
        for &database in &databases {
            let name = cluster.name(database.name());
            match database {
                Subject::Lists(position) => {
                    let Some(window) = DATABASES[position].window else { continue };
                    cluster.command(&["retention", &name, &format!("{}s", window / SECOND)])?;
                    recorder.write(&Event::Window(database.name().into(), window))?;
                }
                Subject::Sql(position) => {
                    let sql::client::Database { ids, exact_tables, .. } = sql::client::DATABASES[position];
                    let (setting, value) = Setting::Ids(ids).words();
                    let exact = exact_tables.iter().flat_map(|table| ["--exact", table]);
                    cluster
                        .command(&Vec::from_iter(["set", &name, setting, value].into_iter().chain(exact)))?;
                }
            }
        }
        clients.start_workers(&databases, workers)?;
    }
    Ok(())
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

pub(crate) fn record_troubles(recorder: &mut Recorder, outcomes: [Result<()>; 5]) -> Result<()> {
    let mut troubles = outcomes.into_iter().filter_map(Result::err);
    troubles.try_for_each(|trouble| recorder.write(&Event::Trouble(format!("{trouble:#}"))))
}

/// Fails if a log under `folder` tells of a panic in Rust code, which a supervisor's restart would hide.
pub(crate) fn panics(folder: &Path) -> Result<()> {
    let mut grep = Command::new("grep");
    let found =
        grep.args(["-r", "-a", "-m1", "-A1", "--include=*.log", "panicked at"]).arg(folder).output()?;
    if !found.stdout.is_empty() {
        bail!("a process panicked: {}", String::from_utf8_lossy(&found.stdout));
    }
    Ok(())
}
