//! A round against a cluster that is already running, while somebody else injects the faults.
//!
//! All clients run on this machine, because the checkers need one clock for them. The machine must stay up.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

use crate::client::pool::Pool;
use crate::cluster::Cluster;
use crate::operator::Operator;
use crate::record::{Event, Mark, SECOND, now};
use crate::round;

/// How often every database is folded and collected, so that faults interrupt that too.
const COLLECT_EVERY: Duration = Duration::from_secs(15);

/// What to record, and what the faults will be like.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// Servers of the cluster, in which new databases named `audit-…` are made
    #[arg(long, env = "PAGEFOLD_URL")]
    pub url: String,
    /// For how long faults may come
    #[arg(long, default_value_t = 300)]
    pub seconds: u64,
    /// For how many more seconds the cluster may stay unhealthy
    #[arg(long, default_value_t = 900)]
    pub patience: u64,
    /// No fault will take a majority of replicas or every server, so no outcome may be unknown
    #[arg(long)]
    pub minority: bool,
    /// Some machine's clock will be wrong by more than a second
    #[arg(long)]
    pub wrong_clocks: bool,
    /// The clients, and where their record goes.
    #[command(flatten)]
    pub setup: round::Setup,
}

/// Records until the time is up and the cluster is healthy, and then reads everything once more.
pub fn run(options: &Options) -> Result<()> {
    ensure!(!options.setup.has_follower(), "only `run` can start a second region");
    let (folder, mut recorder) = options.setup.begin_record()?;
    recorder.write(&Event::ClockError(SECOND))?;
    let prefix = format!("audit-{}-", jiff::Timestamp::now().as_millisecond());
    let cluster = Cluster::running(&options.setup.build.canonicalize()?, &options.url, &prefix);
    let mut clients = Pool::new(&cluster, &folder.join("record"), options.setup.seed);
    round::prepare(&cluster, &mut clients, &mut recorder, &options.setup)?;
    round::recover(&cluster, &mut clients, now(), Duration::from_secs(options.patience))?;
    let mut operator = Operator::new(&folder, options.setup.seed);
    operator.start(&cluster, &options.setup.features(), &Vec::from_iter(clients.databases()))?;
    thread::sleep(round::CALM);
    eprintln!("recording on {prefix}*; faults may come for the next {} s", options.seconds);

    // Nothing here knows when a fault is in force, so one mark covers the whole round.
    let mut mark = Mark {
        kinds: vec!["from outside".into()],
        start: now(),
        outage: !options.minority,
        lost_disk: true,
        wrong_clock: options.wrong_clocks,
        ..Mark::default()
    };
    let end = Instant::now() + Duration::from_secs(options.seconds);
    while let Some(left) = end.checked_duration_since(Instant::now()) {
        thread::sleep(left.min(COLLECT_EVERY));
        round::collect(&cluster, &clients);
        let idle = clients.idle_since(now() - 3 * SECOND);
        eprintln!("{:.0}  stalled: {idle:?}", jiff::Timestamp::now());
    }
    mark.end = now();
    eprintln!("no more faults, please; waiting until the cluster is healthy");
    let recovered = round::recover(&cluster, &mut clients, mark.end, Duration::from_secs(options.patience));
    mark.recovered = now();
    recorder.write(&Event::Mark(mark))?;

    let outcomes = [
        recovered.context("after the faults"),
        operator.dismiss(),
        clients.dismiss_workers(),
        round::survey(&cluster, &mut clients),
        round::panics(&folder),
    ];
    round::record_troubles(&mut recorder, outcomes)
}
