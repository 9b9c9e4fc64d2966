//! Leaves that the owner divides, because writers queue for different rows of them.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use pagefold_tests::{Pagefold, Sql, connect, retry};
use rusqlite::Connection;

use crate::{LONG_LEASE, up_to};

const ROWID: &str = "";
const WITHOUT_ROWID: &str = "WITHOUT ROWID";
/// Ids and counts start this high so that all are equally long. SQLite then never splits a page itself.
const BASE: i64 = 1 << 24;
/// One for each writer. They share the first leaf, with quiet rows between them for an index to be cut at.
const BUSY_ROWS: [i64; 8] = [1, 2, 3, 4, 17, 18, 19, 20];
const FEW_ROWS: u32 = 24;
/// A loaded machine must not fail a test.
const PATIENCE: Duration = Duration::from_secs(300);

#[test]
fn a_tables_root_leaf_is_divided_and_no_row_changes() {
    for page_size in [512, 65536] {
        divide(ROWID, page_size, FEW_ROWS, 1);
    }
}

#[test]
fn a_root_leaf_without_rowids_is_divided_and_no_row_changes() {
    for page_size in [512, 65536] {
        divide(WITHOUT_ROWID, page_size, FEW_ROWS, 1);
    }
}

#[test]
fn a_leaf_is_divided_under_a_parent_that_has_room() {
    for kind in [ROWID, WITHOUT_ROWID] {
        divide(kind, 4096, 2000, 1);
    }
}

#[test]
fn a_full_parent_is_divided_with_its_leaf() {
    for kind in [ROWID, WITHOUT_ROWID] {
        let fits_under_one_parent = |rows: &u32| {
            let local = Connection::open_in_memory().unwrap();
            create(&local, kind, 512, *rows);
            parents(&local) <= 1
        };
        let most = Vec::from_iter(1..5000).partition_point(fits_under_one_parent);
        divide(kind, 512, most as u32, 3);
    }
}

/// Has writers queue for a leaf until it is divided, which must leave this many interior pages.
fn divide(kind: &str, page_size: u32, rows: u32, parents_after: i64) {
    let pagefold = Pagefold::serve_with(&["--turn-lease", LONG_LEASE, "--metrics=+1"]);
    let db = pagefold.open("db");
    create(&db, kind, page_size, rows);
    pagefold.command(&["set", "db", "validation", "pages"]);
    let (first, pages_before) = (db.version(), db.number("PRAGMA page_count"));
    assert_eq!(parents(&db), i64::from(rows > FEW_ROWS));

    let commits = crowd(&pagefold);
    assert!(divisions(&pagefold) > 0, "nothing was divided in {} commits", commits.len());
    assert!(db.number("PRAGMA page_count") > pages_before);
    assert_eq!(parents(&db), parents_after);
    assert!(commits.keys().copied().eq(first + 1..=db.version()), "each version has one maker");

    let mut expected: BTreeMap<_, _> = (1..=i64::from(rows)).map(|row| (row, 0)).collect();
    for (index, (version, row)) in commits.iter().enumerate() {
        *expected.get_mut(row).unwrap() += 1;
        if index % commits.len().div_ceil(40) == 0 {
            check(&connect(&format!("{}&version={version}", pagefold.uri("db"))).unwrap(), &expected);
        }
    }
    check(&db, &expected);
    pagefold.command(&["verify", "db"]);

    // SQLite must be able to merge the pages that it didn't make, down to an empty root.
    for row in 1..=i64::from(FEW_ROWS) {
        db.run(&format!("DELETE FROM t WHERE id = {BASE} + {row}"));
        expected.remove(&row);
        check(&db, &expected);
    }
    db.run("DELETE FROM t WHERE n >= 0");
    check(&db, &BTreeMap::new());
    assert_eq!(parents(&db), 0);
    pagefold.command(&["verify", "db"]);
}

fn create(db: &Connection, kind: &str, page_size: u32, rows: u32) {
    db.run(&format!(
        "PRAGMA page_size = {page_size};
         CREATE TABLE t(id INTEGER PRIMARY KEY, n) {kind};
         INSERT INTO t {} SELECT {BASE} + i, {BASE} FROM n",
        up_to(rows)
    ));
    assert_eq!(db.number("PRAGMA page_size"), i64::from(page_size));
}

/// Counts up in the busy rows until well after a division. Returns the row that each version changed.
fn crowd(pagefold: &Pagefold) -> BTreeMap<u64, i64> {
    let (is_divided, deadline) = (AtomicBool::new(false), Instant::now() + PATIENCE);
    let write = |row: i64| {
        let db = pagefold.open("db");
        let sql = format!("BEGIN IMMEDIATE; UPDATE t SET n = n + 1 WHERE id = {BASE} + {row}; COMMIT");
        let (mut commits, mut left) = (Vec::new(), 50);
        while left > 0 && Instant::now() < deadline {
            retry(&db, || db.execute_batch(&sql));
            commits.push((db.version(), row));
            left -= u32::from(is_divided.load(Relaxed));
        }
        commits
    };
    thread::scope(|scope| {
        let writers = BUSY_ROWS.map(|row| scope.spawn(move || write(row)));
        while divisions(pagefold) == 0 && !writers.iter().any(|writer| writer.is_finished()) {
            thread::sleep(Duration::from_millis(20));
        }
        is_divided.store(true, Relaxed);
        let commits: Vec<_> = writers.into_iter().flat_map(|writer| writer.join().unwrap()).collect();
        let by_version = BTreeMap::from_iter(commits.iter().copied());
        assert_eq!(by_version.len(), commits.len(), "two commits made one version");
        by_version
    })
}

/// A scan finds just these rows, a seek finds each of them, and the tree is sound.
fn check(db: &Connection, expected: &BTreeMap<i64, i64>) {
    let sql = format!("SELECT id - {BASE}, (SELECT n - {BASE} FROM t AS sought WHERE id = t.id) FROM t");
    let mut scan = db.prepare(&sql).unwrap();
    let found = scan.query_map([], |row| Ok((row.get(0)?, row.get(1)?))).unwrap();
    assert_eq!(found.map(Result::unwrap).collect::<Vec<(i64, i64)>>(), Vec::from_iter(expected.clone()));
    db.check();
}

fn parents(db: &Connection) -> i64 {
    db.number("SELECT count(*) FROM dbstat WHERE name = 't' AND pagetype = 'internal'")
}

fn divisions(pagefold: &Pagefold) -> u64 {
    let metrics = pagefold.monitor("/metrics");
    let count = metrics.lines().find_map(|line| line.strip_prefix("pagefold_divided_pages_total "));
    count.unwrap().parse().unwrap()
}
