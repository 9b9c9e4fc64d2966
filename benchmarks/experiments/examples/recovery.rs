//! How long a recovery and a backup take, and how much a recovery loses.
//!
//! `cargo run --release --example recovery -- DATABASES MEGABYTES` fills a cluster with small databases and one
//! large one, and kills it while they are being written to. It then recovers them into a new cluster on the same pack
//! store, and into another from a backup.

use std::thread;
use std::time::{Duration, Instant};

use jiff::Timestamp;
use pagefold_tests::{Pagefold, Sql};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

const THREADS: usize = 8;
/// Longer than a fold's period, so that the databases are at every point of theirs.
const LOAD: Duration = Duration::from_secs(70);

fn main() {
    let argument = |at, default| std::env::args().nth(at).map_or(default, |text| text.parse().unwrap());
    let (databases, megabytes): (usize, usize) = (argument(1, 4000), argument(2, 100));
    let folder = tempfile::tempdir().unwrap();
    let [packs, other_packs, backup] =
        ["packs", "other", "backup"].map(|name| folder.path().join(name).to_str().unwrap().to_owned());
    let cluster = |packs: &str| Pagefold::cluster(&["--packs", packs]);

    let mut old = cluster(&packs);
    let fill = "CREATE TABLE t(x); INSERT INTO t VALUES (randomblob(20000))";
    in_parallel(databases, |number| old.open(&name(number)).run(fill));
    let large = old.open(&name(0));
    (0..megabytes / 10).for_each(|_| large.run("INSERT INTO t VALUES (randomblob(10000000))"));
    timed("the first backup", || old.command(&["backup", "--to", &backup]));
    timed("a backup with nothing new", || old.command(&["backup", "--to", &backup]));

    // Every other database is idle.
    let began = Instant::now();
    while began.elapsed() < LOAD {
        in_parallel(databases.div_ceil(2), |number| {
            if began.elapsed() < LOAD {
                old.open(&name(2 * number)).run("INSERT INTO t VALUES (randomblob(100))");
                thread::sleep(Duration::from_millis(10));
            }
        });
    }
    let (nodes, disaster) = (old.nodes(), Timestamp::now());
    old.signal(Signal::STOP);
    for node in nodes {
        kill_process(Pid::from_raw(node["pid"].as_i64().unwrap() as i32).unwrap(), Signal::KILL).unwrap();
    }
    old.kill();

    let new = cluster(&packs);
    let rows = timed("recovery in place", || new.command(&["recover", "--json"]));
    let rows: Vec<Value> = serde_json::from_str(&rows).unwrap();
    let loss = |row: &Value| disaster.duration_since(row["recovered_to"].as_str().unwrap().parse().unwrap());
    let mut losses: Vec<_> = rows.iter().map(|row| loss(row).as_secs_f64()).collect();
    losses.sort_by(f64::total_cmp);
    let (median, most) = (losses[losses.len() / 2], losses[losses.len() - 1]);
    println!("{} databases, as of {median:.1} s before the disaster, and {most:.1} s at most", rows.len());
    timed("verifying them", || in_parallel(databases, |number| _ = new.command(&["verify", &name(number)])));
    drop(new);

    let other = cluster(&other_packs);
    timed("recovery from the backup", || other.command(&["recover", "--from", &backup]));
}

fn name(number: usize) -> String {
    format!("shop{number}")
}

fn in_parallel(count: usize, work: impl Fn(usize) + Sync) {
    thread::scope(|scope| {
        for first in 0..THREADS {
            let work = &work;
            scope.spawn(move || (first..count).step_by(THREADS).for_each(work));
        }
    });
}

fn timed<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let began = Instant::now();
    let result = work();
    println!("{what}: {:.2} s", began.elapsed().as_secs_f64());
    result
}
