//! Cases in which validation by rows could give a wrong answer. Some were found by the serial replay. Each of the
//! others fails if a rule that the replay seldom reaches is taken out: see `scripts/break-rules`.

use std::time::Duration;

use pagefold_tests::{Pagefold, Sql, is_busy, retry};
use rusqlite::functions::FunctionFlags;
use rusqlite::trace::{TraceEvent, TraceEventCodes};
use rusqlite::{Connection, ffi};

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
pub const COUNTERS: &str =
    "CREATE TABLE t(id INTEGER PRIMARY KEY, n CHECK (n < 10)); INSERT INTO t VALUES (1, 0), (2, 0);
     CREATE TABLE u(id INTEGER PRIMARY KEY, n); INSERT INTO u VALUES (1, 0)";

/// Has `db` change row 1 of `t` after `first`, and then move to a version in which `other` has set row 2 to 7.
pub fn write_and_move(db: &Connection, other: &Connection, first: &str) {
    db.run(&format!("BEGIN IMMEDIATE; {first}; UPDATE t SET n = 1 WHERE id = 1"));
    other.run("BEGIN; UPDATE t SET n = 7 WHERE id = 2; UPDATE u SET n = 7 WHERE id = 1; COMMIT");
    db.run("INSERT INTO u(n) VALUES (0)");
    assert_eq!(db.stat("snapshot_moves"), 1);
}

/// Asserts that row 2 of `t` is not seen as it was before it was set to 7.
#[track_caller]
fn assert_not_stale(db: &Connection) {
    let seen = db.query_row("SELECT n FROM t WHERE id = 2", [], |row| row.get::<_, i64>(0));
    assert!(seen == Ok(7) || seen.as_ref().is_err_and(is_busy), "{seen:?}");
}

