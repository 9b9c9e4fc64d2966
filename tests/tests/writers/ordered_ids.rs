//! `ids ordered`: ids may have gaps, and rise in the order of commits.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;

use pagefold_tests::{Pagefold, Sql, is_busy, retry};
use rusqlite::{Connection, Result};

use crate::{LONG_LEASE, overlap};

const KEYS: [&str; 2] = ["INTEGER PRIMARY KEY", "INTEGER PRIMARY KEY AUTOINCREMENT"];

fn two_writers(key: &str, turn_lease: &str) -> (Pagefold, Connection, Connection) {
    let pagefold = Pagefold::serve_with(&["--force-rows", "--turn-lease", turn_lease]);
    let (one, other) = (pagefold.open("db"), pagefold.open("db"));
    one.run(&format!("CREATE TABLE t(id {key}, n); INSERT INTO t VALUES (1, 0)"));
    pagefold.command(&["set", "db", "ids", "ordered"]);
    other.run("SELECT * FROM t");
    overlap(&one, &other);
    (pagefold, one, other)
}

/// Begins a transaction that adds so many rows, and returns their ids.
fn add(db: &Connection, count: usize) -> Result<Vec<i64>> {
    db.execute_batch("BEGIN IMMEDIATE")?;
    (0..count).map(|_| db.prepare_cached("INSERT INTO t(n) VALUES (0)")?.insert([])).collect()
}

fn ids_after(db: &Connection, last: i64) -> Vec<i64> {
    retry(db, || db.prepare("SELECT id FROM t WHERE id > ?")?.query_map([last], |row| row.get(0))?.collect())
}

#[test]
fn a_rollback_leaves_a_gap_and_costs_nobody_an_attempt() {
    for key in KEYS {
        let (_pagefold, one, other) = two_writers(key, LONG_LEASE);
        let (first, second) = (add(&one, 3).unwrap(), add(&other, 2).unwrap());
        assert!(first.last() < second.first());
        one.run("ROLLBACK");
        other.run("COMMIT");
        assert_eq!(ids_after(&one, 1), second);
    }
}

#[test]
fn ids_that_have_been_overtaken_do_not_commit() {
    for key in KEYS {
        let (_pagefold, one, other) = two_writers(key, "50ms");
        add(&one, 1).unwrap();
        other.run("INSERT INTO t VALUES (1000, 0)");
        assert!(one.execute_batch("COMMIT").is_err_and(|error| is_busy(&error)));
    }
}

#[test]
fn no_gap_commits_once_ids_are_exact_again() {
    for key in KEYS {
        let (pagefold, one, other) = two_writers(key, LONG_LEASE);
        [&one, &other].into_iter().for_each(|db| drop(add(db, 1).unwrap()));
        one.run("ROLLBACK");
        pagefold.command(&["set", "db", "ids", "exact"]);
        assert!(other.execute_batch("COMMIT").is_err_and(|error| is_busy(&error)));
    }
}

#[test]
fn a_poller_misses_no_ordered_id_through_restarts() {
    for key in KEYS {
        let (mut pagefold, poller, _) = two_writers(key, "200ms");
        let (is_over, mut polled) = (&AtomicBool::new(false), vec![1]);
        let write = |db: Connection| {
            let commit = |count| add(&db, count).and_then(|ids| db.execute_batch("COMMIT").map(|()| ids));
            let counts = [1, 5, 2, 30, 3].into_iter().cycle().take_while(|_| !is_over.load(SeqCst));
            Vec::from_iter(counts.flat_map(|count| retry(&db, || commit(count))))
        };
        let mut committed = thread::scope(|scope| {
            let writers = [(); 4].map(|()| pagefold.open("db")).map(|db| scope.spawn(move || write(db)));
            for _ in 0..3 {
                pagefold.kill();
                pagefold.start();
                let enough = polled.len() + 300;
                while polled.len() < enough && !writers.iter().any(|writer| writer.is_finished()) {
                    polled.extend(ids_after(&poller, polled[polled.len() - 1]));
                }
            }
            is_over.store(true, SeqCst);
            writers.map(|writer| writer.join().unwrap()).concat()
        });
        polled.extend(ids_after(&poller, polled[polled.len() - 1]));
        committed.sort_unstable();
        assert_eq!(polled[1..], committed);
    }
}
