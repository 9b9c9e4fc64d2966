//! Rounds in which large transactions, migrations and index builds run beside small writers.
//!
//! Pages are of 512 bytes, so that a transaction of one megabyte is large and is staged. All tables have the same columns, and
//! so can take any of the statements.

use std::ops::Range;
use std::sync::RwLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use fastrand::Rng;
use pagefold_tests::{Pagefold, Sql, connect, is_busy};
use rusqlite::{Connection, ErrorCode};

use crate::play_rounds;
use crate::record::{Attempt, Counts, Place, Step};
use crate::serial::Serial;
use crate::workload::pick;

/// Each with its key, and what follows its columns.
const TABLES: [(&str, &str, &str); 4] = [
    ("a", "INTEGER PRIMARY KEY AUTOINCREMENT", ""),
    ("b", "INTEGER PRIMARY KEY AUTOINCREMENT", ""),
    ("c", "INTEGER PRIMARY KEY", ""),
    ("d", "PRIMARY KEY DESC", "WITHOUT ROWID"),
];
const INDEXES: [&str; 7] = [
    "INDEX IF NOT EXISTS i_@ ON @(n)",
    "INDEX IF NOT EXISTS i_@ ON @(mark)",
    "INDEX IF NOT EXISTS i_@ ON @(body COLLATE NOCASE DESC, n)",
    "INDEX IF NOT EXISTS i_@ ON @(substr(body, -9), n + mark / 2.0)",
    "INDEX IF NOT EXISTS i_@ ON @(twice) WHERE n % 3 = 0",
    "UNIQUE INDEX IF NOT EXISTS i_@ ON @(n, id)",
    "UNIQUE INDEX IF NOT EXISTS i_@ ON @(nullif(n, 0), id / 2)",
];
const SMALL_WRITERS: usize = 4;
const LARGE_WRITERS: usize = 2;
const LARGE_ACTS: usize = 12;

#[test]
fn large_transactions_and_migrations_beside_writers_match_a_serial_run() {
    play(&[], 400..403).assert_some(&["locked_trees", "online_indexes", "row_commits", "snapshot_moves"]);
}

#[test]
fn the_protection_of_trees_is_only_advice() {
    play(&["--turn-lease=0"], 500..502).assert_some(&["locked_trees", "conflicts"]);
    play(&["--schedule-at-random"], 600..602).assert_some(&["locked_trees", "conflicts"]);
}

#[test]
fn unusual_migrations_match_a_serial_run_through_crashes() {
    let (pagefold, is_over) = (RwLock::new(Pagefold::serve()), AtomicBool::new(false));
    let total = thread::scope(|scope| {
        scope.spawn(|| {
            while !is_over.load(Relaxed) {
                thread::sleep(Duration::from_millis(fastrand::u64(4000..8000)));
                let mut pagefold = pagefold.write().unwrap();
                pagefold.kill();
                pagefold.start();
            }
        });
        let total = scope.spawn(|| play_rounds(700..702, |seed| play_round(&pagefold, seed, unusual))).join();
        is_over.store(true, Relaxed);
        total.unwrap()
    });
    println!("{total}");
    total.assert_some(&["locked_trees", "online_indexes"]);
}

#[test]
fn unusual_migrations_beside_writers_match_a_serial_run() {
    play_with(&[], 800..802, unusual).assert_some(&["locked_trees", "online_indexes"]);
}

fn play(options: &[&str], seeds: Range<u64>) -> Counts {
    play_with(options, seeds, large)
}

fn play_with(options: &[&str], seeds: Range<u64>, large: Scripts) -> Counts {
    let pagefold = RwLock::new(Pagefold::serve_with(options));
    let total = play_rounds(seeds, |seed| play_round(&pagefold, seed, large));
    println!("{total}");
    total
}

/// Draws the statements of a large transaction.
type Scripts = fn(&mut Rng) -> Vec<String>;

