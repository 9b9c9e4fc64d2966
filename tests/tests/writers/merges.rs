//! Validation by columns: which transactions on one row commit side by side, and which must not.

use std::io::Write;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use pagefold_tests::{Pagefold, Sql, extension, is_busy};
use rusqlite::Connection;
use rusqlite::limits::Limit;
use rusqlite::types::Value;

use crate::row_hazards::two_writers;

const COLUMNS: &str =
    "name TEXT NOT NULL DEFAULT 'a', n INTEGER DEFAULT 5, stock INTEGER DEFAULT 5 CHECK (stock >= 0)";
const ADD: &str = "UPDATE t SET n = n + 1 WHERE id = 1";
const SELL: &str = "UPDATE t SET stock = stock - 3 WHERE id = 1";
const RENAME: &str = "UPDATE t SET name = 'b' WHERE id = 1";

/// What becomes of a transaction if another commits first.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Fate {
    Commits,
    Loses,
}
use Fate::*;

/// A table `t` with two rows and these further columns, and a table for a transaction to write elsewhere.
fn table(more: &str) -> String {
    format!(
        "CREATE TABLE t(id INTEGER PRIMARY KEY, {COLUMNS} {more}; INSERT INTO t(id) VALUES (1), (2);
         CREATE TABLE u(id INTEGER PRIMARY KEY, x)"
    )
}

fn plain() -> String {
    table(", at DATETIME DEFAULT '2030-01-01 00:00:00')")
}

fn by_columns(setup: &str) -> (Pagefold, Connection, Connection) {
    let (pagefold, one, other) = two_writers(setup);
    pagefold.command(&["set", "db", "validation", "columns"]);
    for db in [&one, &other] {
        db.run("BEGIN IMMEDIATE; ROLLBACK");
    }
    (pagefold, one, other)
}

/// All that an application is told by each of some statements.
fn answers(db: &Connection, statements: &str) -> Vec<String> {
    let answer = |sql: &str| {
        let changes_before = db.total_changes();
        let mut statement = db.prepare(sql).unwrap();
        let columns = statement.column_count();
        let row = |row: &rusqlite::Row<'_>| (0..columns).map(|at| row.get(at)).collect();
        let rows: rusqlite::Result<Vec<Vec<Value>>> = statement.raw_query().mapped(row).collect();
        format!("{rows:?} {}", db.total_changes() - changes_before)
    };
    statements.split(';').map(answer).collect()
}

/// Runs `mine` in a transaction, and commits `theirs` before it. If it commits too, all must be as in that order.
#[track_caller]
fn assert_fate(fate: Fate, setup: &str, mine: &str, theirs: &str) {
    const CONTENTS: &str = "SELECT * FROM t; SELECT * FROM u; PRAGMA integrity_check";
    let (_pagefold, db, other) = by_columns(setup);
    db.run("BEGIN IMMEDIATE");
    let told = answers(&db, mine);
    db.run("INSERT INTO u VALUES (100, 0)");
    other.run(theirs);
    let outcome = db.execute_batch("COMMIT");
    assert!(outcome.as_ref().err().is_none_or(is_busy), "{outcome:?}");
    assert_eq!(db.stat("page_statements"), 0, "{mine}: {}", db.text("PRAGMA pagefold_fallback"));
    assert_eq!(if outcome.is_ok() { Commits } else { Loses }, fate, "{mine} after {theirs}");
    if outcome.is_ok() {
        let serial = Connection::open_in_memory().unwrap();
        serial.run(&format!("{setup}; {theirs}; BEGIN"));
        assert_eq!(told, answers(&serial, mine));
        serial.run("INSERT INTO u VALUES (100, 0); COMMIT");
        assert_eq!(answers(&db, CONTENTS), answers(&serial, CONTENTS), "{mine} after {theirs}");
    }
}

