//! What each single fault costs a database under `peak` load, and the databases that it should not touch.
//!
//! Each fault gets a run of `pagefold bench peak` to itself, which also checks the answers. Beside it one
//! writer for each of a few small databases commits a hundred times a second.

use std::fs;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use rusqlite::Connection;
use rustix::process::Signal;
use serde_json::Value;

use crate::cluster::{Cluster, Node, PATIENCE, wait_until};
use crate::fault::isolation::{Direction, Isolation};

const BYSTANDERS: usize = 12;
const BEFORE: Duration = Duration::from_secs(4);
const FAULT_LASTS: Duration = Duration::from_secs(6);
/// Long enough to see the victim come back.
const RUN_SECONDS: &str = "16";

/// What to measure.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// The faults, in order [default: each once]
    #[arg(long, value_delimiter = ',')]
    only: Vec<Fault>,
    /// How many times to go through them
    #[arg(long, default_value_t = 1)]
    rounds: u32,
    /// The folder with `pagefold` and `libpagefold.so`
    #[arg(long, default_value = "target/release")]
    build: PathBuf,
    /// A new folder for the cluster and its logs
    #[arg(long)]
    out: PathBuf,
    /// More arguments for `pagefold bench peak`, such as `--mb 20`
    #[arg(last = true)]
    bench: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Fault {
    None,
    LeaderKilled,
    LeaderPaused,
    LeaderCutOff,
    /// A follower is cut off for 1 to 5 s, and the leader just after that has ended
    LeaderCutOffSecond,
    FollowerKilled,
    FollowerPaused,
    OwnerKilled,
    OwnerPaused,
    OwnerCutOff,
    OwnerCutFromEtcd,
    OwnerCutFromClients,
    OwnerDrained,
    OsdKilled,
    OsdPaused,
    /// The next owner has to read its packs through another gateway
    GatewayPausedOwnerKilled,
}

/// Where a database lives.
struct Place {
    owner: String,
    group: usize,
    version: u64,
}

struct Trial<'a> {
    options: &'a Options,
    cluster: Cluster,
    isolation: Isolation,
    /// The database under load.
    loaded: String,
}

/// Prints a line for each fault. It must run in a network namespace of its own.
pub fn run(options: &Options) -> Result<()> {
    fs::create_dir(&options.out).with_context(|| format!("cannot create {}", options.out.display()))?;
    let folder = options.out.canonicalize()?;
    let isolation = Isolation::prepare(&folder)?;
    let layout = ["--servers", "4", "--groups", "2"].map(Into::into).into();
    let mut cluster = Cluster::new(&options.build.canonicalize()?, &folder, layout, isolation.environment());
    cluster.start()?;
    pagefold_sqlite::load(cluster.extension())?;
    let mut trial = Trial { options, cluster, isolation, loaded: String::new() };
    crate::cluster::run(trial.bench().args(["--steps", "load"]))?;
    let listed: Value = serde_json::from_str(&trial.cluster.command(&["list", "--json"])?)?;
    trial.loaded = listed[0]["name"].as_str().context("the benchmark made no database")?.into();

    println!("{:27}   stall  bystanders  a second  unknown  wrong", "fault");
    let faults = if options.only.is_empty() { Fault::value_variants() } else { &options.only };
    (0..options.rounds).flat_map(|_| faults).try_for_each(|fault| trial.measure(*fault))?;
    trial.cluster.stop()?;
    fs::rename(trial.cluster.data().join("logs"), folder.join("logs"))?;
    Ok(fs::remove_dir_all(trial.cluster.data())?)
}

