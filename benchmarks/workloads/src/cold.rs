//! What one query costs a process that has nothing cached, or next to nothing.

use std::io;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::Context;
use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::db::Db;
use crate::worker::{Worker, receive, send};

/// Each table has about 5,000 leaves or 20 MB. `n` is scrambled, so rows go in at random places, and a
/// table's leaves end up scattered over the file.
const DATA: &str = "
    PRAGMA page_size = 4096; PRAGMA cache_size = -262144; PRAGMA journal_mode = OFF; BEGIN;
    CREATE TEMP TABLE numbers AS
        WITH RECURSIVE each(i, n) AS (SELECT 1, 1 UNION ALL SELECT i + 1, n * 48271 % 2147483647 FROM each LIMIT 140000)
        SELECT i, n, printf('%.100c', 'x') AS note FROM each;
    CREATE TABLE customers(id INTEGER PRIMARY KEY, name, notes);
    CREATE TABLE bookings(id INTEGER PRIMARY KEY, customer_id, day, cents, note);
    CREATE INDEX bookings_by_day ON bookings(day);
    CREATE TABLE parcels(depot, code, day, cents, note, PRIMARY KEY(depot, code)) WITHOUT ROWID;
    CREATE INDEX parcels_by_day ON parcels(day);
    CREATE TABLE tickets(code COLLATE NOCASE, day, cents, note, PRIMARY KEY(code)) WITHOUT ROWID;
    CREATE INDEX tickets_by_day ON tickets(day);
    CREATE TABLE visits(site, time, day, cents, note, PRIMARY KEY(site, time DESC)) WITHOUT ROWID;
    CREATE INDEX visits_by_day ON visits(day);
    CREATE TABLE films(id INTEGER PRIMARY KEY, body);
    CREATE TABLE letters(id INTEGER PRIMARY KEY, day, body);
    CREATE INDEX letters_by_day ON letters(day);
    INSERT INTO customers SELECT i, 'Customer ' || i, note FROM numbers;
    INSERT INTO bookings SELECT n << 30, 1 + n % 139999, n % 3001, i, note || '1234' FROM numbers;
    INSERT INTO parcels SELECT n % 7, printf('%010d', n), n % 3001, i, note FROM numbers;
    INSERT INTO tickets SELECT char(65 + n % 13 + n % 2 * 32) || printf('%010d', n), n % 3001, i, note FROM numbers;
    INSERT INTO visits SELECT n % 7, printf('%010d', n), n % 3001, i, note FROM numbers;
    INSERT INTO films SELECT i, randomblob(1000000) FROM numbers LIMIT 20;
    INSERT INTO letters SELECT n, n % 3001, randomblob(10000) FROM numbers LIMIT 2000;
    COMMIT";

const POINT: &str = "SELECT cents FROM bookings WHERE id = 48271 << 30";
const SCAN: &str = "SELECT length(note) FROM bookings";

/// One measurement.
pub struct Case {
    /// What it is called.
    pub name: &'static str,
    /// What the same connection runs first, unmeasured. Without it, opening is measured too.
    before: Option<&'static str>,
    /// What another process runs in between.
    meanwhile: Option<&'static str>,
    sql: &'static str,
}

const fn cold(name: &'static str, sql: &'static str) -> Case {
    Case { name, before: None, meanwhile: None, sql }
}

/// All of them.
pub const CASES: &[Case] = &[
    cold("point", POINT),
    cold("scan", SCAN),
    cold("scan-down", "SELECT length(note) FROM bookings ORDER BY id DESC"),
    cold("scan-without-rowid", "SELECT cents FROM parcels NOT INDEXED ORDER BY depot, code"),
    cold("limit-10", "SELECT cents FROM bookings WHERE id > 1 << 60 LIMIT 10"),
    cold("limit-5000", "SELECT cents FROM bookings WHERE id > 1 << 60 LIMIT 5000"),
    cold("index", "SELECT cents FROM bookings INDEXED BY bookings_by_day WHERE day BETWEEN 1000 AND 1600"),
    cold("index-down", "SELECT cents FROM bookings WHERE day BETWEEN 1000 AND 1600 ORDER BY day DESC"),
    cold(
        "index-without-rowid",
        "SELECT cents FROM parcels INDEXED BY parcels_by_day WHERE day BETWEEN 1000 AND 1600",
    ),
    cold(
        "index-nocase-key",
        "SELECT cents FROM tickets INDEXED BY tickets_by_day WHERE day BETWEEN 1000 AND 1600",
    ),
    cold(
        "index-desc-key",
        "SELECT cents FROM visits INDEXED BY visits_by_day WHERE day BETWEEN 1000 AND 1600",
    ),
    cold(
        "in-select",
        "SELECT cents FROM bookings WHERE id IN (SELECT id FROM bookings WHERE day BETWEEN 1000 AND 1300)",
    ),
    cold(
        "in-select-sparse",
        "SELECT cents FROM bookings WHERE id IN (SELECT id FROM bookings WHERE day BETWEEN 1000 AND 1020)",
    ),
    cold("values-1MB", "SELECT unicode(substr(body, -1)) FROM films"),
    cold("values-10KB", "SELECT unicode(substr(body, -1)) FROM letters"),
    cold("values-by-index", "SELECT unicode(substr(body, -1)) FROM letters ORDER BY day"),
    cold("values-unread", "SELECT id, length(body) FROM letters"),
    cold("join", "SELECT name FROM bookings CROSS JOIN customers ON customers.id = customer_id LIMIT 20000"),
    cold(
        "join-computed",
        "SELECT name FROM bookings CROSS JOIN customers ON customers.id = 140000 - customer_id LIMIT 20000",
    ),
    cold("writer-scan", "UPDATE bookings SET cents = -cents WHERE +id = 48271 << 30 RETURNING id"),
    Case { name: "warm-point", before: Some(POINT), meanwhile: None, sql: POINT },
    Case {
        name: "warm-scan",
        before: Some(SCAN),
        meanwhile: Some("UPDATE bookings SET cents = -cents WHERE id = 48271 << 30"),
        sql: SCAN,
    },
];