#[test]
fn what_applications_and_their_libraries_send_is_merged() {
    let theirs = "UPDATE t SET n = n + 10, stock = stock - 1, at = '2030-01-01 00:00:05' WHERE id = 1";
    for mine in [
        ADD,
        RENAME,
        // Django's `F`, and Rails' `update_counters` with and without `touch`.
        r#"UPDATE "t" SET "n" = ("t"."n" + 1) WHERE "t"."id" = 1"#,
        r#"UPDATE "t" SET "n" = COALESCE("n", 0) - 1 WHERE "t"."id" = 1"#,
        r#"UPDATE "t" SET "n" = COALESCE("t"."n", 0) + 1, "at" = '2030-01-02 03:04:05.678' WHERE "t"."id" = 1"#,
        "UPDATE t SET n = 1 + n, at = datetime('2031-01-01', '+1 day') WHERE id = 1",
        "UPDATE t SET stock = stock - 2 WHERE id = 1 AND stock >= 2 AND name = 'a'",
        "INSERT INTO t(id, n) VALUES (1, 7) ON CONFLICT DO UPDATE SET n = n + excluded.n",
        "UPDATE t SET n = n + 1 WHERE id < 5 RETURNING id, name",
        "UPDATE t SET n = n + 1 WHERE id = 1; SELECT name FROM t WHERE id = 1; UPDATE t SET n = n + 2 WHERE id = 1",
        "UPDATE t SET stock = stock - 9 WHERE id = 1",
    ] {
        assert_fate(Commits, &plain(), mine, theirs);
    }
}

#[test]
fn every_kind_of_table_is_merged() {
    for more in [
        ") WITHOUT ROWID",
        ") STRICT",
        ") STRICT, WITHOUT ROWID",
        ", price REAL DEFAULT 2.5, twice AS (2 * stock) STORED, zip TEXT DEFAULT '12345' UNIQUE ON CONFLICT IGNORE)",
        "); CREATE INDEX i ON t(name)",
    ] {
        assert_fate(Commits, &table(more), ADD, ADD);
    }
}

#[test]
fn a_counter_that_a_trigger_keeps_is_merged() {
    let setup =
        plain() + "; CREATE TRIGGER c AFTER INSERT ON u BEGIN UPDATE t SET n = n + 1 WHERE id = 1; END";
    assert_fate(Commits, &setup, "INSERT INTO u VALUES (1, 1)", "INSERT INTO u VALUES (2, 2)");
}

#[test]
fn a_value_that_has_made_any_difference_is_validated() {
    for mine in [
        "SELECT n FROM t WHERE id = 1",
        "UPDATE t SET n = n + 1 WHERE id = 1 RETURNING n",
        "UPDATE t SET n = n + 1 WHERE id = 1; SELECT n FROM t WHERE id = 1",
        "UPDATE t SET n = n * 2 WHERE id = 1",
        "UPDATE t SET n = 9 - n WHERE id = 1",
        "UPDATE t SET n = n + 0.5 WHERE id = 1",
        "UPDATE t SET stock = n + 1 WHERE id = 1",
        "UPDATE t SET stock = stock + n WHERE id = 1",
        "UPDATE t SET name = printf('%d', n) WHERE id = 1",
        "UPDATE t SET n = (SELECT n FROM t WHERE id = 1) + 1 WHERE id = 2",
        "UPDATE t SET name = 'b' WHERE id = 1 AND n = 5",
        "SELECT name FROM t WHERE id = 1; SELECT n FROM t WHERE id = 1",
        "UPDATE t SET name = 'b' WHERE id = 1 AND n > 0; UPDATE t SET name = 'c' WHERE id = 1 AND n < 6",
        "UPDATE t SET name = 'b' WHERE id = 1 AND n>-7 AND n>-6 AND n>-5 AND n>-4 AND n>-3 AND n>-2 AND n>-1 AND n>0 AND n<6",
        // Both paths give 6 here, and nothing says which SQLite has taken.
        "UPDATE t SET n = iif(random() = 0, n + 1, 6) WHERE id = 1",
        "UPDATE t SET n = iif(random() <> 0, 6, n + 1) WHERE id = 1",
        "DELETE FROM t WHERE id = 1",
    ] {
        assert_fate(Loses, &plain(), mine, ADD);
    }
}

