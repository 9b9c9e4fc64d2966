//! A huge insert, index build and `VACUUM` beside 16 writers: do they commit at once, and at what cost?
//!
//! `cargo run --release --example large -- MEGABYTES serve|cluster [ARGUMENTS...]`
//!
//! The table and its index each take about that many megabytes. `TMPDIR` needs room for ten times as much.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use pagefold_tests::{Pagefold, Sql, is_busy};

const ROW_BYTES: u64 = 420;

fn main() {
    let arguments: Vec<String> = env::args().collect();
    let rows = arguments[1].parse::<u64>().expect("say how many megabytes") * 1_000_000 / ROW_BYTES;
    let more: Vec<_> = arguments[3..].iter().map(String::as_str).collect();
    let is_cluster = arguments[2] == "cluster";
    let pagefold = if is_cluster { Pagefold::cluster(&more) } else { Pagefold::serve_with(&more) };
    let servers = || match is_cluster {
        true => pagefold
            .nodes()
            .iter()
            .filter(|node| node["role"] == "server")
            .map(|node| node["pid"].to_string())
            .collect(),
        false => vec![pagefold.pid().to_string()],
    };

    let db = pagefold.open("large");
    let fill = |table: &str, rows: u64| {
        format!(
            "WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {rows})
             INSERT INTO {table}(hits, body) SELECT 0, hex(randomblob(198)) FROM n"
        )
    };
    for table in ["big", "other"] {
        db.run(&format!(
            "CREATE TABLE {table}(id INTEGER PRIMARY KEY, hits INT, body TEXT); {}",
            fill(table, 10_000)
        ));
    }
    for (name, statement) in [
        ("insert", &*fill("big", rows)),
        ("index", "CREATE INDEX by_body ON big(body)"),
        ("vacuum", "VACUUM"),
    ] {
        let done = AtomicBool::new(false);
        thread::scope(|scope| {
            let other_writers = |count, sql: &'static str| -> Vec<_> {
                let (pagefold, done) = (&pagefold, &done);
                (0..count).map(|_| scope.spawn(move || longest_stall(pagefold, sql, done))).collect()
            };
            let threads = [
                other_writers(8, "UPDATE big SET hits = hits + 1 WHERE id = ?"),
                other_writers(8, "UPDATE other SET hits = hits + 1 WHERE id = ?"),
                other_writers(1, "SELECT hits FROM big WHERE id = ?"),
            ];
            thread::sleep(Duration::from_secs(1));
            let start = Instant::now();
            let outcome = db.execute_batch(statement).map_err(|_| db.text("PRAGMA pagefold_error"));
            let took = start.elapsed();
            thread::sleep(Duration::from_secs(1));
            done.store(true, Relaxed);
            let [same, other, reader] =
                threads.map(|group| group.into_iter().map(|it| it.join().unwrap()).max().unwrap());
            let megabytes = db
                .number("SELECT page_count * page_size FROM pragma_page_count, pragma_page_size")
                / 1_000_000;
            println!(
                "{name}: {outcome:?} after {took:.1?}, {} lost attempts; the file is {megabytes} MB",
                db.stat("conflicts")
            );
            println!(
                "  longest stall: {same:.1?} on its table, {other:.1?} on another, {reader:.0?} for a reader"
            );
            let server = servers().iter().map(|pid| peak_megabytes(pid)).max().unwrap();
            println!("  peak memory so far: client {} MB, server {server} MB", peak_megabytes("self"));
        });
    }
    print!("{}", pagefold.command(&["verify", "large"]));
    assert_eq!(db.number("SELECT count(*) FROM big INDEXED BY by_body") as u64, rows + 10_000);
}

/// Runs a statement every few milliseconds, and returns the longest time between two successes.
fn longest_stall(pagefold: &Pagefold, sql: &str, done: &AtomicBool) -> Duration {
    let (db, mut longest) = (pagefold.open("large"), Duration::ZERO);
    while !done.load(Relaxed) {
        let (start, id) = (Instant::now(), fastrand::i64(1..=10_000));
        while let Err(error) =
            db.prepare_cached(sql).and_then(|mut statement| statement.query([id])?.next().map(drop))
        {
            assert!(is_busy(&error), "{error}: {}", db.text("PRAGMA pagefold_error"));
        }
        longest = longest.max(start.elapsed());
        thread::sleep(Duration::from_millis(5));
    }
    longest
}

fn peak_megabytes(pid: &str) -> u64 {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let kibibytes = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.split_whitespace().next());
    kibibytes.unwrap().parse::<u64>().unwrap() * 1024 / 1_000_000
}
