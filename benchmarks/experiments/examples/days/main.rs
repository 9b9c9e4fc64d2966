//! Seventy simulated days of a 30-day window, through stock SQLite: is history exact, and what does it cost?
//!
//! `cargo run --release --example days -- PLOT.svg`
//!
//! Each day a tenth of the rows, drawn at random, get new text. The independent record is the sum of all
//! rows' hashes after each commit, worked out without reading the database.

mod plot;
mod rig;

use std::collections::VecDeque;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use fastrand::Rng;
use pagefold_history::Clock;
use pagefold_tests::Sql;
use rusqlite::Connection;

use crate::rig::Rig;

const DAY: Duration = Duration::from_secs(24 * 3600);
const DAYS: u32 = 70;
const ROWS: usize = 100_000;
const COMMITS_A_DAY: u32 = 1000;
const ROWS_A_COMMIT: usize = ROWS / 10 / COMMITS_A_DAY as usize;
/// Maintenance goes by real time, so the simulation has to call for it.
const COMMITS_A_FOLD: u32 = 10;
const NAME: &str = "shop";

/// The time of each commit, and the sum of the rows' hashes after it.
type Record = Vec<(u64, u64)>;

fn main() {
    let plot = std::env::args().nth(1).expect("name a file for the plot");
    pagefold_sqlite::register().unwrap();
    let (mut rig, mut rng) = (Rig::start(), Rng::with_seed(35));
    let words: Vec<String> =
        (0..2000).map(|_| (0..rng.usize(3..9)).map(|_| rng.lowercase()).collect()).collect();
    let mut hashes = vec![0u64; ROWS];
    let mut record = Record::new();
    let mut write = |db: &Connection, rng: &mut Rng, ids: Vec<usize>, record: &mut Record| {
        db.run("BEGIN IMMEDIATE; CREATE TABLE IF NOT EXISTS notes(id INTEGER PRIMARY KEY, body TEXT)");
        let mut sum = record.last().map_or(0, |(_, sum)| *sum);
        for id in ids {
            let body = (0..30).map(|_| &*words[rng.usize(..words.len())]).collect::<Vec<_>>().join(" ");
            db.execute("REPLACE INTO notes VALUES (?, ?)", (id as i64, &body)).unwrap();
            let new = hash(id as i64, &body);
            sum = sum.wrapping_sub(std::mem::replace(&mut hashes[id], new)).wrapping_add(new);
        }
        db.run("COMMIT");
        let time: jiff::Timestamp = db.text("PRAGMA pagefold_time").parse().unwrap();
        record.push((time.as_microsecond() as u64, sum));
    };

    let (db, admin) = (open(&rig, NAME, None), rig.admin());
    write(&db, &mut rng, (0..ROWS).collect(), &mut record);
    admin.collect(NAME).unwrap();
    let mut space = vec![rig.stored_bytes(NAME)];
    let mut readers = VecDeque::new();
    for day in 1..=DAYS {
        for commit in 1..=COMMITS_A_DAY {
            rig.clock.wind(DAY / COMMITS_A_DAY);
            let ids = (0..ROWS_A_COMMIT).map(|_| rng.usize(..ROWS)).collect();
            write(&db, &mut rng, ids, &mut record);
            if commit % COMMITS_A_FOLD == 0 {
                admin.collect(NAME).unwrap();
            }
        }
        // Each reader stays for two days, so some of them outlive the window.
        let time = time_in_window(&rig, &record, &mut rng);
        readers.push_back((open(&rig, NAME, Some(time)), time));
        if readers.len() > 2 {
            let (reader, time) = readers.pop_front().unwrap();
            check(&reader, time, &record);
        }
        space.push(rig.stored_bytes(NAME));
        eprint!("day {day}\r");
        if day == 35 {
            check_random_times(&rig, &record, &mut rng);
        }
    }
    let (loaded, written) = (space[0] as f64, rig.packs.bytes_written.load(Relaxed) as f64);
    let commits = f64::from(DAYS * COMMITS_A_DAY);
    let kept = (space[30] as f64 - loaded) / f64::from(30 * COMMITS_A_DAY);
    let pages =
        admin.log(NAME, Default::default(), 1000).unwrap().iter().map(|commit| commit.pages).sum::<u64>();
    let (dirtied, rewritten) = (pages as f64 * 4.096, (written - loaded) / commits);
    println!("bytes for each commit: {dirtied:.0} of pages, {kept:.0} kept, {rewritten:.0} written to packs");
    let megabytes: Vec<_> = space.iter().map(|bytes| *bytes as f64 / 1e6).collect();
    println!("MB in packs, day by day: {megabytes:.1?}");
    std::fs::write(plot, plot::svg("Space in packs: 10% of rows rewritten a day, 30 days kept", &megabytes))
        .unwrap();

    drop((db, readers));
    cold_queries(&mut rig, &mut rng);
    rig.clock.wind(31 * DAY);
    compare_with_fresh_copy(&rig);
}