#[test]
fn a_value_that_the_schema_makes_use_of_is_validated() {
    for more in [
        "); CREATE INDEX i ON t(n)",
        ", twice AS (2 * n) STORED)",
        "); CREATE TRIGGER c AFTER UPDATE ON t BEGIN UPDATE t SET n = new.n WHERE id = 2; END",
        "); CREATE TRIGGER c AFTER UPDATE OF n ON t BEGIN UPDATE t SET stock = n WHERE id = new.id; END",
        "); CREATE TRIGGER c AFTER UPDATE ON t WHEN new.n = 6 BEGIN SELECT RAISE(FAIL, 'six'); END",
    ] {
        assert_fate(Loses, &table(more), ADD, "UPDATE t SET n = n + 2 WHERE id = 1");
    }
    let digits = table(", zip TEXT DEFAULT '123', x INT); CREATE INDEX i ON t(x)");
    assert_fate(Commits, &digits, "UPDATE t SET x = zip WHERE id = 1", ADD);
    let telling = table("); CREATE TRIGGER c AFTER UPDATE OF n ON t BEGIN SELECT RAISE(FAIL, old.name); END");
    assert_fate(Loses, &telling, ADD, RENAME);
    let partial = table("); CREATE INDEX i ON t(name) WHERE n > 7");
    assert_fate(Loses, &partial, ADD, "UPDATE t SET n = n + 2 WHERE id = 1");
    assert_fate(Commits, &partial, ADD, "UPDATE t SET n = n - 1 WHERE id = 1");
}

#[test]
fn stock_is_never_oversold() {
    let unchecked = plain().replace("CHECK (stock >= 0)", "");
    assert_fate(Loses, &plain(), SELL, SELL);
    assert_fate(Loses, &unchecked, &format!("{SELL} AND stock >= 3"), SELL);
    // The second guard is of what the first sale has left, though either alone would hold of the newest row.
    let one = "UPDATE t SET stock = stock - 1 WHERE id = 1 AND stock > 0";
    assert_fate(Loses, &unchecked, &[one; 3].join(";"), SELL);
    // A sale that was refused must still be refused.
    let too_many = "UPDATE t SET stock = stock - 9 WHERE id = 1";
    assert_fate(Loses, &plain(), too_many, "UPDATE t SET stock = 20 WHERE id = 1");
}

#[test]
fn a_guard_counts_though_its_change_has_been_rolled_back() {
    assert_fate(Loses, &plain(), &format!("SAVEPOINT s; {SELL}; ROLLBACK TO s"), SELL);
    assert_fate(Commits, &plain(), &format!("{ADD}; SAVEPOINT s; {ADD}; ROLLBACK TO s"), ADD);
}

#[test]
fn sets_that_cancel_out_are_saved_only_if_no_rollback_has_undone_them() {
    let there_and_back = format!("{RENAME}; UPDATE t SET name = 'a' WHERE id = 1");
    for (work, name) in [
        (format!("SAVEPOINT s; {there_and_back}; {ADD}"), "theirs"),
        (format!("{there_and_back}; SAVEPOINT s; {ADD}"), "a"),
    ] {
        let (_pagefold, db, other) = by_columns(&plain());
        db.run(&format!("BEGIN IMMEDIATE; INSERT INTO u VALUES (1, 1); {work}; ROLLBACK TO s"));
        other.run("UPDATE t SET name = 'theirs' WHERE id = 1");
        let expected = match db.execute_batch("COMMIT") {
            Ok(()) => name,
            Err(error) if is_busy(&error) => "theirs",
            Err(error) => panic!("{error}"),
        };
        assert_eq!(other.text("SELECT name FROM t WHERE id = 1"), expected, "{work}");
    }
}

#[test]
fn a_column_that_is_set_to_what_it_holds_is_still_set() {
    let same = "UPDATE t SET name = 'a' WHERE id = 1";
    assert_fate(Loses, &plain(), same, RENAME);
    assert_fate(Commits, &plain(), same, ADD);
    assert_fate(Commits, &plain(), "UPDATE t SET name = 'a', n = n + 1 WHERE id = 1", RENAME);
}

#[test]
fn only_integers_that_cannot_overflow_are_added_to() {
    let set = |value: &str| format!("UPDATE t SET n = {value} WHERE id = 1");
    for value in ["9223372036854775807", "0.1", "'x'", "NULL"] {
        assert_fate(Loses, &plain(), ADD, &set(value));
    }
    assert_fate(Loses, &plain(), &set("n + 9223372036854775800 - 9223372036854775800"), &set("100"));
    assert_fate(Loses, &plain().replace("n INTEGER", "n REAL"), ADD, ADD);
    assert_fate(Loses, &plain().replace("n INTEGER", "n TEXT"), ADD, ADD);
    let from_null = format!("{}; {}", plain(), set("NULL"));
    assert_fate(Loses, &from_null, &set("coalesce(n, 0) + 1"), &set("coalesce(n, 0) + 1"));
}

