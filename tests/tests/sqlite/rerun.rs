//! An autocommit statement that meets a conflict is run again unseen, where that is safe.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::time::Duration;

use pagefold_tests::{Pagefold, Sql, code};
use rusqlite::Connection;
use rusqlite::ffi::SQLITE_BUSY;
use rusqlite::functions::FunctionFlags;

use crate::{add, count};

/// The counter, by way of a call of the collation `spoil`. A function would have to be declared deterministic.
const SPOILED: &str = "n * (n || '' < 'x' COLLATE spoil)";

/// Defines that collation. Its first `times` calls make another connection add 10 to the
/// counter, so a statement that has read the counter must conflict. Returns the number of calls.
fn spoil(db: &Connection, other: Connection, times: u32) -> Arc<AtomicU32> {
    let calls = Arc::new(AtomicU32::new(0));
    let counted = Arc::clone(&calls);
    db.busy_timeout(Duration::from_secs(600)).unwrap();
    db.create_collation("spoil", move |one, another| {
        if counted.fetch_add(1, Ordering::Relaxed) < times {
            add(&other, 10);
        }
        one.cmp(another)
    })
    .unwrap();
    calls
}

fn spoiled(times: u32) -> (Pagefold, Connection, Arc<AtomicU32>) {
    // The statement is stalled while `spoil` runs, and the other connection should not wait for it.
    let pagefold = Pagefold::serve_with(&["--turn-lease", "0"]);
    let (db, other) = (pagefold.open("db"), pagefold.open("db"));
    db.run("CREATE TABLE counter AS SELECT 0 AS n");
    let calls = spoil(&db, other, times);
    (pagefold, db, calls)
}

#[test]
fn it_takes_effect_once_with_its_parameters() {
    let (_pagefold, db, calls) = spoiled(3);
    assert_eq!(db.execute(&format!("UPDATE counter SET n = {SPOILED} + ?"), [1]).unwrap(), 1);
    assert_eq!((count(&db), calls.load(Ordering::Relaxed)), (31, 4));
}

#[test]
fn it_may_use_sqlites_own_like_in_either_case_but_not_the_applications() {
    let update = format!("UPDATE counter SET n = {SPOILED} + (n LIKE '%')");
    let (_pagefold, db, calls) = spoiled(1);
    db.run("PRAGMA case_sensitive_like = 1");
    db.run(&update);
    assert_eq!(count(&db), 11);

    calls.store(0, Ordering::Relaxed);
    db.create_scalar_function("like", 2, FunctionFlags::SQLITE_UTF8, |_| Ok(true)).unwrap();
    assert_eq!(code(db.execute_batch(&update)), SQLITE_BUSY);
}

#[test]
fn it_gives_a_busy_error_in_the_end() {
    let (_pagefold, db, calls) = spoiled(u32::MAX);
    assert_eq!(code(db.execute_batch(&format!("UPDATE counter SET n = {SPOILED} + 1"))), SQLITE_BUSY);
    assert_eq!((count(&db), calls.load(Ordering::Relaxed)), (170, 17));
}

#[test]
fn it_stops_when_the_busy_handler_does() {
    let (_pagefold, mut db, calls) = spoiled(u32::MAX);
    db.busy_handler(Some(|calls| calls == 0)).unwrap();
    db.create_collation("slowly", |one, another| {
        std::thread::sleep(Duration::from_secs(1));
        one.cmp(another)
    })
    .unwrap();
    assert_eq!(
        code(db.execute_batch(&format!("UPDATE counter SET n = {SPOILED} + (n || '' < 'x' COLLATE slowly)"))),
        SQLITE_BUSY
    );
    assert_eq!((count(&db), calls.load(Ordering::Relaxed)), (10, 1));
}

