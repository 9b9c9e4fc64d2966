//! A transaction's name says whether it takes the lock.

use std::time::Duration;

use pagefold_tests::{Pagefold, Sql, code, connect};
use rusqlite::Connection;
use rusqlite::ffi::{SQLITE_BUSY, SQLITE_READONLY};
use rusqlite::trace::{TraceEvent, TraceEventCodes};

use crate::{count, why};

const ADD: &str = "UPDATE counter SET n = n * 2 + 1";

/// A connection with these writers, and a rival that hardly waits for the lock.
fn with_rival(writers: &str) -> (Pagefold, Connection, Connection) {
    let pagefold = Pagefold::serve_with(&["--turn-lease", "0"]);
    let rival = pagefold.open("db");
    rival.run("CREATE TABLE counter AS SELECT 0 AS n");
    rival.busy_timeout(Duration::from_millis(200)).unwrap();
    let db = connect(&format!("{}&writers={writers}", pagefold.uri("db"))).unwrap();
    (pagefold, db, rival)
}

#[test]
fn a_concurrent_transaction_runs_beside_other_writers_even_with_one_writer() {
    let (_pagefold, db, rival) = with_rival("one");
    db.run(&format!("BEGIN IMMEDIATE TRANSACTION concurrent; {ADD}"));
    rival.run(ADD);
    assert_eq!(code(db.execute_batch("COMMIT")), SQLITE_BUSY);
    db.run(&format!("ROLLBACK; BEGIN IMMEDIATE; {ADD}"));
    assert_eq!(code(rival.execute_batch(ADD)), SQLITE_BUSY);
    db.run("COMMIT");
    assert_eq!(count(&rival), 3);
}

#[test]
fn a_locked_transaction_keeps_writers_out_from_its_first_read() {
    for first in ["SELECT n FROM counter", "PRAGMA user_version"] {
        let (_pagefold, db, rival) = with_rival("many");
        db.run("BEGIN TRANSACTION locked");
        rival.run(ADD);
        db.number(first);
        assert_eq!(code(rival.execute_batch(ADD)), SQLITE_BUSY, "{first}");
        db.run(&format!("{ADD}; COMMIT; BEGIN"));
        assert_eq!(count(&db), 3);
        rival.run(ADD);
    }
}

#[test]
fn a_readonly_transaction_waits_for_nobody_and_cannot_write() {
    let (_pagefold, db, rival) = with_rival("one");
    rival.run(&format!("BEGIN EXCLUSIVE; {ADD}"));
    db.run("BEGIN TRANSACTION readonly");
    assert_eq!(count(&db), 0);
    rival.run("COMMIT");
    assert_eq!(code(db.execute_batch(ADD)), SQLITE_READONLY);
    assert!(why(&db).contains("`readonly`"));
    assert_eq!(count(&db), 0);
    db.run(&format!("COMMIT; {ADD}"));
    assert_eq!(count(&rival), 3);
}

#[test]
fn a_name_holds_though_a_trace_callback_is_set_just_before_or_inside_its_transaction() {
    for is_inside in [false, true] {
        let (_pagefold, mut db, rival) = with_rival("many");
        let begin = |db: &mut Connection, sql: &str| {
            let retrace = |db: &mut Connection| {
                db.trace_v2(TraceEventCodes::SQLITE_TRACE_STMT, Some(|_: TraceEvent<'_>| {})).unwrap()
            };
            (!is_inside).then(|| retrace(db));
            db.prepare_cached(sql).unwrap().execute([]).unwrap();
            count(db);
            is_inside.then(|| retrace(db));
        };
        begin(&mut db, "BEGIN TRANSACTION readonly");
        assert_eq!(code(db.execute_batch(ADD)), SQLITE_READONLY);
        db.run("COMMIT");
        begin(&mut db, "BEGIN");
        db.run(&format!("{ADD}; COMMIT"));
        begin(&mut db, "BEGIN TRANSACTION locked");
        assert_eq!(code(rival.execute_batch(ADD)), SQLITE_BUSY);
        db.run(&format!("{ADD}; COMMIT"));
    }
}