#[test]
fn a_merge_that_would_not_give_sqlites_own_record_is_sent_as_a_whole_row() {
    // The real is equal to the integer, so the dry run takes its column to be kept.
    let (setup, mine) = (table(", x DEFAULT 2.0)"), "UPDATE t SET x = 2, n = n + 1 WHERE id = 1 AND x = 2");
    assert_fate(Commits, &setup, mine, "UPDATE t SET n = 0 WHERE id = 2");
    assert_fate(Loses, &setup, mine, RENAME);
}

#[test]
fn a_row_that_is_gone_or_long_or_older_than_a_column_is_not_merged_into() {
    let lengthen = "UPDATE t SET name = hex(zeroblob(5000)) WHERE id = 1";
    assert_fate(Loses, &plain(), ADD, "DELETE FROM t WHERE id = 1");
    assert_fate(Loses, &plain(), ADD, lengthen);
    assert_fate(Loses, &format!("{}; {lengthen}", plain()), ADD, ADD);
    assert_fate(Commits, &plain(), lengthen, ADD);
    // A 0 or a 1 is in the record's header, so this changes a column after the long one, and no overflow page.
    let long = format!("{}; {lengthen}; UPDATE t SET n = 0", plain());
    assert_fate(Loses, &long, "SELECT n FROM t WHERE id = 1", ADD);
    let short = plain() + "; ALTER TABLE t ADD COLUMN late DEFAULT 1";
    assert_fate(Loses, &short, ADD, "UPDATE t SET late = 2 WHERE id = 1");
}

#[test]
fn no_merge_makes_a_row_that_is_longer_than_its_connection_allows() {
    let (_pagefold, db, other) = by_columns(&table(", x DEFAULT x'', y DEFAULT x'')"));
    db.set_limit(Limit::SQLITE_LIMIT_LENGTH, 4500).unwrap();
    db.run("BEGIN IMMEDIATE; UPDATE t SET x = zeroblob(3000) WHERE id = 1");
    other.run("UPDATE t SET y = zeroblob(3000) WHERE id = 1");
    assert!(db.execute_batch("COMMIT").is_err_and(|error| is_busy(&error)));
}

#[test]
fn a_transaction_whose_snapshot_moves_sees_its_addition_to_the_newer_row() {
    let (_pagefold, db, other) = by_columns(&plain());
    db.run(&format!("BEGIN IMMEDIATE; {ADD}"));
    other.run("BEGIN; UPDATE t SET n = n + 10 WHERE id = 1; INSERT INTO u VALUES (1, 1); COMMIT");
    // Asking for a rowid allocation is a chance to move.
    db.run("INSERT INTO u(x) VALUES (2)");
    assert_eq!([db.stat("snapshot_moves") as i64, db.number("SELECT n FROM t WHERE id = 1")], [1, 16]);
    db.run("COMMIT");
    assert_eq!(other.number("SELECT n FROM t WHERE id = 1"), 16);
}

#[test]
fn a_cursor_that_outlasts_a_merge_never_shows_the_sum_that_was_not_saved() {
    let (_pagefold, db, other) = by_columns(&plain());
    db.run(&format!("BEGIN IMMEDIATE; {ADD}"));
    other.run("UPDATE t SET n = n + 10 WHERE id = 1");
    let mut names = db.prepare("SELECT name FROM t").unwrap();
    let mut cursor = names.raw_query();
    cursor.next().unwrap();
    let is_saved = db.execute_batch("COMMIT").is_ok();
    let seen = db.query_row("SELECT n FROM t WHERE id = 1", [], |row| row.get::<_, i64>(0));
    assert!(is_saved && seen == Ok(16) || seen.as_ref().is_err_and(is_busy), "{seen:?}");
}

#[test]
fn history_shows_the_values_that_a_merge_has_really_made() {
    let (pagefold, db, other) = by_columns(&plain());
    db.run(&format!("BEGIN IMMEDIATE; {ADD}"));
    other.run("UPDATE t SET n = 7000, name = 'theirs' WHERE id = 1");
    db.run("COMMIT");
    let diff = pagefold.command(&["diff", "db", "--from", &other.version().to_string()]);
    assert!(diff.contains("7000") && diff.contains("7001"), "{diff}");
    let blame: serde_json::Value = pagefold.command(&["blame", "db", "t", "1", "--json"]).parse().unwrap();
    assert_eq!([&blame[0]["version"], &blame[0]["row"]["n"]], [db.version(), 7001], "{blame}");
}

