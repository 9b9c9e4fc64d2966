//! Cases in which validation by rows could give a wrong answer. Most were found by the serial replay.

use pagefold_tests::{Pagefold, Sql, is_busy};
use rusqlite::Connection;
use rusqlite::trace::{TraceEvent, TraceEventCodes};

/// A server that validates every writer by rows and makes none wait, and two connections to a database there.
pub fn two_writers(setup: &str) -> (Pagefold, Connection, Connection) {
    let pagefold = Pagefold::serve_with(&["--force-rows", "--turn-lease", "0"]);
    let (one, other) = (pagefold.open("db"), pagefold.open("db"));
    one.run(setup);
    // A connection learns from its first transaction that rows are wanted.
    for db in [&one, &other] {
        db.run("SELECT * FROM sqlite_schema; BEGIN IMMEDIATE; ROLLBACK");
    }
    (pagefold, one, other)
}

#[test]
fn an_id_that_counts_on_another_is_not_confirmed_by_a_commit_that_has_undone_it() {
    const ADD: &str = "BEGIN IMMEDIATE; SAVEPOINT s; INSERT INTO t(n) VALUES (0)";
    let pagefold = Pagefold::serve_with(&["--force-rows", "--turn-lease", "60s"]);
    let (db, other) = (pagefold.open("db"), pagefold.open("db"));
    db.run("CREATE TABLE t(id INTEGER PRIMARY KEY, n)");
    // The process learns how many ids such a transaction takes.
    for writer in [&db, &other].repeat(5) {
        writer.run(&format!("{ADD}; COMMIT"));
    }
    other.run(ADD);
    db.run(ADD);
    assert_eq!(db.last_insert_rowid(), 12);
    other.run("ROLLBACK");
    assert!(db.execute_batch("ROLLBACK TO s; COMMIT").is_err_and(|error| is_busy(&error)));
}

#[test]
fn rows_can_be_forced_on_a_lone_writer() {
    let (_pagefold, db, _) = two_writers("CREATE TABLE t(id INTEGER PRIMARY KEY, n)");
    db.run("INSERT INTO t VALUES (1, 0); BEGIN; UPDATE t SET n = 1 WHERE id = 1; COMMIT");
    assert_eq!(db.stat("row_commits"), 2);
}

/// Two rows with a counter, and a table for new ids.
const COUNTERS: &str =
    "CREATE TABLE t(id INTEGER PRIMARY KEY, n CHECK (n < 10)); INSERT INTO t VALUES (1, 0), (2, 0);
                        CREATE TABLE u(id INTEGER PRIMARY KEY, n); INSERT INTO u VALUES (1, 0)";

#[test]
fn a_snapshot_does_not_move_to_where_another_has_taken_an_id_that_it_was_given() {
    let (_pagefold, db, other) = two_writers(COUNTERS);
    db.run("BEGIN IMMEDIATE; SAVEPOINT s; INSERT INTO t(n) VALUES (5); ROLLBACK TO s");
    assert_eq!(db.last_insert_rowid(), 3);
    other.run("INSERT INTO t VALUES (3, 7); UPDATE u SET n = 1");
    // Asking for a ticket is a chance to move.
    db.run("INSERT INTO u(n) VALUES (0)");
    assert_eq!(db.number("SELECT count(*) FROM t WHERE id = 3"), 0);
}

#[test]
fn an_undone_id_is_not_confirmed_at_a_snapshot_from_which_the_highest_row_has_gone() {
    let (_pagefold, db, other) = two_writers(COUNTERS);
    db.run("BEGIN IMMEDIATE; SAVEPOINT s; INSERT INTO t(n) VALUES (5); ROLLBACK TO s");
    other.run("DELETE FROM t WHERE id = 2; UPDATE u SET n = 1");
    db.run("INSERT INTO u(n) VALUES (0); ROLLBACK TO s");
    assert_eq!(db.stat("snapshot_moves"), 1);
    assert!(db.execute_batch("COMMIT").is_err_and(|error| is_busy(&error)));
}

