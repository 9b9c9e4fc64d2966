//! Readers that begin as writers do, and must not keep those waiting.

use std::time::Duration;

use pagefold_tests::{Pagefold, Sql};
use rusqlite::Connection;

use crate::{LONG_LEASE, up_to};

/// Two connections to a server that never ends a lock. The first only ever says `BEGIN`.
fn site() -> (Pagefold, Connection, Connection) {
    let pagefold = Pagefold::serve_with(&["--force-rows", "--turn-lease", LONG_LEASE]);
    let (db, other) = (pagefold.open("db"), pagefold.open("db"));
    db.run(&format!(
        "CREATE TABLE t(id INTEGER PRIMARY KEY, n); INSERT INTO t {} SELECT i, 0 FROM n",
        up_to(50)
    ));
    for db in [&db, &other] {
        db.run("SELECT * FROM sqlite_schema; BEGIN IMMEDIATE; ROLLBACK");
    }
    (pagefold, db, other)
}

/// Begins a transaction that looks so many rows up, and then runs `more`.
fn begin(db: &Connection, rows: u32, more: &str) {
    let lookups: String = (1..=rows).map(|id| format!("SELECT n FROM t WHERE id = {id};")).collect();
    db.run(&format!("BEGIN; {lookups} {more}"));
}

fn write(db: &Connection, rows: u32) {
    (0..40)
        .for_each(|_| begin(db, rows, &format!("UPDATE t SET n = n * 2 % 7 + 1 WHERE id <= {rows}; COMMIT")));
}

/// Whether the first row can be changed within this time.
fn is_free(other: &Connection, within: Duration) -> bool {
    other.busy_timeout(within).unwrap();
    other.execute_batch("UPDATE t SET n = n * 2 % 7 + 1 WHERE id = 1").is_ok()
}

#[test]
fn a_reader_lets_go_of_its_rows_where_it_parts_from_the_writers() {
    let (_pagefold, db, other) = site();
    let summary = "SELECT max(n) FROM t WHERE id < 5";
    for (writers_rows, earlier_runs, rows, more) in
        [(1, 0, 9, ""), (2, 2, 3, ""), (2, 2, 1, summary), (12, 0, 17, "")]
    {
        write(&db, writers_rows);
        (0..earlier_runs).for_each(|_| begin(&db, rows, &format!("{more}; COMMIT")));
        begin(&db, rows, more);
        let before = db.number("SELECT n FROM t WHERE id = 1");
        assert!(is_free(&other, Duration::from_secs(20)), "{writers_rows} and {rows} rows");
        assert_eq!(db.number("SELECT n FROM t WHERE id = 1"), before);
        db.run("COMMIT");
    }
}

#[test]
fn a_writer_keeps_its_rows_through_a_long_loop_that_has_led_to_a_write() {
    let (_pagefold, db, other) = site();
    write(&db, 20);
    (0..3).for_each(|_| begin(&db, 20, "COMMIT"));
    begin(&db, 20, "");
    assert!(!is_free(&other, Duration::from_millis(200)));
    db.run("UPDATE t SET n = 0 WHERE id = 1; COMMIT");
}

#[test]
fn one_that_has_let_go_may_still_write_unless_its_rows_have_changed() {
    for (changed, is_saved) in [(1, false), (40, true)] {
        let (_pagefold, db, other) = site();
        write(&db, 1);
        let rows = if is_saved { 33 } else { 9 };
        begin(&db, rows, "");
        other.run(&format!("UPDATE t SET n = 100 WHERE id = {changed}"));
        assert_eq!(db.execute_batch("UPDATE t SET n = -1 WHERE id = 50; COMMIT").is_ok(), is_saved);
        assert_eq!(other.number("SELECT n FROM t WHERE id = 50"), -i64::from(is_saved));
    }
}