#[test]
fn nothing_is_merged_under_validation_by_rows() {
    let (pagefold, db, other) = by_columns(&plain());
    pagefold.command(&["set", "db", "validation", "rows"]);
    db.run(&format!("BEGIN IMMEDIATE; {ADD}"));
    other.run(ADD);
    assert!(db.execute_batch("COMMIT").is_err_and(|error| is_busy(&error)));
}

/// The bundled SQLite has no pre-update hook, and Debian's shell has.
#[test]
fn a_session_is_never_shown_old_values_that_were_not_the_newest() {
    let (pagefold, ..) = by_columns(&plain());
    let commits = |preparation: &[&str]| {
        let (load, open) =
            (format!(".load {}", extension().display()), format!(".open {}", pagefold.uri("db")));
        let mut shell = pagefold.client("sqlite3");
        shell.args(["-bail", ":memory:", &load, &open, "BEGIN IMMEDIATE; ROLLBACK"]).args(preparation);
        shell.args(["BEGIN IMMEDIATE", ADD, ".connection 1", &open, ADD, ".connection 0", "COMMIT"]);
        let done = shell.output().unwrap();
        assert!(
            done.status.success() || String::from_utf8_lossy(&done.stderr).contains("locked"),
            "{done:?}"
        );
        done.status.success()
    };
    assert!(commits(&[]));
    // A session's first change makes it run statements of its own, which would send the transaction to pages.
    assert!(!commits(&[".session open main s", ".session s attach t", "UPDATE t SET n = 0 WHERE id = 2"]));
}

/// Debian's SQLite 3.40 keeps the rows that a statement has changed before such an error, and the replay can't meet that.
#[test]
fn a_type_error_halfway_leaves_the_merges_that_it_leaves_in_a_local_file() {
    const HALFWAY: &str = "UPDATE OR FAIL t SET n = n + 1, x = iif(id = 1, 1, 0.5) WHERE id < 3";
    const CONTENTS: &str = "SELECT * FROM t";
    let setup = table(", x INT DEFAULT 0) STRICT");
    let (pagefold, ..) = by_columns(&setup);
    let shown = |steps: &[&str]| {
        let mut script = tempfile::NamedTempFile::new().unwrap();
        for step in steps {
            writeln!(script, "{step}{}", if step.starts_with('.') { "" } else { ";" }).unwrap();
        }
        let done = pagefold.client("sqlite3").stdin(script.reopen().unwrap()).output().unwrap();
        let errors = String::from_utf8_lossy(&done.stderr);
        assert!(errors.contains("cannot store") && errors.lines().count() == 1, "{errors}");
        String::from_utf8(done.stdout).unwrap()
    };
    let (load, open) = (format!(".load {}", extension().display()), format!(".open {}", pagefold.uri("db")));
    let mine = [&load, &open, "BEGIN IMMEDIATE; ROLLBACK; BEGIN IMMEDIATE", HALFWAY];
    let rest = [".connection 1", &open, ADD, ".connection 0", "COMMIT", CONTENTS];
    assert_eq!(
        shown(&[&mine[..], &rest].concat()),
        shown(&[&setup, ADD, "BEGIN", HALFWAY, "COMMIT", CONTENTS])
    );
}

#[test]
fn merges_do_not_starve_a_slow_reader_of_the_row_that_tries_again_on_new_connections() {
    for validation in ["columns", "rows", "pages"] {
        let pagefold = Pagefold::serve();
        pagefold.open("db").run(&plain());
        pagefold.command(&["set", "db", "validation", validation]);
        let is_done = AtomicBool::new(false);
        let attempt = || {
            let db = pagefold.open("db");
            db.execute_batch("BEGIN IMMEDIATE; SELECT n FROM t WHERE id = 1")?;
            thread::sleep(Duration::from_millis(150));
            db.execute_batch("UPDATE t SET n = -1 WHERE id = 1; COMMIT")
        };
        let merger = pagefold_tests::connect(&(pagefold.uri("db") + "/")).unwrap();
        let has_committed = thread::scope(|scope| {
            let is_done = &is_done;
            scope.spawn(move || {
                while !is_done.load(Relaxed) {
                    let _ = merger.execute_batch(ADD);
                    thread::sleep(Duration::from_millis(5));
                }
            });
            let has_committed = (0..100).any(|_| attempt().is_ok());
            is_done.store(true, Relaxed);
            has_committed
        });
        assert!(has_committed, "it starves under {validation}");
    }
}
