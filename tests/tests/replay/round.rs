//! One database's life: made, used by several connections at once, and judged.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::thread;

use fastrand::Rng;
use pagefold_tests::{Pagefold, Sql, connect};
use rusqlite::Connection;

use crate::actor::{Actor, Stage};
use crate::pauses::{Order, Pauses};
use crate::record::{Attempt, Counts};
use crate::serial::Serial;
use crate::workload::{MIXES, Workload, define_filler, pick};

/// About how many attempts a round has.
const ACTS: usize = 600;
const PAST_VERSIONS: usize = 5;

/// Panics unless all that happened could have happened one transaction at a time.
pub fn play(pagefold: &Pagefold, order: Order, seed: u64) -> Counts {
    let (mut rng, name) = (Rng::with_seed(seed), format!("round-{seed}"));
    let actors = rng.usize(2..9);
    let (workload, pauses) = (Workload::new(&mut rng), Pauses::new(order, actors, rng.fork()));
    let stage = Arc::new(Stage {
        workload,
        favourite: pick(&mut rng, &MIXES[1..]),
        pauses,
        acknowledged: AtomicU64::new(0),
    });
    let uri = pagefold.uri(&name);

    let db = open(&uri);
    let setup = stage.workload.setup().join(";");
    db.run(&format!("PRAGMA page_size = {}; BEGIN; {setup}; COMMIT", stage.workload.page_size()));
    let first = db.version();

    let (mut attempts, mut counts) = (Vec::new(), Counts::default());
    thread::scope(|scope| {
        let start = |number| {
            // Each spelling of the address gets a cache of its own, as another process would.
            let (uri, stage, rng) = (uri.clone() + &"/".repeat(rng.usize(..4)), &stage, rng.fork());
            scope.spawn(move || act(&uri, stage, number, ACTS / actors, rng))
        };
        for thread in (0..actors).map(start).collect::<Vec<_>>() {
            let (its_attempts, its_counts) = thread.join().expect("an actor failed");
            attempts.extend(its_attempts);
            counts.absorb(its_counts);
        }
    });

    db.check();
    let last = db.version();
    let sample: Vec<_> = (0..PAST_VERSIONS).map(|_| rng.u64(first..=last)).collect();
    let contents: Vec<_> = stage.workload.contents().collect();
    let mut serial = Serial::new(&setup, first, &attempts);
    for version in first..=last {
        serial.replay(version);
        if sample.contains(&version) {
            serial.compare(&open(&format!("{uri}&version={version}")), &contents);
        }
    }
    serial.compare(&db, &contents);
    serial.finish();
    pagefold.command(&["verify", &name]);
    pagefold.command(&["drop", &name, "--forever", "--yes"]);

    counts.add("rounds", 1);
    counts.add("attempts", attempts.len() as u64);
    counts
}

fn act(uri: &str, stage: &Arc<Stage>, number: usize, acts: usize, rng: Rng) -> (Vec<Attempt>, Counts) {
    let _presence = stage.pauses.enter(number);
    let mut db = open(uri);
    let mut actor = Actor::new(&mut db, stage, number, rng);
    (0..acts).for_each(|_| actor.act());
    let Actor { attempts, mut counts, .. } = actor;
    for (what, stat) in
        [("commits", "commits"), ("conflicts", "conflicts"), ("snapshot moves", "snapshot_moves")]
    {
        counts.add(what, db.stat(stat));
    }
    (attempts, counts)
}

fn open(uri: &str) -> Connection {
    let db = connect(uri).unwrap();
    define_filler(&db);
    db
}
