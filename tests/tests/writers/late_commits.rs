//! Outside a transaction, SQLite commits as the last running write ends. Whatever was answered before that is saved.

use std::time::Duration;

use pagefold_tests::{Pagefold, Sql, is_busy};
use rusqlite::Connection;

use crate::predicate_locks::practised;

const TAKE: &str = "UPDATE t SET n = n + 1 WHERE id = 1 RETURNING n";

/// Only a reservation makes a writer wait here, and the connection that is returned does not wait long.
fn counters() -> (Pagefold, Connection) {
    let pagefold = Pagefold::serve_with(&["--force-rows", "--turn-lease", "0"]);
    let other = pagefold.open("db");
    other.run("CREATE TABLE t(id INTEGER PRIMARY KEY, n); INSERT INTO t VALUES (1, 0), (2, 0), (3, 0)");
    other.busy_timeout(Duration::from_millis(100)).unwrap();
    (pagefold, other)
}

/// Has `TAKE` give its row under a predicate lock, and another writer change that page. Then `finish` must end it.
fn assert_row_is_saved(finish: impl FnOnce(&Connection, rusqlite::Rows<'_>)) {
    let (pagefold, other) = counters();
    let db = practised(&pagefold, TAKE, []);
    let mut take = db.prepare(TAKE).unwrap();
    let mut rows = take.query([]).unwrap();
    let given: i64 = rows.next().unwrap().unwrap().get(0).unwrap();
    other.run("UPDATE t SET n = 1 WHERE id = 3");
    finish(&db, rows);
    assert_eq!(other.number("SELECT n FROM t WHERE id = 1"), given);
}

#[test]
fn an_insert_beside_an_open_pragma_is_saved_when_that_is_reset() {
    let (pagefold, other) = counters();
    let db = pagefold.open("db");
    let mut pragma = db.prepare("PRAGMA journal_mode").unwrap();
    let mut rows = pragma.query([]).unwrap();
    rows.next().unwrap().unwrap();
    db.run("INSERT INTO t(n) VALUES ('mine')");
    assert!(is_busy(&other.execute_batch("INSERT INTO t(n) VALUES ('theirs')").unwrap_err()));
    drop(rows);
    assert_eq!(other.text("SELECT n FROM t WHERE id = 4"), "mine");
}

#[test]
fn a_returned_row_is_saved_by_a_pragma_that_outlasts_its_statement() {
    assert_row_is_saved(|db, rows| {
        let mut pragma = db.prepare("PRAGMA journal_mode").unwrap();
        let mut modes = pragma.query([]).unwrap();
        modes.next().unwrap().unwrap();
        drop(rows);
    });
}

#[test]
fn a_returned_row_is_saved_though_writes_are_allowed_again_behind_the_files_back() {
    assert_row_is_saved(|db, _rows| {
        db.run("PRAGMA temp.query_only = 0");
        db.execute_batch("UPDATE t SET n = 5 WHERE id = 2").unwrap_err();
    });
}

#[test]
fn a_write_to_a_second_database_fails_alone_beside_a_returned_row() {
    let (pagefold, other) = counters();
    pagefold.open("audit").run("CREATE TABLE log(line)");
    let db = pagefold.open("db");
    db.execute("ATTACH ? AS audit", [pagefold.uri("audit")]).unwrap();
    let mut take = db.prepare(TAKE).unwrap();
    let mut rows = take.query([]).unwrap();
    rows.next().unwrap().unwrap();
    db.execute_batch("INSERT INTO audit.log VALUES ('too soon')").unwrap_err();
    drop(rows);
    assert_eq!(other.number("SELECT n FROM t WHERE id = 1"), 1);
}

#[test]
fn no_row_is_handed_out_by_a_transaction_that_has_lost_already() {
    let (_pagefold, first, db) = crate::row_hazards::line_for_ids("60s");
    // It would count the rows that are still to come, and so loses though nobody has committed.
    db.run("BEGIN IMMEDIATE; INSERT INTO t(n) VALUES ((SELECT count(*) FROM t))");
    let mut query = db.prepare("SELECT n FROM t").unwrap();
    let mut cursor = query.query([]).unwrap();
    cursor.next().unwrap().unwrap();
    [&first, &db].iter().for_each(|it| it.run("ROLLBACK"));
    let given = db.query_row("INSERT INTO t VALUES (99, 0) RETURNING id", [], |_| Ok(()));
    drop(cursor);
    assert_eq!(first.number("SELECT count(*) FROM t WHERE id = 99"), i64::from(given.is_ok()));
}

#[test]
fn an_upsert_is_saved_though_its_mark_has_split_the_last_leaf() {
    const COUNT: &str = "INSERT INTO counts VALUES ('hits', 1, NULL)
        ON CONFLICT(name) DO UPDATE SET n = n + 1, at = datetime('now') RETURNING n";
    let pagefold = Pagefold::serve_with(&["--force-rows", "--turn-lease", "10s"]);
    let other = pagefold.open("db");
    other.run("PRAGMA page_size = 512; CREATE TABLE counts(name TEXT PRIMARY KEY, n, at)");
    pagefold.command(&["set", "db", "ids", "declared"]);
    let db = practised(&pagefold, COUNT, []);
    let mut count = db.prepare(COUNT).unwrap();
    // Rows of many lengths leave some leaves too full for the mark.
    for round in 0..600 {
        let mut rows = count.query([]).unwrap();
        let given: i64 = rows.next().unwrap().unwrap().get(0).unwrap();
        other.run(&format!("INSERT INTO counts VALUES ('k{round}{}', 0, NULL)", "x".repeat(round % 13)));
        drop(rows);
        assert_eq!(other.number("SELECT n FROM counts WHERE name = 'hits'"), given);
    }
}

#[test]
fn pages_that_a_commit_of_no_rows_has_rearranged_are_never_saved() {
    const PUT: &str = "UPDATE wide SET id = ?1, n = ?2, body = ?3 WHERE id = ?1 RETURNING id";
    let (pagefold, other) = counters();
    other.run("CREATE TABLE wide(id INTEGER PRIMARY KEY, k UNIQUE, n, body)");
    let body = "x".repeat(700);
    (1..=60).for_each(|id| other.run(&format!("INSERT INTO wide VALUES ({id}, {id}, 5, '{body}')")));
    other.run("DELETE FROM wide WHERE id IN (22, 23, 24)");
    let db = pagefold.open("db");
    (10..16).for_each(|n| db.query_row(PUT, (3, n, &body), |_| Ok(())).unwrap());
    let (mut put, mut pragma) = (db.prepare(PUT).unwrap(), db.prepare("PRAGMA user_version").unwrap());
    let (mut rows, mut cursor) = (put.query((21, 5, &body)).unwrap(), pragma.query([]).unwrap());
    rows.next().unwrap().unwrap();
    cursor.next().unwrap().unwrap();
    drop(rows);
    let _ = db.execute_batch("UPDATE wide SET n = 6 WHERE id = 30");
    drop(cursor);
    assert_eq!(other.number("SELECT count(*) FROM wide NOT INDEXED"), 57);
    other.check();
}

#[test]
fn a_write_does_not_join_one_that_has_stopped_halfway_with_no_lock() {
    let (pagefold, other) = counters();
    other.run("CREATE INDEX by_n ON t(n); CREATE TABLE u(a UNIQUE); INSERT INTO u VALUES (0)");
    let db = pagefold.open("db");
    // This gives a row for each table that it would analyze, and by then has the file reserved.
    let mut optimize = db.prepare("PRAGMA optimize(-1)").unwrap();
    let mut rows = optimize.query([]).unwrap();
    rows.next().unwrap().unwrap();
    let inserted = db.execute_batch("INSERT INTO t(n) VALUES ('mine')");
    let _ = other.execute_batch("INSERT INTO t(n) VALUES ('theirs')");
    drop(rows);
    assert_eq!(other.number("SELECT count(*) FROM t WHERE n = 'mine'"), i64::from(inserted.is_ok()));
}

/// To go from row 70 to 71 of this table, SQLite reads the next leaf, which a search would not.
fn with_a_stale_divider() -> (Pagefold, Connection) {
    let (pagefold, other) = counters();
    other.run("CREATE TABLE wide(id INTEGER PRIMARY KEY, n, body)");
    (1..=40).for_each(|row| other.run(&format!("INSERT INTO wide VALUES ({row}0, 0, zeroblob(900))")));
    // That was the last row of its leaf, and stays the divider.
    other.run("DELETE FROM wide WHERE id = 80");
    (pagefold, other)
}

#[test]
fn a_returned_row_is_saved_though_sqlite_has_looked_for_it_in_the_next_leaf() {
    const MOVE: &str = "UPDATE wide SET id = id + 1 WHERE id = ?1 RETURNING id";
    let (pagefold, other) = with_a_stale_divider();
    let db = pagefold.open("db");
    (10..16).for_each(|id| db.query_row(MOVE, [id], |_| Ok(())).unwrap());
    db.query_row(MOVE, [70], |_| other.execute_batch("UPDATE wide SET n = 1 WHERE id = 100")).unwrap();
    assert_eq!(other.number("SELECT id FROM wide WHERE id BETWEEN 70 AND 79"), 71);
}

#[test]
fn a_write_that_is_not_heard_takes_the_lock_if_it_may_stop_halfway() {
    let (pagefold, other) = counters();
    other.run("CREATE INDEX by_n ON t(n); CREATE TABLE u(a UNIQUE); INSERT INTO u VALUES (0)");
    let db = pagefold.open("db");
    let mut optimize = db.prepare("PRAGMA optimize(-1)").unwrap();
    db.clear_trace_callback();
    let mut rows = optimize.query([]).unwrap();
    rows.next().unwrap().unwrap();
    db.clear_trace_callback();
    db.run("INSERT INTO t(n) VALUES ('mine')");
    let _ = other.execute_batch("INSERT INTO t(n) VALUES ('theirs')");
    drop(rows);
    assert_eq!(other.number("SELECT count(*) FROM t WHERE n = 'mine'"), 1);
}

#[test]
fn a_returned_row_is_saved_though_sqlite_has_read_the_next_leaf_of_another_table() {
    const COUNT: &str =
        "UPDATE t SET n = (SELECT count(n) FROM wide WHERE id IN (?1, ?1 + 1)) WHERE id = 1 RETURNING n";
    let (pagefold, other) = with_a_stale_divider();
    let db = practised(&pagefold, COUNT, [15]);
    // It may have to wait.
    db.query_row(COUNT, [70], |_| Ok(other.execute_batch("UPDATE wide SET n = 1 WHERE id = 100")))
        .unwrap()
        .ok();
    assert_eq!(other.number("SELECT n FROM t WHERE id = 1"), 1);
}
