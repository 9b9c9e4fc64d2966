//! Ownership, commits and collection in virtual time, replayable from a seed.
//!
//! The servers are the real ones without their sockets. Each has a runtime of its own, which the simulation
//! steps, so pausing a server is not stepping it and killing it is dropping it. Clients and stores live on
//! one more runtime, and so a write can land long after its server has died.
//!
//! `PAGEFOLD_SEEDS=0..10000 cargo test --release -p pagefold-server simulation -- --nocapture`

mod client;
mod link;
mod machine;
mod record;
mod stores;
pub mod trunks;
mod turns;

use std::cell::Cell;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use pagefold_protocol::ProtocolVersion;
use pagefold_store::{Checksummed, CommitStore, Memory, Objects};
use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle, Runtime};

use self::machine::{Machine, Wiring};
use self::record::Record;
use crate::commit_store::keys::{MARKER, Marker, Records, Upgrade};

const STEP: Duration = Duration::from_millis(5);
const SERVERS: usize = 3;
const CLIENTS: usize = 5;
const DATABASES: usize = 2;
const RETENTION: Duration = Duration::from_secs(4);
const FAULTS_FOR: Duration = Duration::from_secs(30);
/// How long the clients may take to finish once the faults have ended.
const RECOVERY: Duration = Duration::from_secs(60);

