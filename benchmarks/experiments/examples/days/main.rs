//! Sixty simulated days of a 30-day window, through stock SQLite: is history exact, and what does it cost?
//!
//! `PAGEFOLD_CACHE=16MB cargo run --release -p pagefold-experiments --example days -- --size 20GB --folder /mnt/scratch`
//!
//! Writers and readers of the past go on throughout, and one reader of the first day is forgotten if that is asked for.
//! The packs take up to one and a half times `--size`.

mod notes;
mod plot;
mod rig;
mod server;

use std::ops::Range;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use bytesize::ByteSize;
use clap::Parser;
use fastrand::Rng;
use pagefold_client::At;
use pagefold_format::Timestamp;
use pagefold_history::Options;
use pagefold_tests::Sql;
use rusqlite::Connection;

use crate::notes::{Notes, ROW_BYTES};
use crate::rig::Rig;

const DAY: Duration = Duration::from_secs(24 * 3600);
const HOURS: u32 = 24;
const WINDOW_DAYS: u32 = 30;
const ROWS_A_COMMIT: u64 = 8;
/// The least that a commit's own record can take: its id, its checksum and two digests.
const COMMIT_BYTES: f64 = 88.0;
const NAME: &str = "shop";

#[derive(Parser)]
struct Args {
    /// The size of the database
    #[arg(long, default_value = "100MB")]
    size: ByteSize,
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u32).range(1..))]
    days: u32,
    /// The pages that are written in a day, for each that the database has
    #[arg(long, default_value_t = 0.1)]
    churn: f64,
    /// How many connections write. A large database needs more, in order to end within hours
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u32).range(1..))]
    writers: u32,
    /// A day takes at least this many real seconds, in which the server's background work must keep up
    #[arg(long, default_value_t = 5)]
    day_seconds: u64,
    /// The largest layer that a merge makes
    #[arg(long, default_value = "16GiB")]
    merge_limit: ByteSize,
    /// The server's memory for pages
    #[arg(long, default_value = "128MiB")]
    cache: ByteSize,
    /// Write only layers that protocol version 4 reads, as during an upgrade
    #[arg(long)]
    before_upgrade: bool,
    /// Leave a snapshot of the first day open
    #[arg(long)]
    forget_reader: bool,
    /// Where to make a folder for the packs
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    folder: PathBuf,
    /// An SVG file for the space, day by day
    #[arg(long)]
    plot: Option<PathBuf>,
    /// Be the server, with its packs in this folder
    #[arg(long, hide = true)]
    serve: Option<PathBuf>,
}

/// As in `pagefold serve`.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() {
    let args = Args::parse();
    let may_reshape = !args.before_upgrade;
    let options = Options {
        cache_bytes: args.cache.as_u64(),
        merge_bytes: args.merge_limit.as_u64(),
        may_reshape: std::sync::Arc::new(move || may_reshape),
        ..Options::default()
    };
    if let Some(folder) = &args.serve {
        return server::serve(folder, options);
    }
    pagefold_sqlite::register().unwrap();
    let folder = tempfile::tempdir_in(&args.folder).unwrap();
    let (mut rig, notes, mut rng) =
        (Rig::start(folder.path()), Notes::new(args.size.as_u64()), Rng::with_seed(1));
    notes.load(&open(&rig, None));
    rig.admin().collect(NAME).unwrap();
    let (began, loaded, load_written) = (rig.now(), rig.readings().stored as f64, rig.readings().written);
    let forgotten = args.forget_reader.then(|| open(&rig, Some(began)));
    forgotten.iter().for_each(|snapshot| notes.check(snapshot, began, &mut rng));

    let pages = (notes.rows * ROW_BYTES / 4096) as f64;
    let commits = (args.churn * pages / f64::from(HOURS) / (u64::from(args.writers) * ROWS_A_COMMIT) as f64)
        .round()
        .max(1.0) as u32;
    let (mut space, mut most_layers) = (vec![loaded / 1e6], 0);
    for day in 1..=args.days {
        for _ in 0..HOURS {
            let (now, end) = (rig.now(), Instant::now() + Duration::from_secs(args.day_seconds) / HOURS);
            pass(&rig, &notes, DAY / HOURS, (args.writers, commits), began..now, &mut rng);
            thread::sleep(end.saturating_duration_since(Instant::now()));
        }
        let readings = rig.readings();
        space.push(readings.stored as f64 / 1e6);
        most_layers = most_layers.max(readings.layers);
        eprintln!(
            "day {day}: {} MB in {} layers, {} MB at most, {} MB written, {} MB of memory",
            readings.stored / 1_000_000,
            readings.layers,
            readings.most_stored / 1_000_000,
            readings.written / 1_000_000,
            rig.peak_memory_mb()
        );
    }
    forgotten.iter().for_each(|snapshot| (0..2000).for_each(|_| notes.check(snapshot, began, &mut rng)));
    drop(forgotten);

    let commits_a_day = f64::from(commits * HOURS) * f64::from(args.writers);
    let (window, rows_a_day) = (f64::from(args.days.min(WINDOW_DAYS)), commits_a_day * ROWS_A_COMMIT as f64);
    let needed = loaded + window * (rows_a_day * loaded / notes.rows as f64 + commits_a_day * COMMIT_BYTES);
    let level = &space[window as usize..];
    let mean = 1e6 * level.iter().sum::<f64>() / level.len() as f64;
    let (changed, written) = (rows_a_day * 4096.0, (rig.readings().written - load_written) as f64);
    println!(
        "{:.0} MB of pages in {:.0} MB of packs; {:.1}% written a day",
        pages * 4096e-6,
        loaded / 1e6,
        100.0 * rows_a_day / pages
    );
    println!("the window needs {:.0} MB: the rows, all their texts in it, and its commits", needed / 1e6);
    println!(
        "space against that: {:.2} on average, {:.2} at the worst moment",
        mean / needed,
        rig.readings().most_stored as f64 / needed
    );
    println!(
        "for each byte of changed pages: {:.3} kept, {:.2} written",
        (mean - loaded) / window / changed,
        written / f64::from(args.days) / changed
    );
    println!("at most {most_layers} layers; the server took {} MB of memory", rig.peak_memory_mb());
    if let Some(file) = args.plot {
        std::fs::write(file, plot::svg("Space in packs, with 30 days kept", &space)).unwrap();
    }
    // Or a rewrite's reads would be counted too.
    let mut reads = 0;
    while std::mem::replace(&mut reads, rig.readings().reads) != reads {
        thread::sleep(Duration::from_secs(65));
    }
    for age in [0.0, 0.02, 0.2, 0.5, 0.97] {
        read_cold(&mut rig, &notes, DAY.mul_f64(age * window), &mut rng);
    }
    for at in [At::Latest, At::Time(Timestamp(time_in_window(began, rig.now(), &mut rng)))] {
        println!("version {} has its checksum and its digest", rig.admin().verify(NAME, at).unwrap().version);
    }
}