fn play_round(pagefold: &RwLock<Pagefold>, seed: u64, large: Scripts) -> Counts {
    let pagefold = || pagefold.read().unwrap();
    let (mut rng, name) = (Rng::with_seed(seed), format!("round-{seed}"));
    let setup =
        TABLES.map(|(table, ..)| format!("{}; {}", create(table, table), fill(table, 0, 1500))).join(";");
    let (db, uri) = {
        let pagefold = pagefold();
        (pagefold.open(&name), pagefold.uri(&name))
    };
    db.run(&format!("PRAGMA page_size = 512; BEGIN; {setup}; COMMIT"));
    let (first, is_over) = (db.version(), &AtomicBool::new(false));

    let (mut attempts, mut counts) = (Vec::new(), Counts::default());
    thread::scope(|scope| {
        let mut start = |is_large: bool| {
            // Each spelling of the address gets a cache of its own, as another process would.
            let (uri, rng) = (uri.clone() + &"/".repeat(rng.usize(..3)), rng.fork());
            scope.spawn(move || act(&connect(&uri).unwrap(), is_large.then_some(large), is_over, rng))
        };
        let (small, large) = ([false; SMALL_WRITERS].map(&mut start), [true; LARGE_WRITERS].map(&mut start));
        let large = large.map(|thread| thread.join());
        is_over.store(true, Relaxed);
        for result in large.into_iter().chain(small.map(|thread| thread.join())) {
            let (its_attempts, its_counts) = result.expect("an actor failed");
            attempts.extend(its_attempts);
            counts.absorb(its_counts);
        }
    });

    db.check();
    let mut contents = Vec::from(TABLES.map(|(table, ..)| format!("SELECT * FROM {table}")));
    contents.extend(
        ["SELECT * FROM sqlite_sequence", "SELECT name, sql FROM sqlite_schema", "PRAGMA user_version"]
            .map(String::from),
    );
    let has_new_index = |version| {
        attempts
            .iter()
            .any(|it| it.place == Place::Made(version) && it.steps.iter().any(|it| it.sql.contains(" ON ")))
    };
    let mut serial = Serial::new(&setup, first, &attempts);
    for version in first..=db.version() {
        serial.replay(version);
        if has_new_index(version) || version == db.version() {
            serial.compare(&connect(&format!("{uri}&version={version}")).unwrap(), &contents);
        }
    }
    serial.finish();
    pagefold().command(&["verify", &name]);
    counts
}

/// Returns the transactions that it has committed.
fn act(
    db: &Connection,
    large: Option<Scripts>,
    is_over: &AtomicBool,
    mut rng: Rng,
) -> (Vec<Attempt>, Counts) {
    let is_large = large.is_some();
    db.busy_timeout(Duration::from_secs(30)).unwrap();
    let (mut attempts, mut counts) = (Vec::new(), Counts::default());
    let favourite = pick(&mut rng, &TABLES).0;
    for _ in (0..if is_large { LARGE_ACTS } else { usize::MAX }).take_while(|_| !is_over.load(Relaxed)) {
        let script = if let Some(large) = large {
            large(&mut rng)
        } else {
            (0..rng.u8(1..4)).map(|_| small(favourite, &mut rng)).collect()
        };
        if let [statement] = &script[..]
            && let Some((_, rest)) = statement.split_once("INDEX IF NOT EXISTS ")
        {
            attempts.extend(attempt(db, &[format!("DROP INDEX IF EXISTS {}", &rest[..3])], &mut rng));
        }
        attempts.extend(attempt(db, &script, &mut rng));
        if is_large && rng.bool() {
            // After a small commit, the next large one is not taken for a retry.
            attempts.extend(attempt(db, &[small(favourite, &mut rng)], &mut rng));
        }
        thread::sleep(Duration::from_millis(rng.u64(..20)));
    }
    for stat in [
        "commits",
        "row_commits",
        "conflicts",
        "snapshot_moves",
        "locked_trees",
        "locked_database",
        "online_indexes",
    ] {
        counts.add(stat, db.stat(stat));
    }
    (attempts, counts)
}

fn attempt(db: &Connection, script: &[String], rng: &mut Rng) -> Option<Attempt> {
    let (commits, is_lone) = (db.stat("commits"), script.len() == 1 && rng.u8(..4) > 0);
    let succeeds =
        |sql| db.execute_batch(sql).inspect_err(|error| assert!(is_busy(error), "{sql}: {error}")).is_ok();
    if !is_lone && !succeeds(pick(rng, &["BEGIN", "BEGIN IMMEDIATE"])) {
        return None;
    }
    let is_expected = |step: &Step| match step.end {
        Ok(_) | Err(ErrorCode::ConstraintViolation) => true,
        Err(ErrorCode::DatabaseBusy) => false,
        Err(error) => panic!("{}: {error:?}, {}", step.sql, db.text("PRAGMA pagefold_error")),
    };
    let steps: Vec<_> = script.iter().map(|sql| Step::run(db, sql)).take_while(is_expected).collect();
    if !(is_lone || steps.len() == script.len() && succeeds("COMMIT")) {
        db.run("ROLLBACK");
    }
    (db.stat("commits") > commits).then(|| Attempt {
        steps,
        place: Place::Made(db.version()),
        may_read_post_commit: false,
    })
}

fn create(name: &str, like: &str) -> String {
    let (_, key, layout) = TABLES.into_iter().find(|(table, ..)| *table == like).unwrap();
    format!("CREATE TABLE {name}(id {key}, n INT, body TEXT, mark DEFAULT 100, twice AS (2 * n)) {layout}")
}

/// A new row's id: SQLite's choice if it has one, and otherwise this.
fn id(table: &str, otherwise: &str) -> String {
    (if table == "d" { otherwise } else { "NULL" }).into()
}