/// What a case cost.
#[derive(Default, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the names say it")]
pub struct Cost {
    pub case: String,
    pub rows: u64,
    pub round_trips: u64,
    pub bytes_received: u64,
    pub pages_fetched: u64,
    /// Those of them that SQLite never asked for.
    pub pages_unused: u64,
    pub ms: f64,
}

#[derive(Serialize, Deserialize)]
enum Task {
    Load,
    Run(String),
}

/// Measures cases on one database, each from a process of its own.
pub struct Bench<'a> {
    /// Makes the command for a process that registers the VFS and calls [`serve`].
    pub worker: &'a dyn Fn() -> anyhow::Result<Command>,
    /// The database.
    pub uri: String,
}

impl Bench<'_> {
    /// Fills the database, unless it has tables already.
    pub fn load(&self) -> anyhow::Result<()> {
        ask(&mut self.spawn()?, &Task::Load).map(drop)
    }

    /// Measures one case.
    pub fn measure(&self, case: &Case) -> anyhow::Result<Cost> {
        let run = |worker: &mut Worker, sql: &str| ask(worker, &Task::Run(sql.into()));
        let mut worker = self.spawn()?;
        case.before.map(|sql| run(&mut worker, sql)).transpose()?;
        case.meanwhile.map(|sql| run(&mut self.spawn()?, sql)).transpose()?;
        Ok(Cost { case: case.name.into(), ..run(&mut worker, case.sql)? })
    }

    fn spawn(&self) -> anyhow::Result<Worker> {
        Worker::spawn((self.worker)()?, &self.uri)
    }
}

fn ask(worker: &mut Worker, task: &Task) -> anyhow::Result<Cost> {
    worker.tell(task)?;
    worker.answer()
}

/// Serves a [`Bench`] on standard input and output. The VFS must be registered already.
pub fn serve() -> anyhow::Result<()> {
    let (mut input, mut output) = (io::stdin().lock(), io::stdout().lock());
    let uri: String = receive(&mut input)?.context("this command is only for `pagefold bench` to run")?;
    let (mut opened, mut before) = (None, Value::Null);
    while let Some(task) = receive(&mut input)? {
        let start = Instant::now();
        let db = match &mut opened {
            Some(db) => db,
            None => opened.insert(Db::open(&uri, Duration::from_secs(5), "")?),
        };
        let rows = match task {
            Task::Load => load(db).map(|()| 0)?,
            Task::Run(sql) => db.rows::<0>(&sql, [])?.count as u64,
        };
        let ms = start.elapsed().as_micros() as f64 / 1000.0;
        // A local file has no such pragma.
        let stats = db.sqlite()?.query_row("PRAGMA pagefold_stats", [], |row| row.get::<_, String>(0));
        let after = stats.map_or(Ok(Value::Null), |json| json.parse())?;
        let count = |name: &str| after[name].as_u64().unwrap_or(0) - before[name].as_u64().unwrap_or(0);
        let cost = Cost {
            rows,
            round_trips: count("round_trips"),
            bytes_received: count("bytes_received"),
            pages_fetched: count("cache_misses"),
            pages_unused: count("prefetched").saturating_sub(count("prefetch_hits")),
            ms,
            ..Cost::default()
        };
        send(&mut output, &cost)?;
        before = after;
    }
    Ok(())
}

fn load(db: &mut Db) -> anyhow::Result<()> {
    if db.number("SELECT count(*) FROM sqlite_schema")? == 0 {
        let source = Connection::open("")?;
        source.execute_batch(DATA)?;
        db.copy_from(&source, None)?;
    }
    Ok(())
}
