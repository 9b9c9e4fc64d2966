//! `BEGIN IMMEDIATE` takes its snapshot and opens the file at once, however often its process has run it.

use std::time::Duration;

use pagefold_tests::{Pagefold, Sql, code, connect, is_busy};
use rusqlite::backup::Backup;
use rusqlite::{Connection, ffi};

use crate::{count, counter};

const ADD: &str = "UPDATE counter SET n = n + 1";

/// As [`counter`], in a process that has run many transactions.
fn practised() -> (Pagefold, Connection, Connection) {
    let (pagefold, db, other) = counter();
    (0..40).for_each(|_| db.run("BEGIN IMMEDIATE; SELECT * FROM counter; COMMIT"));
    (pagefold, db, other)
}

fn round_trips(db: &Connection, sql: &str) -> u64 {
    let before = db.stat("round_trips");
    db.prepare_cached(sql).unwrap().execute([]).unwrap();
    db.stat("round_trips") - before
}

#[test]
fn it_fails_in_an_outage_though_nothing_follows_it() {
    let (mut pagefold, db, _) = practised();
    db.busy_timeout(Duration::from_millis(100)).unwrap();
    pagefold.kill();
    assert!(db.execute_batch("BEGIN IMMEDIATE; ROLLBACK").is_err_and(|it| is_busy(&it)));
}

#[test]
fn no_backup_can_be_made_into_its_transaction() {
    let (_pagefold, mut db, other) = practised();
    db.run("BEGIN IMMEDIATE");
    assert!(Backup::new(&Connection::open_in_memory().unwrap(), &mut db).is_err());
    db.run("ROLLBACK");
    assert_eq!(["BEGIN IMMEDIATE", ADD, "COMMIT"].map(|sql| round_trips(&db, sql)), [1, 0, 1]);
    assert_eq!(count(&other), 1);
}

#[test]
fn it_sees_the_header_the_schema_and_the_rows_that_another_process_has_committed() {
    let (pagefold, ..) = practised();
    for (change, query) in [
        ("PRAGMA user_version = 7", "PRAGMA user_version"),
        ("UPDATE counter SET n = 7", "SELECT n FROM counter"),
        ("CREATE TABLE new AS SELECT 7", "SELECT * FROM new"),
    ] {
        // What a reader accepts makes no difference to a writer.
        let db = connect(&format!("{}&staleness=1h", pagefold.uri("db"))).unwrap();
        count(&db);
        pagefold.command(&[
            "run",
            "--looks-inside",
            "--files",
            "app.db=db",
            "--",
            "sqlite3",
            "app.db",
            change,
        ]);
        db.run("BEGIN IMMEDIATE");
        assert_eq!(db.number(query), 7, "{query}");
        db.run("COMMIT");
    }
}

#[test]
fn it_waits_for_the_holder_of_the_lock_and_loses_no_update() {
    let (_pagefold, db, other) = practised();
    db.busy_timeout(Duration::from_millis(50)).unwrap();
    other.run(&format!("BEGIN EXCLUSIVE; {ADD}"));
    assert!(db.execute_batch("BEGIN IMMEDIATE").is_err_and(|it| is_busy(&it)));
    other.run("COMMIT");
    db.run("BEGIN IMMEDIATE");
    assert_eq!(count(&db), 1);
    other.run(ADD);
    assert!(db.execute_batch("UPDATE counter SET n = 10; COMMIT").is_err_and(|it| is_busy(&it)));
    db.run("ROLLBACK");
    assert_eq!(count(&db), 2);
}

#[test]
fn one_that_would_take_a_lock_or_fail_still_does_so_at_once() {
    let (pagefold, db, _) = practised();
    let alone = connect(&format!("{}&writers=one", pagefold.uri("db"))).unwrap();
    let locks = |db: &Connection, begin: &str| {
        count(db);
        assert_eq!(round_trips(db, begin), 1, "{begin}");
        db.run(&format!("{ADD}; COMMIT"));
    };
    locks(&alone, "BEGIN IMMEDIATE");
    locks(&db, "BEGIN IMMEDIATE TRANSACTION locked");
    locks(&db, "BEGIN EXCLUSIVE");
    db.run("PRAGMA query_only = 1");
    assert_eq!(code(db.execute_batch("BEGIN IMMEDIATE")), ffi::SQLITE_READONLY);
    db.run(&format!("PRAGMA query_only = 0; ATTACH '{}' AS local", pagefold.path("local.db").display()));
    locks(&db, "BEGIN IMMEDIATE");
}

#[test]
fn one_that_reads_nothing_still_names_a_version_with_every_earlier_commit() {
    let (_pagefold, db, other) = practised();
    for (before, after) in [("", "COMMIT"), ("SELECT 1; COMMIT", ""), ("COMMIT", "")] {
        other.run(ADD);
        db.run("BEGIN IMMEDIATE");
        db.run(before);
        assert_eq!(db.version(), other.version(), "{before}");
        db.run(after);
        assert_eq!(count(&db), count(&other));
    }
}

#[test]
fn it_fails_on_a_database_that_has_been_dropped() {
    let (pagefold, db, _) = practised();
    pagefold.command(&["drop", "db"]);
    assert_eq!(code(db.execute_batch("BEGIN IMMEDIATE")), ffi::SQLITE_CANTOPEN);
}

#[test]
fn a_temporary_database_that_is_not_used_does_not_end_validation_by_rows() {
    let pagefold = Pagefold::serve_with(&["--force-rows"]);
    let db = pagefold.open("db");
    db.run("CREATE TABLE counter(n); INSERT INTO counter VALUES (0); CREATE TEMP TABLE notes(n)");
    let before = db.stat("row_statements");
    (0..40).for_each(|_| db.run(&format!("BEGIN IMMEDIATE; {ADD}; COMMIT")));
    assert_eq!(db.stat("row_statements") - before, 40);
    db.run(&format!("BEGIN IMMEDIATE; {ADD}; INSERT INTO notes VALUES (1); ROLLBACK"));
    db.run(&format!("BEGIN IMMEDIATE; INSERT INTO notes VALUES (2); {ADD}; COMMIT"));
    db.run("BEGIN IMMEDIATE; INSERT INTO notes VALUES (4); COMMIT");
    assert_eq!((count(&db), db.number("SELECT sum(n) FROM notes")), (41, 6));
}
