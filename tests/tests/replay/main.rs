//! The serial replay: whatever concurrent transactions see, they would see one at a time on plain SQLite.
//!
//! A *round* makes a database with a random schema, and lets a few connections make random attempts on it. Then
//! it replays the commits in the order of their versions, and every other attempt at its snapshot.
//!
//! `SEEDS=0..500` chooses the rounds, and `JOBS=6` how many run at once. With `KEEP_GOING=1`, a round that
//! fails does not stop the others. `scripts/replay` makes a long run.

pub(crate) mod actor;
mod large;
pub(crate) mod pauses;
mod processes;
pub(crate) mod record;
pub(crate) mod round;
pub(crate) mod rows;
pub(crate) mod serial;
pub(crate) mod workload;

use std::env;
use std::ops::Range;
use std::sync::Mutex;
use std::thread;

use pagefold_tests::{Pagefold, is_rerun_with};

use crate::pauses::Order;
use crate::record::Counts;

/// The server's counts of what validation let through.
const REPAIRS: [&str; 4] = ["passed_pages", "displaced_pages", "merged_pages", "renumbered_pages"];

#[test]
fn seeded_interleavings_match_a_serial_run() {
    // No connection may wait for another, which is not running.
    let counts = play(&["--turn-lease=0"], Order::Seeded, 0..24);
    counts.assert_some(&["commits", "conflicts", "snapshot moves", "attempts under a cursor"]);
    counts.assert_some(&REPAIRS);
}

#[test]
fn threads_that_take_turns_match_a_serial_run() {
    play(&["--turn-lease=50ms"], Order::Free, 100..108).assert_some(&["commits"]);
}

#[test]
fn scheduling_is_only_advice() {
    play(&["--schedule-at-random"], Order::Free, 300..306).assert_some(&["commits", "conflicts"]);
}

#[test]
fn threads_that_race_with_tiny_caches_match_a_serial_run() {
    // Only the environment sets the cache's size, so this takes a process of its own.
    if is_rerun_with("PAGEFOLD_CACHE", "12KB") {
        return;
    }
    play(&["--turn-lease=0"], Order::Free, 200..208).assert_some(&["commits"]);
}

fn play(options: &[&str], order: Order, usual_seeds: Range<u64>) -> Counts {
    let pagefold = &Pagefold::serve_with(&[options, &["--metrics=+1"]].concat());
    let mut total = play_rounds(usual_seeds, |seed| round::play(pagefold, order, seed));
    let metrics = pagefold.monitor("/metrics");
    for name in REPAIRS {
        let count = metrics.lines().find_map(|line| line.strip_prefix(&format!("pagefold_{name}_total ")));
        total.add(name, count.unwrap().parse().unwrap());
    }
    println!("{}: {total}", thread::current().name().unwrap());
    total
}

/// Plays a round for each seed, until one fails.
pub(crate) fn play_rounds(usual_seeds: Range<u64>, play_round: impl Fn(u64) -> Counts + Sync) -> Counts {
    let seeds = env::var("SEEDS").map_or(usual_seeds, |text| {
        let (first, end) = text.split_once("..").expect("write SEEDS as 0..500");
        first.parse().unwrap()..end.parse().unwrap()
    });
    let jobs = env::var("JOBS").map_or(3, |text| text.parse().expect("write JOBS as a number"));
    let (seeds, total) = (Mutex::new(seeds), Mutex::new(Counts::default()));
    let failed = Mutex::new(Vec::new());
    thread::scope(|scope| {
        for _ in 0..jobs {
            scope.spawn(|| {
                while let Some(seed) = { seeds.lock().unwrap().next() } {
                    let outcome = thread::scope(|scope| {
                        let named = thread::Builder::new().name(format!("seed {seed}"));
                        named.spawn_scoped(scope, || play_round(seed)).unwrap().join()
                    });
                    let Ok(counts) = outcome else {
                        failed.lock().unwrap().push(format!("SEEDS={seed}..{}", seed + 1));
                        if env::var_os("KEEP_GOING").is_none() {
                            *seeds.lock().unwrap() = 0..0;
                        }
                        continue;
                    };
                    total.lock().unwrap().absorb(counts);
                }
            });
        }
    });
    let (total, failed) = (total.into_inner().unwrap(), failed.into_inner().unwrap());
    assert!(failed.is_empty(), "rounds failed; play them again with {failed:?}. The others had {total}");
    total
}