impl Trial<'_> {
    fn measure(&mut self, fault: Fault) -> Result<()> {
        ensure!(
            wait_until(PATIENCE, || self.cluster.command(&["status"]).is_ok()),
            "the cluster is not well"
        );
        let names: Vec<_> = (0..BYSTANDERS).map(|number| format!("bystander{number}")).collect();
        let writers = names.iter().map(|name| self.open(name)).collect::<Result<Vec<_>>>()?;
        let idle = self.place(&self.loaded)?.version;
        let mut bench = self.bench();
        let bench = bench.args(["--warmup", "2", "--seconds", RUN_SECONDS]).stdout(Stdio::piped()).spawn()?;
        wait_until(PATIENCE, || self.place(&self.loaded).is_ok_and(|place| place.version > idle + 100));
        sleep(BEFORE);

        let target = self.place(&self.loaded)?;
        let places = names.iter().map(|name| self.place(name)).collect::<Result<Vec<_>>>()?;
        let done = AtomicBool::new(false);
        let (output, gaps) = thread::scope(|scope| {
            let writers: Vec<_> =
                writers.into_iter().map(|db| scope.spawn(|| longest_gap(db, &done))).collect();
            let output = self.inject(fault, &target, bench.id()).and_then(|()| Ok(bench.wait_with_output()?));
            done.store(true, Relaxed);
            (output, writers.into_iter().map(|it| it.join().expect("it does not panic")).collect::<Vec<_>>())
        });
        let spared = places.iter().zip(gaps).filter(|(place, _)| !fault.touches(&target, place));
        let bystanders = spared.map(|(_, gap)| gap).max().context("no bystander lives elsewhere")?;

        let report: Value =
            serde_json::from_slice(&output?.stdout).context("the benchmark gave no report")?;
        let figure = |name: &str| report[name].as_f64().or(report[0][name].as_f64()).unwrap_or(f64::NAN);
        println!(
            "{:27} {:5.2} s {:9.2} s {:9.0} {:8} {:6}",
            fault.to_possible_value().expect("none is hidden").get_name(),
            figure("write_stall_ms") / 1000.0,
            bystanders.as_secs_f64(),
            figure("goodput"),
            figure("unknown"),
            figure("violations"),
        );
        Ok(())
    }

    /// Injects a fault, lets it last, and lifts it.
    fn inject(&mut self, fault: Fault, target: &Place, bench: u32) -> Result<()> {
        use Fault::*;
        let nodes = self.cluster.nodes();
        let with_role =
            |role: &str| nodes.iter().filter(|node| node.role == role).cloned().collect::<Vec<_>>();
        let members = (0..3).map(|member| format!("etcd{}", target.group * 3 + member));
        let members = members.filter_map(|name| nodes.iter().find(|node| node.name == name).cloned());
        let (leader, followers): (Vec<_>, Vec<_>) = members.partition(Node::leads_etcd);
        let mut owner = with_role("server");
        owner.retain(|node| node.address.as_ref() == Some(&target.owner));
        ensure!(leader.len() == 1 && followers.len() == 2 && owner.len() == 1, "a victim is missing");
        let (osd, gateway) = (&with_role("osd")[0], &with_role("gateway")[0]);

        // A node that is killed stays dead, as it would on a machine that is lost.
        self.cluster.supervisor().signal(Signal::STOP);
        let isolation = &mut self.isolation;
        match fault {
            None => {}
            LeaderKilled => leader[0].signal(Signal::KILL),
            LeaderPaused => leader[0].signal(Signal::STOP),
            LeaderCutOff => isolation.partition(&leader, Option::None, Direction::Both)?,
            LeaderCutOffSecond => {
                isolation.partition(&followers[..1], Option::None, Direction::Both)?;
                sleep(Duration::from_millis(fastrand::u64(1000..5000)));
                isolation.heal()?;
                sleep(Duration::from_millis(500));
                isolation.partition(&leader, Option::None, Direction::Both)?;
            }
            FollowerKilled => followers[0].signal(Signal::KILL),
            FollowerPaused => followers[0].signal(Signal::STOP),
            OwnerKilled => owner[0].signal(Signal::KILL),
            OwnerPaused => owner[0].signal(Signal::STOP),
            OwnerCutOff => isolation.partition(&owner, Option::None, Direction::Both)?,
            OwnerCutFromEtcd => isolation.partition(&owner, Some(&with_role("etcd")), Direction::Both)?,
            OwnerCutFromClients => isolation.partition(&owner, Some(&clients(bench)?), Direction::Out)?,
            OwnerDrained => owner[0].signal(Signal::TERM),
            OsdKilled => osd.signal(Signal::KILL),
            OsdPaused => osd.signal(Signal::STOP),
            GatewayPausedOwnerKilled => {
                gateway.signal(Signal::STOP);
                owner[0].signal(Signal::KILL);
            }
        }
        sleep(FAULT_LASTS);
        nodes.iter().chain([&self.cluster.supervisor()]).for_each(|node| node.signal(Signal::CONT));
        isolation.heal()
    }

    fn bench(&self) -> Command {
        let mut command = Command::new(self.options.build.join("pagefold"));
        command.args(["bench", "peak", "--json", "--on", self.cluster.url()]).args(&self.options.bench);
        command.envs(self.cluster.environment());
        command
    }

    fn open(&self, name: &str) -> Result<Connection> {
        let db = Connection::open(format!("file:{name}?vfs=pagefold&url={}", self.cluster.url()))?;
        db.execute_batch("CREATE TABLE IF NOT EXISTS ticks(at)")?;
        Ok(db)
    }

    fn place(&self, name: &str) -> Result<Place> {
        let info: Value = serde_json::from_str(&self.cluster.command(&["info", name, "--json"])?)?;
        let read = || {
            let (owner, group) = (info["owner"].as_str()?.into(), info["group"].as_u64()? as usize);
            Some(Place { owner, group, version: info["version"].as_u64()? })
        };
        read().context("`pagefold info` gave an odd answer")
    }
}

impl Fault {
    /// Whether a database depends on the victim as much as the loaded one does.
    fn touches(self, target: &Place, other: &Place) -> bool {
        use Fault::*;
        match self {
            None | FollowerKilled | FollowerPaused | OsdKilled | OsdPaused => false,
            LeaderKilled | LeaderPaused | LeaderCutOff | LeaderCutOffSecond => other.group == target.group,
            _ => other.owner == target.owner,
        }
    }
}

/// The benchmark's workers, and this process, which has no group of its own.
fn clients(bench: u32) -> Result<Vec<Node>> {
    let workers = fs::read_to_string(format!("/proc/{bench}/task/{bench}/children"))?;
    let client = |pid: &str| Node { pid: pid.parse().ok(), ..Node::default() };
    Ok(workers.split_whitespace().chain(["0"]).map(client).collect())
}

/// Writes until it is `done`, and returns the longest time from one acknowledgement to the next.
fn longest_gap(db: Connection, done: &AtomicBool) -> Duration {
    let (mut longest, mut last) = (Duration::ZERO, Instant::now());
    while !done.load(Relaxed) {
        if db.execute("INSERT INTO ticks VALUES (julianday())", []).is_ok() {
            longest = longest.max(last.elapsed());
            last = Instant::now();
        }
        sleep(Duration::from_millis(10));
    }
    longest.max(last.elapsed())
}
