//! What the application was told had succeeded is saved, or a later call fails in a way that drivers report.

use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::thread;
use std::time::Duration;

use pagefold_tests::{Pagefold, Sql, code, connect};
use rusqlite::backup::{Backup, StepResult};
use rusqlite::ffi::{SQLITE_BUSY, SQLITE_INTERRUPT, SQLITE_IOERR_LOCK};
use rusqlite::{Connection, MAIN_DB};
use rustix::process::{Pid, Signal, kill_process};

use crate::{add, count, counter, why};

/// Longer than an owner lets a silent writer keep others waiting.
const A_LONG_THOUGHT: Duration = Duration::from_millis(1500);

fn lose_a_commit(db: &Connection, other: &Connection) {
    db.run("BEGIN; UPDATE counter SET n = 1 * n + 1");
    add(other, 10);
    assert_eq!(code(db.execute_batch("COMMIT")), SQLITE_BUSY);
}

#[test]
fn a_connection_that_is_never_rolled_back_fails_once_and_then_works() {
    let (_pagefold, db, other) = counter();
    for next in
        ["UPDATE counter SET n = -1", "SELECT n FROM counter", "SAVEPOINT a", "PRAGMA user_version = 7"]
    {
        let before = count(&other);
        lose_a_commit(&db, &other);
        assert_eq!(code(db.execute_batch(next)), SQLITE_INTERRUPT, "{next}");
        assert!(db.is_autocommit() && why(&db).contains("rolled back"), "{next}: {}", why(&db));
        db.run("UPDATE counter SET n = n + 100");
        assert_eq!((count(&other), other.number("PRAGMA user_version")), (before + 110, 0), "{next}");
    }
}

#[test]
fn a_query_of_a_virtual_table_after_a_lost_commit_is_interrupted_once_and_is_never_busy() {
    let (_pagefold, db, other) = counter();
    db.run(
        "CREATE VIRTUAL TABLE zones USING rtree(id, low, high); CREATE VIRTUAL TABLE docs USING fts5(body)",
    );
    for next in ["SELECT * FROM zones WHERE low < 1", "SELECT * FROM docs('word')", "SELECT 1"] {
        let query = || db.prepare_cached(next)?.exists([]);
        query().unwrap();
        lose_a_commit(&db, &other);
        assert_eq!(code(query()), SQLITE_INTERRUPT, "{next}");
        assert!(db.is_autocommit());
        assert_eq!(count(&db), count(&other), "{next}");
    }
}

#[test]
fn nothing_succeeds_in_a_lost_transaction_even_if_the_application_has_taken_the_trace_callback() {
    let (_pagefold, db, other) = counter();
    db.run("CREATE TEMP TABLE notes(text)");
    lose_a_commit(&db, &other);
    for sql in [
        "UPDATE counter SET n = -1",
        "SELECT n FROM counter",
        "PRAGMA user_version = 7",
        "CREATE TABLE more(n)",
        "INSERT INTO notes VALUES ('lost')",
        "COMMIT",
    ] {
        let outcome = db.prepare(sql).and_then(|mut statement| {
            db.clear_trace_callback();
            statement.exists([])
        });
        assert!(outcome.is_err() && !db.is_autocommit(), "{sql}");
    }
    db.run("ROLLBACK; UPDATE counter SET n = n + 100");
    assert_eq!(count(&other), 110);
}

/// Has another writer try to commit while `think` runs, and finish after it.
fn beside_a_rival(other: Connection, think: impl FnOnce()) -> Connection {
    let rival = thread::spawn(move || {
        add(&other, 10);
        other
    });
    thread::sleep(A_LONG_THOUGHT);
    think();
    rival.join().unwrap()
}

#[test]
fn a_row_that_returning_has_given_is_saved_however_late_its_statement_is_reset() {
    let (_pagefold, db, other) = counter();
    let mut update = db.prepare("UPDATE counter SET n = n + 1 RETURNING n").unwrap();
    let mut rows = update.query([]).unwrap();
    assert_eq!(rows.next().unwrap().unwrap().get::<_, i64>(0).unwrap(), 1);
    let other = beside_a_rival(other, || drop(rows));
    assert_eq!(count(&other), 11);
}

#[test]
fn a_blob_that_is_written_outside_a_transaction_is_saved_however_late_it_is_closed() {
    let (_pagefold, db, other) = counter();
    db.run("ALTER TABLE counter ADD body; UPDATE counter SET body = zeroblob(3)");
    let mut blob = db.blob_open(MAIN_DB, "counter", "body", 1, false).unwrap();
    blob.write_at(b"new", 0).unwrap();
    let other = beside_a_rival(other, || drop(blob));
    assert_eq!(other.text("SELECT n || CAST(body AS TEXT) FROM counter"), "10new");
}