thread_local! {
    /// The true time, which passes for a paused server too.
    static NOW: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// What the clients do.
#[derive(Clone, Copy, PartialEq)]
enum Workload {
    /// They read, and commit pages or rows. No lock keeps them from a new owner, so they find the narrowest gaps in ownership.
    Plain,
    /// They also lock, take ids, stage, give up, and send commits that expire soon.
    TakingTurns,
    /// Most of their steps want no lock, and so may be answered without the sequencer.
    Passing,
}

/// Whether the databases have relays. If so, each client keeps changing between those and the owner.
#[derive(Clone, Copy, PartialEq)]
enum Relaying {
    Off,
    On,
    /// The relays skip their question to the owner, which the checks must notice.
    WithoutAsking,
}

/// All that outlives a server.
struct World {
    runtime: Handle,
    workload: Workload,
    relaying: Relaying,
    groups: [Arc<Memory>; 2],
    packs: Arc<Objects>,
    wiring: [Arc<Wiring>; SERVERS],
    /// Whether faults are still being made.
    stormy: AtomicBool,
    /// Until then the stores are slow enough to make terms grow, and afterwards these shrink again.
    slow_until: Mutex<Duration>,
    /// Until then the servers keep to the previous release's records, as if one of its servers were among them.
    upgrade_from: Duration,
    record: Mutex<Record>,
}

impl World {
    /// Whether a fault that comes once in so many times comes now.
    fn strikes(&self, one_in: u32) -> bool {
        self.stormy.load(Relaxed) && fastrand::u32(..one_in) == 0
    }

    async fn check_old_servers_are_shut_out(&self) {
        for group in &self.groups {
            let group = Checksummed::new(group.clone(), || true);
            let entries = group.scan("a".into().."z".into(), usize::MAX).await.unwrap();
            for (key, value) in entries.iter().filter(|(key, _)| !key.starts_with(b"db/")) {
                assert!(postcard::from_bytes::<u64>(value).is_err(), "{key:?} has no format");
                // A server of the previous release needs these to start or to own a database, and reads no later format.
                let needed = ["lease/", "deed/", "number", "group/", "name/", "sign/", "member/", "clock"];
                if key != MARKER && needed.iter().any(|prefix| key.starts_with(prefix.as_bytes())) {
                    let tag = [&[0xff; 10][..], &[ProtocolVersion::CURRENT.0 - 1]].concat();
                    assert!(value.starts_with(&tag), "{key:?} is still in the old format");
                }
            }
        }
    }

    /// The stores answer nobody for a while, and then each server finds them again in its own time.
    fn hold_election(&self) {
        let ends = NOW.get() + millis(300..700);
        for wiring in &self.wiring {
            let mut cut = wiring.stores_cut.lock();
            *cut = (ends + millis(0..200)).max(*cut);
        }
    }

    /// One server can't reach another for a while, and perhaps not the other way either.
    fn cut_trunks(&self) {
        let (one, other, until) =
            (fastrand::usize(..SERVERS), fastrand::usize(..SERVERS), NOW.get() + millis(0..3000));
        self.wiring[one].trunks_cut.lock()[other] = until;
        if fastrand::bool() {
            self.wiring[other].trunks_cut.lock()[one] = until;
        }
    }

    /// How much longer a message to or from a store takes.
    fn store_delay(&self) -> Duration {
        if NOW.get() < *self.slow_until.lock() { millis(0..200) } else { Duration::ZERO }
    }

    /// How long a message takes: mostly a moment, and now and then longer than a lease.
    fn latency(&self) -> Duration {
        millis(if self.strikes(400) { 0..6000 } else { 0..12 })
    }
}

fn millis(range: Range<u64>) -> Duration {
    Duration::from_millis(fastrand::u64(range))
}

fn paused_runtime() -> Runtime {
    Builder::new_current_thread().enable_time().start_paused(true).build().unwrap()
}

fn step(runtime: &Runtime) {
    runtime.block_on(async { tokio::time::sleep(STEP).await });
}

fn simulate(seed: u64, workload: Workload, upgrade_from: Duration) -> Record {
    simulate_with(seed, workload, Relaying::Off, upgrade_from)
}

fn simulate_with(seed: u64, workload: Workload, relaying: Relaying, upgrade_from: Duration) -> Record {
    fastrand::seed(seed);
    NOW.set(Duration::ZERO);
    let runtime = paused_runtime();
    let world = Arc::new(World {
        runtime: runtime.handle().clone(),
        workload,
        relaying,
        groups: Default::default(),
        packs: Arc::new(Objects::memory()),
        wiring: Default::default(),
        stormy: AtomicBool::new(false),
        slow_until: Mutex::default(),
        upgrade_from,
        record: Mutex::default(),
    });
    // No server serves from a store that has not come this far.
    for group in &world.groups {
        let records = Records::new(group.clone(), Upgrade::default());
        runtime.block_on(records.mark(Marker::complete(ProtocolVersion::OLDEST))).unwrap();
    }
    let mut machines: Vec<_> = (0..SERVERS).map(|number| Machine::new(number, world.clone())).collect();
    let clients = runtime.spawn(client::run_all(world.clone()));
    while !clients.is_finished() || !machines.iter().all(Machine::is_upgraded) {
        assert!(NOW.get() < FAULTS_FOR + RECOVERY, "the cluster did not recover");
        if world.strikes(300) {
            world.record.lock().faults += 1;
            fastrand::choice(&mut machines).unwrap().suffer();
        }
        if world.strikes(1000) {
            fastrand::choice(&mut machines).unwrap().stumble();
        }
        if relaying != Relaying::Off && world.strikes(800) {
            world.cut_trunks();
        }
        if world.strikes(2000) {
            world.hold_election();
        }
        if world.strikes(3000) {
            *world.slow_until.lock() = NOW.get() + millis(0..4000);
        }
        NOW.set(NOW.get() + STEP);
        step(&runtime);
        machines.iter_mut().for_each(Machine::step);
        machines.iter().for_each(Machine::check_leases);
    }
    runtime.block_on(clients).unwrap();
    runtime.block_on(world.check_old_servers_are_shut_out());
    drop(machines);
    let record = std::mem::take(&mut *world.record.lock());
    record.check();
    record
}

fn seeds() -> Range<u64> {
    let seeds = std::env::var("PAGEFOLD_SEEDS").unwrap_or("0..200".into());
    let (first, end) = seeds.split_once("..").expect("PAGEFOLD_SEEDS is a range such as 0..10000");
    first.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn the_promises_hold_for_every_seed() {
    check_every_seed(|seed| simulate(seed, Workload::Plain, Duration::ZERO));
}

#[test]
fn the_promises_hold_for_every_seed_while_writers_take_turns() {
    check_every_seed(|seed| simulate(seed, Workload::TakingTurns, Duration::ZERO));
}

#[test]
fn the_promises_hold_for_every_seed_while_steps_pass_the_sequencer_by() {
    let relaying = |seed| [Relaying::Off, Relaying::On][seed as usize % 2];
    check_every_seed(move |seed| simulate_with(seed, Workload::Passing, relaying(seed), Duration::ZERO));
}

#[test]
fn the_promises_hold_for_every_seed_while_an_upgrade_is_completed() {
    check_every_seed(|seed| simulate(seed, Workload::Plain, Duration::from_secs(3 + seed % 20)));
}

#[test]
fn the_promises_hold_for_every_seed_through_relays() {
    let workload = |seed| [Workload::Plain, Workload::TakingTurns][seed as usize % 2];
    check_every_seed(move |seed| simulate_with(seed, workload(seed), Relaying::On, Duration::ZERO));
}

#[test]
fn a_relay_that_skips_its_question_to_the_owner_is_caught() {
    let is_caught = |seed| {
        let run = thread::spawn(move || {
            simulate_with(seed, Workload::Plain, Relaying::WithoutAsking, Duration::ZERO)
        });
        let complaint = run.join().err().and_then(|panic| panic.downcast::<String>().ok());
        complaint.is_some_and(|it| it.contains("one version: a stale snapshot"))
    };
    assert!((0..20).any(is_caught));
}

fn check_every_seed(simulate: impl Fn(u64) -> Record + Copy + Send + Sync + 'static) {
    let (seeds, failed, totals) = (seeds(), Mutex::new(Vec::new()), Mutex::new(record::Totals::default()));
    let next = AtomicU64::new(seeds.start);
    let work = || {
        for seed in std::iter::repeat_with(|| next.fetch_add(1, Relaxed)).take_while(|seed| *seed < seeds.end)
        {
            let run = thread::Builder::new().name(format!("seed {seed}")).spawn(move || simulate(seed));
            match run.unwrap().join() {
                Ok(record) => totals.lock().add(&record),
                Err(_) => failed.lock().push(seed),
            }
        }
    };
    thread::scope(|scope| (0..8).for_each(|_| drop(scope.spawn(work))));
    println!("{:?}", totals.lock());
    let failed = failed.into_inner();
    assert!(failed.is_empty(), "{} seeds failed: {failed:?}", failed.len());
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..20 {
        let run =
            || simulate(seed, [Workload::Plain, Workload::TakingTurns][seed as usize % 2], Duration::ZERO);
        assert!(run() == run(), "seed {seed} ran differently the second time");
    }
    for seed in 0..4 {
        let run = || simulate_with(seed, Workload::TakingTurns, Relaying::On, Duration::ZERO);
        assert!(run() == run(), "seed {seed} ran differently the second time, with relays");
    }
}