/// Lets some time pass, in which each writer makes some commits and the past is read. The server tidies up by itself.
fn pass(
    rig: &Rig,
    notes: &Notes,
    time: Duration,
    (writers, commits): (u32, u32),
    past: Range<u64>,
    rng: &mut Rng,
) {
    let (began, now, is_over) = (past.start, past.end, AtomicBool::new(false));
    thread::scope(|scope| {
        let write = |mut rng: Rng| {
            scope.spawn(move || {
                let db = open(rig, None);
                for _ in 0..commits {
                    notes.rewrite(&db, ROWS_A_COMMIT, &mut rng);
                    rig.wind(time / commits / writers);
                }
            })
        };
        let work: Vec<_> = (0..writers).map(|_| write(rng.fork())).collect();
        scope.spawn(|| {
            while !is_over.load(Relaxed) {
                let at = time_in_window(began, now, rng).saturating_add(time.as_micros() as u64).min(now);
                let snapshot = open(rig, Some(at));
                (0..10).for_each(|_| notes.check(&snapshot, at, rng));
                thread::sleep(Duration::from_millis(20));
            }
        });
        let outcomes: Vec<_> = work.into_iter().map(|thread| thread.join()).collect();
        is_over.store(true, Relaxed);
        outcomes.into_iter().for_each(Result::unwrap);
    });
}

fn open(rig: &Rig, time: Option<u64>) -> Connection {
    let time = time.map(|time| format!("&at={:.6}", jiff::Timestamp::from_microsecond(time as i64).unwrap()));
    Connection::open(format!("file:{NAME}?vfs=pagefold&url={}{}", rig.url, time.unwrap_or_default())).unwrap()
}

fn time_in_window(began: u64, now: u64, rng: &mut Rng) -> u64 {
    rng.u64((now - (WINDOW_DAYS * DAY - DAY / 24).as_micros() as u64).max(began)..=now)
}

/// Opens a version under a new server, warms the indexes, and then measures reads that mostly miss every cache.
fn read_cold(rig: &mut Rig, notes: &Notes, age: Duration, rng: &mut Rng) {
    rig.restart();
    let (time, start) = (rig.now() - age.as_micros() as u64, Instant::now());
    let mut last = rig.readings();
    let mut counts = |rig: &mut Rig| {
        let before = std::mem::replace(&mut last, rig.readings());
        [last.reads - before.reads, last.bytes_read - before.bytes_read].map(|count| count as f64)
    };
    let snapshot = open(rig, Some(time).filter(|_| !age.is_zero()));
    notes.check(&snapshot, time, rng);
    let (opening, [first_reads, _]) = (start.elapsed(), counts(rig));
    (0..notes.rows / 1500).for_each(|_| notes.check(&snapshot, time, rng));
    let fetched = || {
        let stats: serde_json::Value = snapshot.text("PRAGMA pagefold_stats").parse().unwrap();
        ["cache_misses", "foreseen"].map(|count| stats[count].as_f64().unwrap()).iter().sum::<f64>()
    };
    let (_, before, start) = (counts(rig), fetched(), Instant::now());
    (0..(notes.rows / 500).clamp(50, 2000)).for_each(|_| notes.check(&snapshot, time, rng));
    let (micros, pages) = (start.elapsed().as_micros() as f64, fetched() - before);
    let [reads, bytes] = counts(rig).map(|count| count / pages);
    println!(
        "{:4.1} days ago: opens in {opening:.0?} with {first_reads} reads; a cold page takes {reads:.2} reads, {bytes:.0} bytes, {:.0} µs",
        age.div_duration_f64(DAY),
        micros / pages
    );
}