/// Each row has some 300 bytes, and one in five overflows.
fn fill(table: &str, start: u32, rows: u32) -> String {
    format!(
        "REPLACE INTO {table}(id, n, body) WITH RECURSIVE s(i) AS (SELECT {start} + 1 UNION ALL SELECT i + 1 FROM s LIMIT {rows})
         SELECT {}, i, printf('%.*c%d', iif(i % 5, 100, 1100), 'x', i) FROM s",
        id(table, "i")
    )
}

fn small(favourite: &str, rng: &mut Rng) -> String {
    let table = if rng.u8(..8) > 0 { favourite } else { pick(rng, &TABLES).0 };
    let (key, n, length) = (rng.u32(..2000), rng.u32(..3000), pick(rng, &[5, 90, 300, 1500]));
    match rng.u8(..40) {
        0..10 => format!(
            "REPLACE INTO {table}(id, n, body) VALUES ({}, {n}, printf('%.{length}c%d', 'X', {n})) RETURNING id",
            id(table, &key.to_string())
        ),
        10..18 => format!("UPDATE {table} SET n = n + 1 WHERE id = {key}"),
        // In a long row, this changes only an overflow page.
        18..26 => format!("UPDATE {table} SET mark = {} WHERE id = {}", rng.u8(2..120), key / 5 * 5),
        26..30 => format!("UPDATE {table} SET body = printf('%.{length}c', 'y') WHERE id = {key}"),
        30..34 => format!("DELETE FROM {table} WHERE id BETWEEN {key} AND {}", key + rng.u32(..6)),
        34 => "SELECT * FROM sqlite_sequence".into(),
        _ => format!("SELECT n, mark FROM {table} WHERE id = {key}"),
    }
}

fn large(rng: &mut Rng) -> Vec<String> {
    let (table, n) = (pick(rng, &TABLES).0, rng.u32(..1_000_000));
    let index = format!("CREATE {}", pick(rng, &INDEXES).replace('@', table));
    let mut script = match rng.u8(..12) {
        0..4 => return vec![index],
        4 => vec![format!("DROP INDEX IF EXISTS i_{table}"), index],
        5 | 6 => vec![fill(table, n % 3000, 2500)],
        7 => vec![format!("UPDATE {table} SET n = n + 1, body = body || 'z'")],
        8 => vec![format!("DELETE FROM {table} WHERE id > 1500")],
        9 => vec![format!("ALTER TABLE {table} ADD c{n} DEFAULT {n}"), format!("PRAGMA user_version = {n}")],
        _ => vec![
            create("new", table),
            format!("INSERT INTO new SELECT id, n, body, mark FROM {table}"),
            format!("DROP TABLE {table}"),
            format!("ALTER TABLE new RENAME TO {table}"),
        ],
    };
    for place in [script.len(), 0] {
        if rng.u8(..3) == 0 {
            script.insert(place, small(pick(rng, &TABLES).0, rng));
        }
    }
    script.extend((rng.u8(..8) == 0).then(|| "SELECT * FROM sqlite_sequence".into()));
    script
}

/// Savepoints, statements that fail or do nothing, tables that trade names, and indexes that are built online among all that.
fn unusual(rng: &mut Rng) -> Vec<String> {
    let mut script = Vec::new();
    let is_online = rng.bool();
    for _ in 0..rng.u8(1..5) {
        let (table, n) = (pick(rng, &TABLES).0, rng.u32(..1_000_000));
        let index =
            format!("CREATE {}", pick(rng, &INDEXES).replace("i_@", &format!("i{n}")).replace('@', table));
        let piece = match rng.u8(..if is_online { 30 } else { 12 }) {
            0 => large(rng),
            1 => vec![fill(table, n % 3000, 2500)],
            2 => vec![format!("INSERT INTO {table}(id, n) SELECT 1, 1 WHERE 0")],
            3 => vec![format!("UPDATE {table} SET n = n + 1, id = iif(id < 1400, id, 1400)")],
            4 => ["a RENAME TO new", "b RENAME TO a", "new RENAME TO b"]
                .map(|it| format!("ALTER TABLE {it}"))
                .into(),
            5 => vec![format!("DROP TABLE {table}"), create(table, table)],
            6 => vec![format!("CREATE TABLE t{n}(a UNIQUE, b UNIQUE /*{}*/)", "x".repeat(rng.usize(..1200)))],
            7 => vec![
                format!("ALTER TABLE {table} ADD c{n} DEFAULT {n}"),
                format!("CREATE INDEX i{n} ON {table}(c{n}, n)"),
            ],
            8..11 => vec![small(table, rng)],
            _ => vec![index],
        };
        match rng.u8(..10) {
            0 => script.extend([vec!["SAVEPOINT s".into()], piece, vec!["ROLLBACK TO s".into()]].concat()),
            1 => script.extend([vec!["SAVEPOINT s".into()], piece, vec!["RELEASE s".into()]].concat()),
            _ => script.extend(piece),
        }
    }
    // It also keeps the script from being taken for a lone statement.
    script.insert(0, (if is_online { "PRAGMA pagefold_online_indexes" } else { "SELECT 1" }).into());
    script
}
