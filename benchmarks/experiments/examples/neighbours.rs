//! What a quiet database feels while another on its server is abused.
//!
//! `PAGEFOLD_CACHE=4MB cargo run --release --example neighbours -- HOST:PORT` needs a cluster of one server.
//! journal/overload.md has the results.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use pagefold_tests::{Sql, connect};

const WARM_UP: Duration = Duration::from_secs(2);
const MEASURE: Duration = Duration::from_secs(4);
const PAUSE: Duration = Duration::from_millis(5);

/// What is done, by how many threads, over how many sockets. `#` stands for a table of the thread's own.
const ABUSES: [(&str, usize, usize, &str); 7] = [
    ("nothing", 0, 1, ""),
    ("scans of 40 MB", 16, 16, "SELECT sum(length(body)) FROM big"),
    ("commits of 600 KB", 8, 8, "REPLACE INTO # VALUES (1, randomblob(600000))"),
    ("commits of 20 MB", 4, 4, "REPLACE INTO # VALUES (1, randomblob(20000000))"),
    ("small reads, one socket", 256, 1, "SELECT id FROM big WHERE id = abs(random()) % 40000"),
    ("small reads, 256 sockets", 256, 256, "SELECT id FROM big WHERE id = 1"),
    (
        "small writes",
        256,
        16,
        "UPDATE big SET body = randomblob(1000) WHERE id = (SELECT abs(random()) % 40000)",
    ),
];

fn main() {
    let server = std::env::args().nth(1).expect("give the server's address");
    // Connections whose URLs differ share no socket.
    let open = |name: &str, socket| {
        connect(&format!("file:{name}?vfs=pagefold&url={}", vec![&*server; socket + 1].join(","))).unwrap()
    };
    let (quiet, abused) = (open("quiet", 0), open("abused", 1));
    quiet.run("CREATE TABLE IF NOT EXISTS t AS SELECT 0 AS x");
    abused.run(
        "CREATE TABLE IF NOT EXISTS big(id INTEGER PRIMARY KEY, body);
         WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 40000)
         INSERT OR IGNORE INTO big SELECT i, randomblob(1000) FROM n",
    );
    (0..8).for_each(|own| {
        abused.run(&format!("CREATE TABLE IF NOT EXISTS t{own}(id INTEGER PRIMARY KEY, body)"))
    });

    println!(
        "| abuse | done a second | neighbour's reads, p50 / p99 ms | its writes |\n| --- | --- | --- | --- |"
    );
    for (abuse, threads, sockets, sql) in ABUSES {
        let (over, done) = (&AtomicBool::new(false), &AtomicU64::new(0));
        let abusers: Vec<_> =
            (0..threads).map(|number| (number, open("abused", 1 + number * sockets / threads))).collect();
        thread::scope(|scope| {
            for (number, db) in abusers {
                scope.spawn(move || {
                    while !over.load(Relaxed) {
                        let result = db.execute_batch(&sql.replace('#', &format!("t{number}")));
                        done.fetch_add(result.is_ok().into(), Relaxed);
                    }
                });
            }
            let watch = |period| {
                let (began, mut times) = (Instant::now(), [Vec::new(), Vec::new()]);
                while began.elapsed() < period {
                    for (times, sql) in times.iter_mut().zip(["SELECT x FROM t", "UPDATE t SET x = x + 1"]) {
                        sleep(PAUSE);
                        let asked = Instant::now();
                        let result = quiet.execute_batch(sql);
                        times.push(result.map_or(f64::INFINITY, |()| asked.elapsed().as_secs_f64() * 1e3));
                    }
                }
                times.map(|mut times| {
                    times.sort_by(f64::total_cmp);
                    format!("{:.1} / {:.1}", times[times.len() / 2], times[times.len() * 99 / 100])
                })
            };
            watch(WARM_UP);
            let (before, began) = (done.load(Relaxed), Instant::now());
            let [reads, writes] = watch(MEASURE);
            over.store(true, Relaxed);
            let rate = (done.load(Relaxed) - before) as f64 / began.elapsed().as_secs_f64();
            println!("| {abuse} | {rate:.1} | {reads} | {writes} |");
        });
    }
}