#[test]
fn returning_beside_a_stale_cursor_is_busy_before_it_gives_a_row() {
    let (_pagefold, db, other) = counter();
    let mut select = db.prepare("SELECT n FROM counter").unwrap();
    let mut rows = select.query([]).unwrap();
    rows.next().unwrap();
    add(&other, 10);
    let first_row = db.query_row("UPDATE counter SET n = n + 1 RETURNING n", [], |_| Ok(()));
    assert_eq!(code(first_row), SQLITE_BUSY);
}

#[test]
fn a_commit_that_an_outage_fails_at_its_reset_fails_the_next_use() {
    const SCRIPT: &str = "
import sqlite3, sys
loader = sqlite3.connect(':memory:'); loader.enable_load_extension(True); loader.load_extension(sys.argv[1])
db = sqlite3.connect(sys.argv[2], uri=True, isolation_level=None)
rows = db.execute('UPDATE counter SET n = n + 1 RETURNING n')
print('given', flush=True); sys.stdin.read()
rows.close()
try: db.execute('SELECT n FROM counter'); print('nothing failed')
except sqlite3.Error as error: print(error.sqlite_errorcode)
print(db.execute('PRAGMA pagefold_error').fetchone()[0])
print(db.execute('SELECT n FROM counter').fetchone()[0])";
    let (mut pagefold, ..) = counter();
    let mut python = pagefold.client("/usr/bin/python3");
    python.args(["-c", SCRIPT]).arg(pagefold_tests::extension()).arg(pagefold.uri("db"));
    let mut writer = python.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(writer.stdout.take().unwrap()).lines().map(Result::unwrap);
    assert_eq!(lines.next().unwrap(), "given");
    // It sleeps through the next owner's grace period, and so another goes first.
    kill_process(Pid::from_child(&writer), Signal::STOP).unwrap();
    pagefold.kill();
    pagefold.start();
    add(&pagefold.open("db"), 10);
    kill_process(Pid::from_child(&writer), Signal::CONT).unwrap();
    assert!(writer.wait().unwrap().success());
    let [code, why, count] = [(); 3].map(|()| lines.next().unwrap());
    assert_eq!(code, SQLITE_IOERR_LOCK.to_string());
    assert!(why.contains("reset"), "{why}");
    assert_eq!(count, "10");
}

#[test]
fn a_backup_into_a_database_with_other_writers_ends() {
    let (_pagefold, mut db, other) = counter();
    let source = Connection::open_in_memory().unwrap();
    source.run("CREATE TABLE counter(n); INSERT INTO counter VALUES (500)");
    let backup = Backup::new(&source, &mut db).unwrap();
    assert_eq!(backup.step(1).unwrap(), StepResult::More);
    let other = beside_a_rival(other, || assert_eq!(backup.step(-1).unwrap(), StepResult::Done));
    assert_eq!(count(&other), 510);
}

/// Connections to which the databases `a` and `b` are attached, with each kind of main database.
fn with_two_attached(pagefold: &Pagefold) -> impl Iterator<Item = Connection> {
    for name in ["a", "b"] {
        pagefold.open(name).run("CREATE TABLE t(x)");
    }
    let local = pagefold.path("main.db").display().to_string();
    [local, ":memory:".into(), pagefold.uri("main")].into_iter().map(|main| {
        let db = connect(&main).unwrap();
        db.run(&format!("ATTACH '{}' AS a; ATTACH '{}' AS b", pagefold.uri("a"), pagefold.uri("b")));
        db
    })
}

#[test]
fn journals_that_are_switched_off_unseen_do_not_let_one_of_two_databases_commit() {
    let pagefold = Pagefold::serve();
    for db in with_two_attached(&pagefold) {
        db.run("BEGIN; INSERT INTO a.t VALUES (1)");
        db.text("PRAGMA journal_mode = OFF");
        db.run("INSERT INTO b.t VALUES (1)");
        db.execute_batch("COMMIT").unwrap_err();
        assert_eq!(["a", "b"].map(|name| pagefold.open(name).number("SELECT count(*) FROM t")), [0, 0]);
    }
}

#[test]
fn an_integrity_check_never_calls_a_sound_attached_database_damaged() {
    let pagefold = Pagefold::serve();
    for db in with_two_attached(&pagefold) {
        let other_writers = [pagefold.open("a"), pagefold.open("a")];
        other_writers.iter().for_each(|writer| writer.run("BEGIN IMMEDIATE"));
        other_writers.iter().for_each(|writer| writer.run("ROLLBACK"));
        db.run("BEGIN IMMEDIATE");
        match db.query_row("PRAGMA integrity_check", [], |row| row.get::<_, String>(0)) {
            Ok(verdict) => assert_eq!(verdict, "ok"),
            refused => assert_eq!(code(refused), SQLITE_BUSY),
        }
        db.run("ROLLBACK; BEGIN IMMEDIATE");
        db.check();
    }
}