fn open(rig: &Rig, name: &str, time: Option<u64>) -> Connection {
    let time = time.map(|time| format!("&at={:.6}", jiff::Timestamp::from_microsecond(time as i64).unwrap()));
    Connection::open(format!("file:{name}?vfs=pagefold&url={}{}", rig.url(), time.unwrap_or_default()))
        .unwrap()
}

fn hash(id: i64, body: &str) -> u64 {
    let mut hasher = DefaultHasher::new();
    (id, body).hash(&mut hasher);
    hasher.finish()
}

/// Any time, or that of a commit, or the microsecond before one.
fn time_in_window(rig: &Rig, record: &Record, rng: &mut Rng) -> u64 {
    let now = rig.clock.wall().0;
    let time = rng.u64((now - (30 * DAY - DAY / 24).as_micros() as u64).max(record[1].0)..now);
    let commit = record[record.partition_point(|(at, _)| *at <= time) - 1].0;
    [time, commit, commit - 1][rng.usize(..3)]
}

fn check(snapshot: &Connection, time: u64, record: &Record) {
    let mut rows = snapshot.prepare("SELECT id, body FROM notes").unwrap();
    let hashes = rows.query_map([], |row| Ok(hash(row.get(0)?, row.get_ref(1)?.as_str()?))).unwrap();
    let sum = hashes.map(Result::unwrap).fold(0, u64::wrapping_add);
    assert_eq!(sum, record[record.partition_point(|(at, _)| *at <= time) - 1].1, "at {time}");
}

fn check_random_times(rig: &Rig, record: &Record, rng: &mut Rng) {
    let times: Vec<_> = (0..1000).map(|_| time_in_window(rig, record, rng)).collect();
    std::thread::scope(|scope| {
        for times in times.chunks(125) {
            scope.spawn(move || {
                times.iter().for_each(|time| check(&open(rig, NAME, Some(*time)), *time, record))
            });
        }
    });
    println!("day 35: every row is right at each of {} random times", times.len());
}

/// Opens the database and reads one row, with every cache empty and each pack read taking 30 ms.
fn cold_queries(rig: &mut Rig, rng: &mut Rng) {
    const TRIES: u32 = 20;
    rig.packs.read_delay_ms.store(30, Relaxed);
    for age in [None, Some(29 * DAY)] {
        let (reads, mut total) = (rig.packs.reads.load(Relaxed), Duration::ZERO);
        for _ in 0..TRIES {
            rig.restart();
            let start = Instant::now();
            let db = open(rig, NAME, age.map(|age| rig.clock.wall().0 - age.as_micros() as u64));
            db.text(&format!("SELECT body FROM notes WHERE id = {}", rng.usize(..ROWS)));
            total += start.elapsed();
        }
        let reads = (rig.packs.reads.load(Relaxed) - reads) / u64::from(TRIES);
        let when = if age.is_some() { "29 days ago" } else { "the present" };
        println!("a cold point query on {when}: {:.0?}, {reads} pack reads", total / TRIES);
    }
    rig.packs.read_delay_ms.store(0, Relaxed);
}

fn compare_with_fresh_copy(rig: &Rig) {
    let (db, mut copy) = (open(rig, NAME, None), open(rig, "copy", None));
    rusqlite::backup::Backup::new(&db, &mut copy).unwrap().step(-1).unwrap();
    // A restart leaves the clock in doubt for one more window.
    for _ in 0..2 {
        rig.admin().collect(NAME).unwrap();
        rig.clock.wind(31 * DAY);
    }
    rig.admin().collect("copy").unwrap();
    let ratio = rig.stored_bytes(NAME) as f64 / rig.stored_bytes("copy") as f64;
    println!("after the window: {ratio:.2} times the space of a fresh copy");
}