#[test]
fn triggers_and_full_text_indexes_take_effect_once() {
    let (_pagefold, db, _) = spoiled(2);
    db.run(&format!(
        "CREATE TABLE notes(id INTEGER PRIMARY KEY AUTOINCREMENT, n);
         CREATE VIRTUAL TABLE words USING fts5(body);
         CREATE TRIGGER indexed AFTER INSERT ON notes BEGIN INSERT INTO words VALUES ('seen' || new.n); END;
         INSERT INTO notes(n) SELECT {SPOILED} FROM counter"
    ));
    assert_eq!(db.text("SELECT group_concat(id || ':' || n) FROM notes"), "1:20");
    assert_eq!(db.text("SELECT group_concat(body) FROM words WHERE words MATCH 'seen*'"), "seen20");
    db.run("INSERT INTO words(words) VALUES ('integrity-check')");
    db.check();
}

#[test]
fn a_write_to_a_full_text_index_is_run_again_though_it_has_just_met_a_new_schema() {
    let (pagefold, db, calls) = spoiled(1);
    db.run("CREATE VIRTUAL TABLE words USING fts5(body)");
    let mut insert =
        db.prepare(&format!("INSERT INTO words SELECT 'seen' || ({SPOILED}) FROM counter")).unwrap();
    pagefold.open("db").run("CREATE TABLE more(x)");
    insert.execute([]).unwrap();
    assert_eq!(calls.load(Ordering::Relaxed), 2);
    assert_eq!(db.text("SELECT group_concat(body) FROM words WHERE words MATCH 'seen*'"), "seen10");
    db.run("INSERT INTO words(words) VALUES ('integrity-check')");
}

#[test]
fn it_sees_the_same_last_insert_rowid_each_time() {
    let (_pagefold, db, _) = spoiled(2);
    db.run(&format!(
        "CREATE TABLE parent(id INTEGER PRIMARY KEY); CREATE TABLE child(parent, n);
         INSERT INTO parent VALUES (77);
         INSERT INTO child SELECT last_insert_rowid(), {SPOILED} FROM counter"
    ));
    assert_eq!(db.text("SELECT group_concat(parent || ':' || n) FROM child"), "77:20");
    assert_eq!(db.last_insert_rowid(), 1);
}

#[test]
fn it_counts_its_changes_once_and_sees_the_same_count_each_time() {
    let (_pagefold, db, _) = spoiled(2);
    db.run(
        "CREATE TABLE log(direct, by_trigger);
         CREATE TRIGGER note AFTER INSERT ON log BEGIN UPDATE log SET by_trigger = changes(); END;
         CREATE TABLE three(n); INSERT INTO three VALUES (1), (2), (3)",
    );
    let before = db.total_changes();
    db.run(&format!("INSERT INTO log(direct) SELECT changes() + 0 * {SPOILED} FROM counter"));
    assert_eq!((db.changes(), db.total_changes() - before), (1, 2));
    assert_eq!(db.text("SELECT direct || ':' || by_trigger FROM log"), "3:3");
}

#[test]
fn what_cannot_be_repeated_is_busy_at_once() {
    let (_pagefold, db, calls) = spoiled(u32::MAX);
    db.run(
        "ATTACH ':memory:' AS local; PRAGMA local.journal_mode = OFF; CREATE TABLE local.log(n);
         CREATE TEMP VIEW both AS SELECT 0 AS n;
         CREATE TEMP TRIGGER split INSTEAD OF INSERT ON both
         BEGIN INSERT INTO log VALUES (new.n); UPDATE counter SET n = n + 1; END",
    );
    assert_eq!(
        code(db.execute_batch(&format!("INSERT INTO both SELECT {SPOILED} FROM counter"))),
        SQLITE_BUSY
    );
    assert_eq!((count(&db), calls.load(Ordering::Relaxed)), (10, 1));
}

