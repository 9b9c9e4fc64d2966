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

use crate::cluster::{Cluster, Node, TIMEOUT, wait_until};
use crate::fault::isolation::{Direction, Isolation};

const BYSTANDERS: usize = 12;
const BEFORE: Duration = Duration::from_secs(4);
/// How many threads for each core compete with the cluster when it is starved.
const HOGS_PER_CORE: usize = 4;

/// What to measure.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// The faults, in order [default: each once]
    #[arg(long, value_delimiter = ',')]
    only: Vec<Fault>,
    /// How many times to go through them
    #[arg(long, default_value_t = 1)]
    rounds: u32,
    /// For how many seconds a fault lasts. The load goes on as long again, to see the victim come back
    #[arg(long, default_value_t = 6)]
    lasts: u64,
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
    /// The owner, its group's leader, an OSD, a monitor and the gateway in use are killed together
    MachineKilled,
    /// The same fall silent, as when their machine loses power
    MachinePaused,
    /// `pagefold move`, to any other server
    Moved,
    /// Busy loops take most of the processors' time
    Starved,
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

    println!("{:27}   stall  bystanders  their p99  a second  leases lost  unknown  wrong", "fault");
    let faults = if options.only.is_empty() { Fault::value_variants() } else { &options.only };
    (0..options.rounds).flat_map(|_| faults).try_for_each(|fault| trial.measure(*fault))?;
    trial.cluster.stop()?;
    fs::rename(trial.cluster.data().join("logs"), folder.join("logs"))?;
    Ok(fs::remove_dir_all(trial.cluster.data())?)
}

impl Trial<'_> {
    fn measure(&mut self, fault: Fault) -> Result<()> {
        ensure!(wait_until(TIMEOUT, || self.cluster.command(&["status"]).is_ok()), "the cluster is not well");
        let names: Vec<_> = (0..BYSTANDERS).map(|number| format!("bystander{number}")).collect();
        let writers = names.iter().map(|name| self.open(name)).collect::<Result<Vec<_>>>()?;
        let idle = self.place(&self.loaded)?.version;
        let (mut bench, seconds) = (self.bench(), (BEFORE.as_secs() + 2 * self.options.lasts).to_string());
        let bench = bench.args(["--warmup", "2", "--seconds", &seconds]).stdout(Stdio::piped()).spawn()?;
        wait_until(TIMEOUT, || self.place(&self.loaded).is_ok_and(|place| place.version > idle + 100));
        sleep(BEFORE);

        let target = self.place(&self.loaded)?;
        let places = names.iter().map(|name| self.place(name)).collect::<Result<Vec<_>>>()?;
        let (done, lost_before) = (AtomicBool::new(false), self.leases_lost()?);
        let (output, writes) = thread::scope(|scope| {
            let writers: Vec<_> =
                writers.into_iter().map(|db| scope.spawn(|| write_until(db, &done))).collect();
            let output = self.inject(fault, &target, bench.id()).and_then(|()| Ok(bench.wait_with_output()?));
            done.store(true, Relaxed);
            (output, writers.into_iter().map(|it| it.join().expect("it does not panic")).collect::<Vec<_>>())
        });
        let spared = places.iter().zip(writes).filter(|(place, _)| !fault.touches(&target, place));
        let (gaps, latencies): (Vec<_>, Vec<_>) = spared.map(|(_, writes)| writes).unzip();
        let bystanders = gaps.into_iter().max().context("no bystander lives elsewhere")?;
        let mut latencies = latencies.concat();
        latencies.sort();
        let p99 = latencies.get(latencies.len() * 99 / 100).context("no bystander wrote anything")?;
        let lost = self.leases_lost()? - lost_before;

        let report: Value =
            serde_json::from_slice(&output?.stdout).context("the benchmark gave no report")?;
        let figure = |name: &str| report[name].as_f64().or(report[0][name].as_f64()).unwrap_or(f64::NAN);
        println!(
            "{:27} {:5.2} s {:9.2} s {:7.1} ms {:9.0} {lost:12} {:8} {:6}",
            fault.to_possible_value().expect("none is hidden").get_name(),
            figure("write_stall_ms") / 1000.0,
            bystanders.as_secs_f64(),
            p99.as_secs_f64() * 1000.0,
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
        let is_owner = |node: &Node| node.address.as_ref() == Some(&target.owner);
        let (owner, others): (Vec<_>, Vec<_>) = with_role("server").into_iter().partition(is_owner);
        ensure!(leader.len() == 1 && followers.len() == 2 && owner.len() == 1, "a victim is missing");
        let (osd, gateway) = (&with_role("osd")[0], &with_role("gateway")[0]);
        let machine = [&owner[0], &leader[0], osd, gateway, &with_role("mon")[0]];
        let lasts = Duration::from_secs(self.options.lasts);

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
            MachineKilled => machine.iter().for_each(|node| node.signal(Signal::KILL)),
            MachinePaused => machine.iter().for_each(|node| node.signal(Signal::STOP)),
            Moved => {
                let server = fastrand::choice(others).and_then(|node| node.address);
                self.cluster.command(&[
                    "move",
                    &self.loaded,
                    &server.context("there is no other server")?,
                ])?;
            }
            Starved => starve(lasts)?,
        }
        sleep(if fault == Starved { Duration::ZERO } else { lasts });
        nodes.iter().chain([&self.cluster.supervisor()]).for_each(|node| node.signal(Signal::CONT));
        isolation.heal()
    }

    /// How often servers that were alive have lost their databases without handing them over.
    fn leases_lost(&self) -> Result<usize> {
        let mut count = 0;
        for entry in fs::read_dir(self.cluster.data().join("logs"))? {
            let path = entry?.path();
            // Ceph keeps sockets there too.
            if path.is_file() {
                count +=
                    String::from_utf8_lossy(&fs::read(path)?).matches("its databases are given up").count();
            }
        }
        Ok(count)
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
            None | FollowerKilled | FollowerPaused | OsdKilled | OsdPaused | Moved | Starved => false,
            MachineKilled | MachinePaused => other.group == target.group || other.owner == target.owner,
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

fn starve(time: Duration) -> Result<()> {
    let (hogs, end) = (HOGS_PER_CORE * thread::available_parallelism()?.get(), Instant::now() + time);
    thread::scope(|scope| (0..hogs).for_each(|_| drop(scope.spawn(|| while Instant::now() < end {}))));
    Ok(())
}

/// Writes until it is `done`. Returns the longest time from one acknowledgement to the next, and how long each took.
fn write_until(db: Connection, done: &AtomicBool) -> (Duration, Vec<Duration>) {
    let (mut longest, mut last, mut latencies) = (Duration::ZERO, Instant::now(), Vec::new());
    while !done.load(Relaxed) {
        let sent = Instant::now();
        if db.execute("INSERT INTO ticks VALUES (julianday())", []).is_ok() {
            latencies.push(sent.elapsed());
            longest = longest.max(last.elapsed());
            last = Instant::now();
        }
        sleep(Duration::from_millis(10));
    }
    (longest.max(last.elapsed()), latencies)
}