#[test]
fn a_rollback_to_a_savepoint_that_is_not_heard_of_never_brings_back_an_older_snapshot() {
    for is_cache_warm in [false, true] {
        let (_pagefold, mut db, other) = two_writers(COUNTERS);
        db.run("BEGIN IMMEDIATE; SAVEPOINT s; UPDATE t SET n = 1 WHERE id = 1");
        other.run("BEGIN; UPDATE t SET n = 7 WHERE id = 2; UPDATE u SET n = 7; COMMIT");
        db.run("INSERT INTO u(n) VALUES (0)");
        assert_eq!(db.stat("snapshot_moves"), 1);
        if is_cache_warm {
            let mut query = db.prepare("VALUES ((SELECT sum(n) FROM t), (SELECT sum(n) FROM u))").unwrap();
            assert_eq!(query.query_map([], |_| Ok(())).unwrap().count(), 1);
        }
        db.trace_v2(TraceEventCodes::SQLITE_TRACE_STMT, Some(|_: TraceEvent<'_>| {})).unwrap();
        let seen = db.execute_batch("ROLLBACK TO s").and_then(|()| {
            db.query_row("UPDATE t SET n = n WHERE id = 2 RETURNING n", [], |row| row.get::<_, i64>(0))
        });
        assert!(seen == Ok(7) || seen.as_ref().is_err_and(is_busy), "{seen:?}");
    }
}

#[test]
fn pages_that_a_temporary_table_gives_up_hide_no_write() {
    let (_pagefold, db, other) = two_writers(COUNTERS);
    db.run("CREATE TEMP TABLE scratch(x); INSERT INTO scratch VALUES (zeroblob(50000))");
    db.run("BEGIN IMMEDIATE; UPDATE t SET n = 1 WHERE id = 1; UPDATE t SET n = 2 WHERE id = 2");
    db.run("INSERT INTO u VALUES (2, zeroblob(100000)); COMMIT");
    assert_eq!(other.number("SELECT sum(n) FROM t"), 3);
}

#[test]
fn a_statement_sees_how_many_rows_the_one_before_it_changed() {
    let (_pagefold, db, _) = two_writers("CREATE TABLE t(id INTEGER PRIMARY KEY, n)");
    db.run("INSERT INTO t VALUES (1, 0), (2, 0); INSERT INTO t VALUES (3, changes())");
    assert_eq!(db.number("SELECT n FROM t WHERE id = 3"), 2);
}

#[test]
fn a_module_that_writes_as_its_statement_is_reset_is_not_taken_for_a_lost_callback() {
    const PROGRAM: &str = r#"
import sqlite3, sys
loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(sys.argv[1])
db, other = (sqlite3.connect("file:db?vfs=pagefold", uri=True, isolation_level=None) for _ in range(2))
db.executescript("SELECT * FROM sqlite_schema; BEGIN IMMEDIATE; ROLLBACK")
db.executescript("BEGIN IMMEDIATE; UPDATE t SET n = 1 WHERE id = 1")
other.executescript("BEGIN; UPDATE t SET n = 7 WHERE id = 2; UPDATE u SET n = 7; COMMIT")
db.execute("INSERT INTO u(n) VALUES (0)")
assert '"snapshot_moves":1' in db.execute("PRAGMA pagefold_stats").fetchone()[0]
db.execute("INSERT INTO notes VALUES ('one'), ('two') RETURNING rowid").close()
assert db.in_transaction
"#;
    // FTS5 does that in SQLite 3.40, which is Python's.
    let (pagefold, _, _) = two_writers(&format!(
        "{COUNTERS}; CREATE TABLE notes(body); CREATE VIRTUAL TABLE words USING fts5(body);
         CREATE TRIGGER added AFTER INSERT ON notes BEGIN INSERT INTO words VALUES (new.body); END"
    ));
    pagefold_tests::output(
        pagefold.client("/usr/bin/python3").args(["-c", PROGRAM]).arg(pagefold_tests::extension()),
    );
}