#[test]
fn an_explicit_transaction_is_never_run_again() {
    let (_pagefold, db, calls) = spoiled(1);
    db.run(&format!("BEGIN IMMEDIATE; UPDATE counter SET n = {SPOILED} + 1"));
    assert_eq!(code(db.execute_batch("COMMIT")), SQLITE_BUSY);
    db.run("ROLLBACK");
    assert_eq!((count(&db), calls.load(Ordering::Relaxed)), (10, 1));
}

#[test]
fn a_statement_whose_functions_are_declared_deterministic_is_run_again() {
    let (_pagefold, db, calls) = spoiled(2);
    let flags = FunctionFlags::SQLITE_UTF8 | FunctionFlags::SQLITE_DETERMINISTIC;
    db.create_scalar_function("same", 1, flags, |call| call.get::<i64>(0)).unwrap();
    db.run(&format!("UPDATE counter SET n = same({SPOILED}) + 1"));
    assert_eq!((count(&db), calls.load(Ordering::Relaxed)), (21, 3));
}

#[test]
#[allow(unsafe_code)]
fn it_is_not_if_such_a_function_has_written_after_all() {
    for table in ["log", "'main'.log"] {
        let (_pagefold, db, calls) = spoiled(1);
        db.run("CREATE TABLE log(n)");
        let flags = FunctionFlags::SQLITE_UTF8 | FunctionFlags::SQLITE_DETERMINISTIC;
        db.create_scalar_function("logged", 1, flags, move |call| {
            // SAFETY: the connection is used only during the call.
            unsafe { call.get_connection() }?.execute_batch(&format!("INSERT INTO {table} VALUES (1)"))?;
            call.get::<i64>(0)
        })
        .unwrap();
        assert_eq!(
            code(db.execute_batch(&format!("UPDATE counter SET n = logged({SPOILED}) + 1"))),
            SQLITE_BUSY
        );
        assert_eq!((count(&db), calls.load(Ordering::Relaxed)), (10, 1), "{table}");
    }
}

#[test]
#[allow(unsafe_code)]
fn nor_if_it_has_written_a_blob_of_which_no_callback_tells() {
    let (_pagefold, db, calls) = spoiled(1);
    db.run("CREATE TABLE files AS SELECT x'00' AS data");
    let flags = FunctionFlags::SQLITE_UTF8 | FunctionFlags::SQLITE_DETERMINISTIC;
    let has_written = AtomicBool::new(false);
    db.create_scalar_function("stored", 1, flags, move |call| {
        if !has_written.swap(true, Ordering::Relaxed) {
            // SAFETY: the connection is used only during the call.
            unsafe { call.get_connection() }?
                .blob_open("main", "files", "data", 1, false)?
                .write_at(&[1], 0)?;
        }
        call.get::<i64>(0)
    })
    .unwrap();
    assert_eq!(code(db.execute_batch(&format!("UPDATE counter SET n = stored({SPOILED}) + 1"))), SQLITE_BUSY);
    assert_eq!((count(&db), calls.load(Ordering::Relaxed)), (10, 1));
}

#[test]
fn a_statement_that_can_call_any_other_function_of_the_applications_is_never_run_again() {
    let (_pagefold, db, calls) = spoiled(u32::MAX);
    db.create_scalar_function("same", 1, FunctionFlags::SQLITE_UTF8, |call| call.get::<i64>(0)).unwrap();
    db.run(
        "CREATE TABLE plain(n); CREATE TABLE checked(n CHECK(same(n) >= 0)); CREATE TABLE watched(n);
         CREATE TRIGGER watch AFTER INSERT ON watched BEGIN SELECT same(new.n); END",
    );
    for (runs, start) in (1..).zip(["plain SELECT same(1) +", "checked SELECT", "watched SELECT"]) {
        assert_eq!(
            code(db.execute_batch(&format!("INSERT INTO {start} {SPOILED} FROM counter"))),
            SQLITE_BUSY
        );
        assert_eq!(calls.load(Ordering::Relaxed), runs, "{start}");
    }
}