#[test]
fn a_snapshot_does_not_move_to_where_another_has_taken_an_id_that_it_was_given() {
    let (_pagefold, db, other) = two_writers(COUNTERS);
    db.run("BEGIN IMMEDIATE; SAVEPOINT s; INSERT INTO t(n) VALUES (5); ROLLBACK TO s");
    assert_eq!(db.last_insert_rowid(), 3);
    other.run("INSERT INTO t VALUES (3, 7); UPDATE u SET n = 1");
    // Asking for a rowid allocation is a chance to move.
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
fn an_insert_that_left_a_sequence_alone_is_not_confirmed_at_a_snapshot_in_which_it_would_not_have() {
    for lower in ["UPDATE sqlite_sequence SET seq = 1", "DELETE FROM sqlite_sequence"] {
        let (_pagefold, db, other) = two_writers(&format!(
            "{COUNTERS}; CREATE TABLE a(id INTEGER PRIMARY KEY AUTOINCREMENT); INSERT INTO a VALUES (5)"
        ));
        // Though it adds no row, it raises a sequence that is below 5.
        db.run("BEGIN IMMEDIATE; INSERT OR IGNORE INTO a VALUES (5)");
        other.run(&format!("BEGIN; {lower}; UPDATE u SET n = 1; COMMIT"));
        db.run("SAVEPOINT s; INSERT INTO u(n) VALUES (0); ROLLBACK TO s");
        assert_eq!(db.number("SELECT n FROM u WHERE id = 1"), 1, "it has not moved");
        assert!(db.execute_batch("COMMIT").is_err_and(|error| is_busy(&error)), "{lower}");
    }
}

#[test]
fn a_rollback_to_a_savepoint_that_is_not_heard_of_never_brings_back_an_older_snapshot() {
    for is_cache_warm in [false, true] {
        let (_pagefold, mut db, other) = two_writers(COUNTERS);
        write_and_move(&db, &other, "SAVEPOINT s");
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

/// Asserts that a transaction's commit is refused.
#[track_caller]
pub fn assert_loses(db: &Connection) {
    assert!(db.execute_batch("COMMIT").is_err_and(|error| is_busy(&error)), "it should have lost");
    db.run("ROLLBACK");
}

/// Has `db` do `mine`, and `other` commit `theirs` before `db` commits, which must fail.
#[track_caller]
fn assert_conflict(setup: &str, mine: &str, theirs: &str) {
    let (_pagefold, db, other) = two_writers(setup);
    db.run(&format!("BEGIN IMMEDIATE; {mine}"));
    other.run(theirs);
    assert_loses(&db);
}

#[test]
fn a_row_is_validated_whole_though_only_its_key_was_read_at_first() {
    let mine = "SELECT 1 FROM t WHERE id = 1; UPDATE u SET n = (SELECT n + 1 FROM t WHERE id = 1)";
    assert_conflict(COUNTERS, mine, "UPDATE t SET n = 1 WHERE id = 1");
}

#[test]
fn a_row_that_is_overwritten_with_what_it_held_is_validated() {
    let mine = "UPDATE t SET n = 0 WHERE id = 1; UPDATE u SET n = 1";
    assert_conflict(COUNTERS, mine, "UPDATE t SET n = 1 WHERE id = 1");
}

const LONG_ROW: &str =
    "CREATE TABLE t(id INTEGER PRIMARY KEY, v); INSERT INTO t VALUES (1, printf('%.9000c', 'a'));
     CREATE TABLE u(id INTEGER PRIMARY KEY, n); INSERT INTO u VALUES (1, 0)";
const NEW_ENDING: &str = "UPDATE t SET v = substr(v, 2) || 'b' WHERE id = 1";

#[test]
fn the_end_of_a_long_row_is_validated() {
    // A writer that is validated by pages overwrites it in place, and leaves its cell as it was.
    let in_place = format!("BEGIN; CREATE TEMP TABLE scratch(x); {NEW_ENDING}; COMMIT");
    assert_conflict(LONG_ROW, "UPDATE u SET n = (SELECT substr(v, -1) FROM t WHERE id = 1)", &in_place);
}

#[test]
fn a_key_at_the_end_of_a_long_row_is_validated_though_the_dry_run_has_read_it() {
    let setup = "CREATE TABLE t(id INTEGER PRIMARY KEY, v, k); INSERT INTO t VALUES (1, zeroblob(9000), 2);
                 CREATE TABLE u(id INTEGER PRIMARY KEY, n); INSERT INTO u VALUES (2, 0), (3, 0)";
    let in_place = "BEGIN; CREATE TEMP TABLE scratch(x); UPDATE t SET k = 3 WHERE id = 1; COMMIT";
    assert_conflict(setup, "UPDATE u SET n = 1 WHERE id = (SELECT k FROM t WHERE id = 1)", in_place);
}

#[test]
fn a_change_to_the_end_of_a_long_row_is_saved() {
    let (_pagefold, db, other) = two_writers(LONG_ROW);
    db.run(NEW_ENDING);
    assert_eq!((other.text("SELECT substr(v, -1) FROM t"), db.stat("row_commits") > 0), ("b".into(), true));
}

#[test]
fn a_long_key_that_is_given_the_overflow_page_of_the_one_that_it_replaces_is_a_new_key() {
    let (_pagefold, db, other) =
        two_writers(&format!("{LONG_ROW}; CREATE INDEX by_v ON t(substr(v, -2000))"));
    let row_commits = db.stat("row_commits");
    db.run(&format!("BEGIN IMMEDIATE; {NEW_ENDING}; COMMIT"));
    assert_eq!(db.stat("row_commits"), row_commits + 1);
    other.check();
}

const SEQUENCE: &str = "CREATE TABLE t(id INTEGER PRIMARY KEY AUTOINCREMENT); INSERT INTO t VALUES (1), (5)";

#[test]
fn a_sequence_that_is_lowered_meanwhile_is_not_left_below_a_new_row() {
    let lower = "UPDATE sqlite_sequence SET seq = 1";
    assert_conflict(SEQUENCE, "INSERT INTO t VALUES (3)", lower);
}

#[test]
fn a_loose_id_is_not_saved_once_another_has_picked_it() {
    let (pagefold, db, mut other) = two_writers(SEQUENCE);
    pagefold.command(&["set", "db", "ids", "loose"]);
    db.run("BEGIN IMMEDIATE; INSERT INTO t VALUES (NULL)");
    // A statement that is not heard of takes the next id, as SQLite always does.
    other.trace_v2(TraceEventCodes::SQLITE_TRACE_STMT, Some(|_: TraceEvent<'_>| {})).unwrap();
    other.run("INSERT INTO t VALUES (NULL); DELETE FROM t WHERE id > 5");
    assert_eq!(db.last_insert_rowid(), other.last_insert_rowid());
    assert_loses(&db);
}

#[test]
fn a_loose_id_is_not_saved_once_the_holder_of_another_rowid_allocation_has_gone_on_to_pick_it() {
    let (pagefold, db, mut other) = two_writers(SEQUENCE);
    pagefold.command(&["set", "db", "ids", "loose"]);
    other.run("BEGIN IMMEDIATE; INSERT INTO t VALUES (NULL)");
    db.run("BEGIN IMMEDIATE; INSERT INTO t VALUES (NULL)");
    other.trace_v2(TraceEventCodes::SQLITE_TRACE_STMT, Some(|_: TraceEvent<'_>| {})).unwrap();
    other.run("INSERT INTO t VALUES (NULL); COMMIT; DELETE FROM t WHERE id > 5");
    assert_eq!(db.last_insert_rowid(), other.last_insert_rowid());
    assert_loses(&db);
}

#[test]
fn a_loose_id_is_not_saved_under_the_next_owner() {
    let (mut pagefold, db, _) = two_writers(SEQUENCE);
    pagefold.command(&["set", "db", "ids", "loose"]);
    db.run("BEGIN IMMEDIATE; INSERT INTO t VALUES (NULL)");
    pagefold.kill();
    pagefold.start();
    assert_loses(&db);
}

#[test]
fn a_loose_id_is_not_saved_though_the_next_owner_has_issued_the_same_allocation() {
    let (mut pagefold, db, other) = two_writers(SEQUENCE);
    pagefold.command(&["set", "db", "ids", "loose"]);
    db.run("BEGIN IMMEDIATE; INSERT INTO t VALUES (NULL)");
    pagefold.kill();
    pagefold.start();
    other.run("BEGIN IMMEDIATE; INSERT INTO t VALUES (NULL)");
    assert_eq!(db.last_insert_rowid(), other.last_insert_rowid());
    assert_loses(&db);
    other.run("COMMIT");
}

#[test]
fn a_blob_that_misses_its_row_between_the_rows_of_a_query_is_validated() {
    // Without memory mapping, SQLite does not call the file for each page of a query.
    for begin in ["BEGIN IMMEDIATE", "BEGIN IMMEDIATE; PRAGMA mmap_size = 0"] {
        let (_pagefold, db, other) = two_writers(COUNTERS);
        db.run(begin);
        let mut query = db.prepare("SELECT id FROM t WHERE id IN (1, 2)").unwrap();
        let mut rows = query.query([]).unwrap();
        rows.next().unwrap();
        assert!(db.blob_open("main", "t", "n", 3, true).is_err());
        while rows.next().unwrap().is_some() {}
        db.run("UPDATE u SET n = 1");
        other.run("INSERT INTO t VALUES (3, 0)");
        assert_loses(&db);
    }
}

#[test]
fn a_statement_that_is_validated_by_pages_depends_on_the_rows_beside_the_transactions_own() {
    let mine = "UPDATE t SET n = 1 WHERE id = 1; VALUES ((SELECT n FROM t WHERE id = 2))";
    assert_conflict(COUNTERS, mine, "UPDATE t SET n = 1 WHERE id = 2");
}

#[test]
fn a_function_that_the_application_has_replaced_is_not_taken_for_sqlites() {
    let (_pagefold, db, other) = two_writers(COUNTERS);
    db.create_scalar_function("abs", 1, FunctionFlags::empty(), |_| Ok(2)).unwrap();
    db.run("BEGIN IMMEDIATE; UPDATE u SET n = (SELECT n + 1 FROM t WHERE id = abs(1))");
    other.run("UPDATE t SET n = 1 WHERE id = 2");
    assert_loses(&db);
}

#[test]
fn keys_in_utf_16_are_validated() {
    let setup = "PRAGMA encoding = 'UTF-16le'; CREATE TABLE t(k PRIMARY KEY) WITHOUT ROWID;
                 CREATE TABLE u(id INTEGER PRIMARY KEY, n); INSERT INTO u VALUES (1, 0)";
    let mine = "UPDATE u SET n = 1 + (SELECT count(*) FROM t WHERE k = 'ab')";
    assert_conflict(setup, mine, "INSERT INTO t VALUES ('ab')");
}

#[test]
fn a_statement_that_was_prepared_for_another_schema_is_not_trusted() {
    let (_pagefold, db, other) = two_writers(COUNTERS);
    let mut statement = db.prepare("UPDATE t SET n = n + 1 WHERE id = 1").unwrap();
    statement.execute([]).unwrap();
    other.run("CREATE TRIGGER copy AFTER UPDATE ON t BEGIN UPDATE u SET n = new.n; END");
    db.run("BEGIN");
    statement.execute([]).unwrap();
    db.run("COMMIT");
    assert_eq!(other.number("SELECT n FROM u"), 2);
}

#[test]
fn a_savepoint_that_a_function_opens_keeps_the_writes_before_it() {
    const PROGRAM: &str = r#"
import sqlite3, sys
loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(sys.argv[1])
db = sqlite3.connect("file:db?vfs=pagefold", uri=True, isolation_level=None)
db.create_function("run", 1, lambda sql: db.execute(sql).rowcount)
db.executescript("SELECT * FROM sqlite_schema; BEGIN IMMEDIATE; UPDATE t SET n = 1 WHERE id = 1")
db.executescript("SELECT run('SAVEPOINT s'); UPDATE t SET n = 2 WHERE id = 2; ROLLBACK TO s; COMMIT")
"#;
    let (pagefold, db, _) = two_writers(COUNTERS);
    pagefold_tests::output(
        pagefold.client("/usr/bin/python3").args(["-c", PROGRAM]).arg(pagefold_tests::extension()),
    );
    assert_eq!(db.number("SELECT sum(n) FROM t"), 1);
}

/// Leaves `first` in a transaction with the rowid allocation for id 6 of `t`, so that the next is 7.
pub fn line_for_ids(turn_lease: &str) -> (Pagefold, Connection, Connection) {
    let pagefold = Pagefold::serve_with(&["--force-rows", "--turn-lease", turn_lease]);
    let (first, second) = (pagefold.open("db"), pagefold.open("db"));
    first.run("CREATE TABLE t(id INTEGER PRIMARY KEY, n); INSERT INTO t VALUES (1, 0)");
    // The process learns that such a transaction takes one id.
    for db in [&first, &second, &first, &second] {
        db.run("BEGIN IMMEDIATE; INSERT INTO t(n) VALUES (0); COMMIT");
    }
    first.run("BEGIN IMMEDIATE; INSERT INTO t(n) VALUES (0)");
    (pagefold, first, second)
}

#[test]
fn the_row_that_marks_a_rowid_allocation_is_gone_after_its_statement() {
    let (_pagefold, _first, second) = line_for_ids("60s");
    second.run("BEGIN IMMEDIATE; INSERT INTO t(n) VALUES (0)");
    assert_eq!(second.text("VALUES ((SELECT group_concat(id) FROM t WHERE id > 4))"), "5,7");
}

#[test]
fn an_id_that_the_dry_run_cannot_know_does_not_clash_with_a_mark() {
    let (_pagefold, first, second) = line_for_ids("2s");
    let outcome = second.execute_batch("INSERT INTO t VALUES (json_extract('[6]', '$[0]'), 0)");
    assert!(outcome.as_ref().err().is_none_or(is_busy), "{outcome:?}");
    first.run("ROLLBACK");
}

#[test]
fn no_statement_sees_the_row_that_marks_its_rowid_allocation() {
    // With no lease there are no locks, for which the second would wait.
    let (_pagefold, first, second) = line_for_ids("0");
    first.run("ROLLBACK");
    second.run(
        "CREATE TRIGGER counted AFTER INSERT ON t
         BEGIN UPDATE t SET n = (SELECT count(*) FROM t) WHERE id = new.id; END",
    );
    first.run("SELECT * FROM t; BEGIN IMMEDIATE; INSERT INTO t(n) VALUES (0)");
    second.run("BEGIN IMMEDIATE; INSERT INTO t(n) VALUES (0)");
    assert_eq!(second.number("VALUES ((SELECT max(n) FROM t))"), 6);
}

#[test]
fn a_rollback_to_a_savepoint_keeps_the_snapshot_that_it_has_moved_to() {
    let (_pagefold, db, other) = two_writers(COUNTERS);
    write_and_move(&db, &other, "SAVEPOINT s");
    db.run("ROLLBACK TO s");
    assert_eq!(db.text("SELECT group_concat(n) FROM t"), "0,7");
}

#[test]
fn a_cursor_that_outlives_a_rollback_is_shown_no_older_snapshot() {
    let (_pagefold, db, other) = two_writers(COUNTERS);
    write_and_move(&db, &other, "SELECT * FROM t WHERE id = 1");
    let mut query = db.prepare("SELECT * FROM t").unwrap();
    let mut rows = query.query([]).unwrap();
    rows.next().unwrap();
    db.run("ROLLBACK");
    assert_not_stale(&db);
}

#[test]
fn a_cursor_that_outlives_a_commit_is_shown_no_page_that_never_was() {
    let (_pagefold, db, other) = two_writers(COUNTERS);
    db.run("BEGIN IMMEDIATE; UPDATE t SET n = 1 WHERE id = 1");
    other.run("UPDATE t SET n = 7 WHERE id = 2");
    let mut query = db.prepare("VALUES ((SELECT n FROM u))").unwrap();
    let mut rows = query.query([]).unwrap();
    rows.next().unwrap();
    if db.execute_batch("COMMIT").is_ok() {
        assert_not_stale(&db);
    }
}

#[test]
fn pages_that_sqlite_has_not_allocated_are_never_committed_as_pages() {
    let (_pagefold, db, other) = two_writers(COUNTERS);
    write_and_move(&db, &other, "INSERT INTO u VALUES (-1, zeroblob(20000))");
    let _ = db.execute_batch("INSERT INTO u VALUES (-2, zeroblob(20000)); PRAGMA user_version = 1; COMMIT");
    other.check();
}

#[test]
fn a_page_that_sqlite_will_not_write_out_undoes_no_commit() {
    let (_pagefold, db, other) = two_writers(COUNTERS);
    db.run("PRAGMA cache_spill = off; BEGIN IMMEDIATE; UPDATE t SET n = 1 WHERE id = 1");
    other.run("BEGIN; UPDATE t SET n = 7 WHERE id = 2; UPDATE u SET n = 7; COMMIT");
    let _ = db.execute_batch("INSERT INTO u(n) VALUES (0); COMMIT");
    assert_not_stale(&other);
}

#[test]
fn no_insert_is_refused_for_an_id_that_only_a_rowid_allocation_has_taken() {
    const ADD: &str = "INSERT INTO t(parent) VALUES (?)";
    let (_pagefold, first, second) = two_writers(
        "CREATE TABLE t(id INTEGER PRIMARY KEY AUTOINCREMENT, parent REFERENCES t); INSERT INTO t VALUES (1, 1)",
    );
    for db in [&first, &second, &first, &second] {
        db.run("PRAGMA foreign_keys = on; BEGIN IMMEDIATE");
        db.execute(ADD, [1]).unwrap();
        db.run("COMMIT");
    }
    // On its own, either would add row 6, which may be its own parent.
    for db in [&first, &second] {
        db.run("BEGIN IMMEDIATE");
        db.execute(ADD, [6]).unwrap();
    }
}

#[test]
fn a_statement_that_sqlite_prepares_again_is_validated_by_the_rows_of_its_new_program() {
    const READ: &str = "SELECT n FROM t WHERE id = 2";
    for begin in ["BEGIN", "BEGIN IMMEDIATE"] {
        let (_pagefold, db, other) = two_writers(COUNTERS);
        let mut update = db.prepare("UPDATE t SET n = n + 1 WHERE id = 1").unwrap();
        update.execute([]).unwrap();
        other.run(&format!("CREATE TRIGGER copy AFTER UPDATE ON t BEGIN UPDATE u SET n = ({READ}); END"));

        let before = db.stat("row_commits");
        db.run(begin);
        update.execute([]).unwrap();
        other.run("INSERT INTO t VALUES (3, 0)");
        db.run("COMMIT");
        assert_eq!(db.stat("row_commits"), before + 1);

        other.run(&format!("CREATE TRIGGER again AFTER UPDATE ON u BEGIN {READ}; END"));
        db.run(begin);
        update.execute([]).unwrap();
        other.run("DELETE FROM t WHERE id = 2");
        assert!(db.execute_batch("COMMIT").is_err_and(|error| is_busy(&error)), "its triggers read that row");
    }
}

#[test]
fn a_new_id_tells_an_empty_table_from_one_whose_ids_are_not_positive() {
    let cases = [
        ("", "INSERT INTO t VALUES (-5), (NULL)", "INSERT INTO t VALUES (0)"),
        (
            "INSERT INTO t VALUES (0)",
            "INSERT INTO t VALUES (-5); INSERT INTO t VALUES (NULL)",
            "DELETE FROM t WHERE id = 0",
        ),
        (
            "INSERT INTO t VALUES (0)",
            "DELETE FROM t WHERE id = 0; INSERT INTO t VALUES (NULL)",
            "INSERT INTO t VALUES (-5)",
        ),
    ];
    for (rows, mine, theirs) in cases {
        let (_pagefold, db, other) = two_writers(&format!("CREATE TABLE t(id INTEGER PRIMARY KEY); {rows}"));
        db.run(&format!("BEGIN IMMEDIATE; {mine}"));
        other.run(theirs);
        assert!(db.execute_batch("COMMIT").is_err_and(|error| is_busy(&error)), "{mine}");
    }
}

#[test]
fn an_insert_that_is_rolled_back_is_not_saved_though_a_move_has_left_its_leaf_as_it_was() {
    let (_pagefold, db, other) = two_writers(&format!(
        "{COUNTERS}; CREATE TABLE ledger(id INTEGER PRIMARY KEY, n, note);
         INSERT INTO ledger VALUES (1, 0, zeroblob(3000)), (2, 0, zeroblob(3000))"
    ));
    let mut attempts = 0;
    retry(&db, || {
        attempts += 1;
        db.run("BEGIN IMMEDIATE; SAVEPOINT s; INSERT INTO ledger VALUES (20, 0, ''); UPDATE t SET n = 1 WHERE id = 1");
        other.run(
            "INSERT OR IGNORE INTO ledger VALUES (10, 0, zeroblob(3000)); UPDATE u SET n = 7 WHERE id = 1",
        );
        db.run("INSERT INTO u(n) VALUES (0); UPDATE ledger SET n = 1 WHERE id = 2");
        db.execute_batch("ROLLBACK TO s; UPDATE t SET n = 2 WHERE id = 2; COMMIT")
    });
    assert_eq!(other.text("SELECT group_concat(id || ':' || n) FROM ledger"), "1:0,2:0,10:0");
    assert_eq!((other.number("SELECT sum(n) FROM t"), db.stat("snapshot_moves"), attempts), (2, 1, 2));
}

#[test]
fn a_delete_that_is_rolled_back_is_not_saved_though_a_mark_has_stood_in_for_its_row() {
    let (pagefold, db, other) =
        two_writers("CREATE TABLE t(id INTEGER PRIMARY KEY); INSERT INTO t VALUES (1), (2), (3)");
    pagefold.command(&["set", "db", "ids", "loose"]);
    let work = "BEGIN IMMEDIATE; SAVEPOINT s; DELETE FROM t WHERE id = 3; INSERT INTO t DEFAULT VALUES;
                ROLLBACK TO s; INSERT INTO t VALUES (0); COMMIT";
    retry(&db, || db.execute_batch(work));
    assert_eq!(other.text("SELECT group_concat(id) FROM t"), "0,1,2,3");
}

#[test]
fn a_rollback_that_fits_two_places_in_one_snapshot_commits_at_once_as_pages() {
    let there_and_back = "UPDATE t SET n = 3 WHERE id = 1; UPDATE t SET n = 2 WHERE id = 1";
    for work in [format!("SAVEPOINT s; {there_and_back}"), format!("{there_and_back}; SAVEPOINT s")] {
        let (_pagefold, db, other) = two_writers(&format!("{COUNTERS}; UPDATE t SET n = 2"));
        let row_commits = db.stat("row_commits");
        db.run(&format!(
            "BEGIN IMMEDIATE; UPDATE u SET n = 1; {work}; UPDATE t SET n = 4; ROLLBACK TO s; COMMIT"
        ));
        assert_eq!(other.number("SELECT sum(t.n * u.n) FROM t, u"), 4);
        assert_eq!(db.stat("row_commits"), row_commits);
    }
}

/// It writes a new page with nothing in SQLite's cache, as a rollback to a savepoint does.
#[test]
fn making_a_table_beside_other_writers_is_not_taken_for_a_rollback() {
    let (_pagefold, db, other) = two_writers(COUNTERS);
    db.run("ATTACH ':memory:' AS scratch");
    // The process learns from the first round that these statements write.
    for _ in 0..2 {
        for work in [
            "UPDATE u SET n = 1; CREATE TABLE made(n)",
            "BEGIN IMMEDIATE; CREATE TABLE made(n); UPDATE u SET n = 1; COMMIT",
            "BEGIN IMMEDIATE; UPDATE u SET n = 1; CREATE TABLE made(n); COMMIT",
            "BEGIN IMMEDIATE; UPDATE u SET n = 1; SAVEPOINT s; CREATE TABLE undone(n); UPDATE u SET n = 2;
             ROLLBACK TO s; CREATE TABLE made(n); COMMIT",
        ] {
            db.run(work);
            assert_eq!(other.number("SELECT sum(n) FROM u WHERE NOT EXISTS (SELECT * FROM made)"), 1);
            assert_eq!(other.number("SELECT count(*) FROM sqlite_schema WHERE name = 'undone'"), 0);
            other.check();
            // A free page would be read before it is used.
            other.run("DROP TABLE made; UPDATE u SET n = 0; VACUUM");
            db.run("SELECT * FROM u");
        }
    }
}

/// How long this thread has run for. Other work on the machine hardly adds to that.
fn thread_time() -> Duration {
    let stat = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
    let ticks: u64 = stat.rsplit(')').next().unwrap().split_whitespace().nth(11).unwrap().parse().unwrap();
    Duration::from_millis(10 * ticks)
}

#[test]
fn a_statement_with_few_rows_and_many_pages_is_saved_in_linear_time() {
    const ROW: &str = "(zeroblob(1000000))";
    for key in ["INTEGER PRIMARY KEY", "INTEGER PRIMARY KEY AUTOINCREMENT"] {
        let (pagefold, db, other) = two_writers(&format!(
            "PRAGMA page_size = 512; CREATE TABLE t(id {key}, v); INSERT INTO t VALUES (1, 0)"
        ));
        // The ids that are given back leave a gap, so that the statement starts with a mark.
        pagefold.command(&["set", "db", "ids", "loose"]);
        db.run("BEGIN IMMEDIATE; INSERT INTO t(v) VALUES (0); ROLLBACK");
        let count = if key.ends_with("KEY") { 200 } else { 10 };
        let began = thread_time();
        db.run(&format!("INSERT INTO t(v) VALUES {}", vec![ROW; count].join(", ")));
        assert!(thread_time() - began < Duration::from_secs(30));
        assert_eq!(other.number("SELECT count(*) - 1 FROM t"), count as i64);
        assert_eq!(other.number("SELECT max(id) FROM t"), db.last_insert_rowid());
    }
}

#[test]
fn a_writer_that_reads_large_values_does_not_keep_them_and_is_still_validated() {
    const PROGRAM: &str = r#"
import sqlite3, sys
loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(sys.argv[1])
db, other = (sqlite3.connect("file:db?vfs=pagefold", uri=True, isolation_level=None) for _ in range(2))
db.executescript("SELECT * FROM sqlite_schema; BEGIN IMMEDIATE; ROLLBACK")
peak = lambda: next(int(line.split()[1]) >> 10 for line in open("/proc/self/status") if "VmHWM" in line)
db.execute("BEGIN IMMEDIATE")
before = peak()
db.execute("SELECT max(hex(substr(v, -1))) FROM t WHERE id <= 50").fetchall()
for id in range(51, 101):
    db.execute("SELECT v FROM t WHERE id = ?", [id]).fetchall()
assert peak() - before < 120, peak() - before
db.execute("UPDATE u SET n = 1")
with other.blobopen("t", "v", 50) as blob:
    blob[1000000] = 1
try:
    db.execute("COMMIT")
    sys.exit("it should have lost")
except sqlite3.OperationalError as error:
    assert error.sqlite_errorcode == sqlite3.SQLITE_BUSY
"#;
    let (pagefold, _, _) = two_writers(&format!(
        "{LONG_ROW}; REPLACE INTO t {} SELECT i, zeroblob(2000000) FROM n",
        crate::up_to(100)
    ));
    let mut python = pagefold.client("/usr/bin/python3");
    python.env("PAGEFOLD_CACHE", "8MB").args(["-c", PROGRAM]).arg(pagefold_tests::extension());
    pagefold_tests::output(&mut python);
}

#[test]
fn a_write_that_changes_nothing_beside_an_older_cursor_is_validated() {
    const SAME: &str = "UPDATE t SET n = 0 WHERE id = 1";
    let there_and_back = format!("BEGIN IMMEDIATE; UPDATE t SET n = 1 WHERE id = 1; {SAME}; COMMIT");
    for work in [SAME, &format!("BEGIN IMMEDIATE; {SAME}; COMMIT"), &there_and_back] {
        for (table, is_stale) in [("t", true), ("u", false)] {
            let (_pagefold, db, other) = two_writers(COUNTERS);
            let (commits, mut query) = (db.stat("commits"), db.prepare("SELECT * FROM t").unwrap());
            let mut rows = query.query([]).unwrap();
            rows.next().unwrap();
            other.run(&format!("UPDATE {table} SET n = 7 WHERE id = 1"));
            assert_eq!(
                db.execute_batch(work).map_err(|error| is_busy(&error)),
                if is_stale { Err(true) } else { Ok(()) }
            );
            assert_eq!(db.stat("commits"), commits, "it has made a version");
        }
    }
}

#[test]
fn a_write_that_changes_nothing_after_a_read_is_validated_by_its_rows() {
    for (id, is_stale) in [(1, true), (2, false)] {
        let (_pagefold, db, other) = two_writers(COUNTERS);
        let work = |n| format!("UPDATE t SET n = {n} WHERE id = 1");
        // The process learns that this read leads to a write.
        (0..4)
            .rev()
            .for_each(|n| db.run(&format!("BEGIN; SELECT n FROM u WHERE id = 1; {}; COMMIT", work(n))));
        db.run(&format!("BEGIN; SELECT n FROM u WHERE id = 1; {}", work(0)));
        other.run(&format!("UPDATE t SET n = 7 WHERE id = {id}"));
        assert_eq!(
            db.execute_batch("COMMIT").map_err(|error| is_busy(&error)),
            if is_stale { Err(true) } else { Ok(()) }
        );
    }
}

#[test]
fn what_a_deterministic_function_reads_through_a_blob_is_validated() {
    const PROGRAM: &str = r#"
import sqlite3, sys
loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(sys.argv[1])
db, other = (sqlite3.connect("file:db?vfs=pagefold", uri=True, isolation_level=None) for _ in range(2))
db.executescript("SELECT * FROM sqlite_schema; BEGIN IMMEDIATE; ROLLBACK")
def first_byte(id):
    with db.blobopen("t", "v", id) as blob:
        return blob[0]
db.create_function("first_byte", 1, first_byte, deterministic=True)
for update in ["UPDATE t SET n = first_byte(id) WHERE id = 1", "UPDATE t SET n = first_byte(1) WHERE id = 2"]:
    db.executescript(f"BEGIN IMMEDIATE; {update}")
    other.execute("UPDATE t SET v = CAST(char(unicode(v) + 1) AS BLOB), n = 0 WHERE id = 1")
    try:
        db.execute("COMMIT")
        sys.exit(f"{update} should have lost")
    except sqlite3.OperationalError as error:
        assert error.sqlite_errorcode == sqlite3.SQLITE_BUSY
        db.rollback()
"#;
    let (pagefold, _, _) = two_writers(
        "CREATE TABLE t(id INTEGER PRIMARY KEY, v, n); INSERT INTO t VALUES (1, x'01', 0), (2, x'01', 0)",
    );
    pagefold_tests::output(
        pagefold.client("/usr/bin/python3").args(["-c", PROGRAM]).arg(pagefold_tests::extension()),
    );
}

/// SQLite has the page in its cache, and tells the file nothing of a blob that is open for writing.
#[test]
#[allow(unsafe_code)]
fn what_a_blob_reads_inside_a_hook_or_after_a_reset_of_the_counts_is_validated() {
    for (is_in_hook, rowid) in [(true, 2), (true, 9), (false, 2), (false, 9)] {
        let (_pagefold, mut db, other) = two_writers(
            "CREATE TABLE t(id INTEGER PRIMARY KEY, v); INSERT INTO t VALUES (1, 'a'), (2, 'a'), (3, 'a')",
        );
        // SAFETY: the connection outlives each use of its address.
        let raw = unsafe { db.handle() }.expose_provenance();
        let handle = move || std::ptr::with_exposed_provenance_mut(raw);
        // SAFETY: the same, and SQLite closes a null blob too.
        let read = move || unsafe {
            let mut blob = std::ptr::null_mut();
            ffi::sqlite3_blob_open(
                handle(),
                c"main".as_ptr(),
                c"t".as_ptr(),
                c"v".as_ptr(),
                rowid,
                1,
                &mut blob,
            );
            ffi::sqlite3_blob_close(blob);
        };
        let hits = |resets: bool| {
            let (mut now, mut most) = (0, 0);
            // SAFETY: the same.
            unsafe {
                ffi::sqlite3_db_status(
                    handle(),
                    ffi::SQLITE_DBSTATUS_CACHE_HIT,
                    &mut now,
                    &mut most,
                    resets.into(),
                )
            };
            now
        };
        db.trust_hooks();
        db.update_hook(is_in_hook.then_some(move |_, _: &str, _: &str, _| read())).unwrap();
        db.run("BEGIN IMMEDIATE; UPDATE t SET v = 'b' WHERE id = 1");
        if !is_in_hook {
            let make_up_the_count = |_: &rusqlite::Row<'_>| {
                let before = hits(true);
                (0..1000).take_while(|round| *round == 0 || hits(false) < before).for_each(|_| read());
                Ok(())
            };
            db.query_row("SELECT v FROM t WHERE id = 3", [], make_up_the_count).unwrap();
        }
        other.run(&format!("REPLACE INTO t VALUES ({rowid}, 'c')"));
        assert!(db.execute_batch("COMMIT").is_err_and(|error| is_busy(&error)), "{is_in_hook}, {rowid}");
    }
}

#[test]
fn what_a_hook_or_a_progress_handler_finds_through_a_blob_is_validated() {
    for is_update_hook in [true, false] {
        let (_pagefold, mut db, other) = two_writers("CREATE TABLE t(id INTEGER PRIMARY KEY, v)");
        db.run("INSERT INTO t VALUES (1, 'a'), (3, 'a')");
        // SAFETY: the connection outlives its callbacks, which are called on its own thread.
        #[allow(unsafe_code)]
        let same = unsafe { rusqlite::Connection::from_handle(db.handle()) }.unwrap();
        let mut is_done = false;
        let mut look = move || {
            if !is_done && same.total_changes() == 2 && !same.is_autocommit() {
                is_done = true;
                assert!(same.blob_open("main", "t", "v", 2, false).is_err());
                // This clears the error, which is the only sign of that.
                same.prepare("SELECT 1").unwrap();
            }
        };
        db.run("BEGIN IMMEDIATE");
        match is_update_hook {
            true => db.update_hook(Some(move |_, _: &str, _: &str, _| look())).unwrap(),
            false => {
                let mut calls = 0;
                let handler = move || {
                    calls += 1;
                    (calls > 1).then(&mut look);
                    false
                };
                db.progress_handler(1, Some(handler)).unwrap();
            }
        }
        db.run("UPDATE t SET v = 'b' WHERE id = 1");
        other.run("INSERT INTO t VALUES (2, (SELECT v FROM t WHERE id = 1))");
        assert_loses(&db);
    }
}

#[test]
fn an_insert_hides_no_unlisted_change_of_its_sequence() {
    let (_pagefold, db, _) =
        two_writers("CREATE TABLE t(id INTEGER PRIMARY KEY AUTOINCREMENT); INSERT INTO t VALUES (1)");
    db.run("PRAGMA pagefold_falsify_hints = 1");
    for id in ["NULL", "10"] {
        let both =
            format!("BEGIN IMMEDIATE; UPDATE sqlite_sequence SET seq = seq + 2; INSERT INTO t VALUES ({id})");
        let as_rows = (0..200).map(|_| {
            let before = db.stat("row_statements");
            [&both, "ROLLBACK"].into_iter().for_each(|sql| _ = db.execute_batch(sql));
            db.stat("row_statements") - before
        });
        // If the insert went as rows too, nothing would validate the sequence that it overwrites.
        assert_eq!(as_rows.max(), Some(1), "with the id {id}");
    }
}
