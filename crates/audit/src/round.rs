//! One round: a fresh cluster, clients, faults, and a last reading of everything.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};

use crate::client::pool::Pool;
use crate::client::{DATABASES, Task};
use crate::cluster::{Cluster, PATIENCE, wait_until};
use crate::fault::Injector;
use crate::fault::isolation::Isolation;
use crate::fault::schedule::{Fault, Schedule};
use crate::record::{Event, Mark, Micros, Recorder, SECOND, now};

/// What a round is made of.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// Decides the faults, their order and length, and each client's choices
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// For how long faults keep coming
    #[arg(long, default_value_t = 300)]
    pub seconds: u64,
    /// How many client processes run, each with three clients, spread over four databases
    #[arg(long, default_value_t = 12, value_parser = clap::value_parser!(u16).range(8..))]
    pub clients: u16,
    /// Inject only the faults whose names contain one of these, such as `Server:Pause,Disk`
    #[arg(long, value_delimiter = ',')]
    pub only: Vec<String>,
    /// Leave out the faults whose names contain one of these
    #[arg(long, value_delimiter = ',')]
    pub except: Vec<String>,
    /// Leave out the faults that need root: partitions, wrong clocks and full disks
    #[arg(long)]
    pub unprivileged: bool,
    /// The folder with `pagefold` and `libpagefold.so`
    #[arg(long, default_value = "target/release")]
    pub build: PathBuf,
    /// A new folder for the record, the logs and the chart
    #[arg(long)]
    pub out: PathBuf,
    /// More arguments for `pagefold cluster up`, such as `--servers 5`
    #[arg(last = true)]
    pub cluster: Vec<String>,
}

/// Runs a round, and leaves its record in `record` under the output folder.
///
/// What goes wrong once the cluster is up belongs to the record, and is no error here.
pub fn run(options: &Options) -> Result<()> {
    ensure!(!options.out.join("record").exists(), "{} holds a record already", options.out.display());
    fs::create_dir_all(options.out.join("record"))?;
    let folder = options.out.canonicalize()?;
    let record = folder.join("record");
    let mut recorder = Recorder::create(&record, "round")?;
    recorder.write(&Event::WallClock(jiff::Timestamp::now().as_microsecond() - now()))?;

    let isolation = if options.unprivileged { None } else { Some(Isolation::prepare(&folder)?) };
    let preload = isolation.as_ref().map(Isolation::environment).unwrap_or_default();
    let mut cluster = Cluster::new(&options.build.canonicalize()?, &folder, options.cluster.clone(), preload);
    cluster.start()?;
    let clients = Pool::new(&cluster, &record, options.seed);
    let injector = Injector { clients, cluster, isolation, old_disks: folder.join("old-disks") };

    let mut round = Round { injector, recorder };
    round.prepare(options)?;
    let outcomes =
        [round.torment(options), round.injector.clients.dismiss_workers(), round.survey(), panics(&folder)];
    for trouble in outcomes.into_iter().filter_map(Result::err) {
        round.recorder.write(&Event::Trouble(format!("{trouble:#}")))?;
    }
    Ok(())
}

struct Round {
    injector: Injector,
    recorder: Recorder,
}

impl Round {
    fn prepare(&mut self, options: &Options) -> Result<()> {
        self.injector.clients.run_on_each(Task::Create)?;
        for database in &DATABASES {
            if let Some(window) = database.window {
                self.injector.cluster.command(&[
                    "retention",
                    database.name,
                    &format!("{}s", window / SECOND),
                ])?;
                self.recorder.write(&Event::Window(database.name.into(), window))?;
            }
        }
        self.injector.clients.start_workers(options.clients.into())
    }

    fn torment(&mut self, options: &Options) -> Result<()> {
        self.recover(now())?;
        let nodes = [self.injector.cluster.nodes(), self.injector.clients.nodes()].concat();
        let wanted = |fault: Fault| {
            let is_in = |parts: &[String]| parts.iter().any(|part| fault.to_string().contains(part));
            nodes.iter().any(|node| node.role == fault.1.role())
                && !(options.unprivileged && fault.needs_isolation())
                && (options.only.is_empty() || is_in(&options.only))
                && !is_in(&options.except)
        };
        let (start, length) = (Instant::now(), Duration::from_secs(options.seconds));
        for episode in Schedule::new(options.seed, wanted).take_while(|_| start.elapsed() < length) {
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
            self.collect();
        }
        std::thread::sleep(length.saturating_sub(start.elapsed()));
        Ok(())
    }

    /// Waits for full health, so that the next episode's faults are the only ones in force.
    fn recover(&mut self, since: Micros) -> Result<()> {
        let Injector { clients, cluster, .. } = &mut self.injector;
        let (mut crash, mut health) = (Ok(()), Ok(()));
        wait_until(PATIENCE, || {
            crash = clients.replace_killed();
            health = match clients.idle_since(since).as_slice() {
                [] => cluster.command(&["status"]).map(drop),
                idle => Err(anyhow::anyhow!("no write succeeds on {}", idle.join(", "))),
            };
            crash.is_err() || health.is_ok()
        });
        crash?;
        health.with_context(|| format!("no recovery in {PATIENCE:?}"))
    }

    /// Has every database folded and collected in the background, so that the next faults interrupt that.
    fn collect(&self) {
        for database in &DATABASES {
            let mut command = self.injector.cluster.subcommand(&["gc", database.name]);
            std::thread::spawn(move || command.output());
        }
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
        let healthy = wait_until(PATIENCE, || cluster.command(&["status"]).is_ok());
        clients.run_on_each(Task::Survey)?;
        ensure!(healthy, "the cluster is not healthy after the last crash");
        DATABASES.iter().try_for_each(|database| cluster.command(&["verify", database.name]).map(drop))
    }
}

/// Fails if a log under `folder` tells of a panic in Rust code, which a supervisor's restart would hide.
fn panics(folder: &Path) -> Result<()> {
    let mut grep = std::process::Command::new("grep");
    let found =
        grep.args(["-r", "-a", "-m1", "-A1", "--include=*.log", "panicked at"]).arg(folder).output()?;
    if !found.stdout.is_empty() {
        bail!("a process panicked: {}", String::from_utf8_lossy(&found.stdout));
    }
    Ok(())
}
