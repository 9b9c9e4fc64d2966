//! Opening the past, and the pragmas that say where a connection is.

use pagefold_tests::{Pagefold, Sql, code, connect, is_busy};
use rusqlite::TransactionState;
use rusqlite::ffi::SQLITE_READONLY;
use rusqlite::trace::{TraceEvent, TraceEventCodes};

use crate::{add, count, counter, why};

#[test]
fn each_version_opens_by_its_number_and_by_its_time() {
    let (pagefold, db, _) = counter();
    let commits = [1, 2, 3].map(|n| {
        add(&db, 1);
        (n, db.version(), db.text("PRAGMA pagefold_time"))
    });
    for (n, version, time) in commits {
        assert_eq!(time.len(), "2027-01-04T09:00:00.000001Z".len());
        for parameter in [format!("version={version}"), format!("at={time}")] {
            let past = connect(&format!("{}&{parameter}", pagefold.uri("db"))).unwrap();
            assert_eq!((count(&past), past.version()), (n, version));
            assert_eq!(past.text("PRAGMA pagefold_time"), time);
            assert_eq!(code(past.execute_batch("UPDATE counter SET n = 0")), SQLITE_READONLY);
            past.check();
        }
    }
}

#[test]
fn a_read_only_connection_follows_the_newest_version() {
    let (pagefold, db, _) = counter();
    let reader = connect(&format!("{}&mode=ro", pagefold.uri("db"))).unwrap();
    add(&db, 1);
    assert_eq!(count(&reader), 1);
    assert_eq!(code(reader.execute_batch("UPDATE counter SET n = 0")), SQLITE_READONLY);
}

#[test]
fn the_past_can_be_attached_to_mend_the_present() {
    let (pagefold, db, other) = counter();
    add(&db, 42);
    let version = db.version();
    db.run("DELETE FROM counter");
    db.run(&format!("ATTACH '{}&version={version}' AS past", pagefold.uri("db")));
    db.run("INSERT INTO counter SELECT * FROM past.counter");
    assert_eq!(count(&other), 42);
}

#[test]
fn a_prepared_pragma_gives_a_fresh_answer_each_time() {
    let (_pagefold, db, _) = counter();
    let mut pragma = db.prepare("PRAGMA pagefold_version").unwrap();
    let mut version = || pragma.query_row([], |row| row.get::<_, String>(0)).unwrap().parse::<u64>().unwrap();
    let (before, commits) = (version(), db.stat("commits"));
    add(&db, 1);
    assert_eq!((version(), db.stat("commits")), (before + 1, commits + 1));
    assert_eq!(why(&db), "");
    db.execute_batch("PRAGMA pagefold_verison").unwrap_err();
}

#[test]
fn a_failed_write_to_an_r_tree_leaves_no_snapshot_for_the_next_statement() {
    let pagefold = Pagefold::serve();
    let (db, other) = (pagefold.open("db"), pagefold.open("db"));
    db.run("CREATE VIRTUAL TABLE zones USING rtree(id, west, east); INSERT INTO zones VALUES (1, 1, 2)");
    db.run("CREATE TABLE t(n); INSERT INTO t VALUES (0)");
    for (n, start) in (1..).zip(["UPDATE", "BEGIN; UPDATE OR ROLLBACK"]) {
        let error = db.execute_batch(&format!("{start} zones SET west = 9 WHERE id = 1")).unwrap_err();
        assert!(error.to_string().contains("rtree constraint failed"), "{error}");
        other.run("UPDATE t SET n = n + 1");
        assert_eq!(db.number("SELECT n FROM t"), n);
    }
}

#[test]
#[allow(unsafe_code)]
fn a_snapshot_that_is_kept_unseen_gives_no_row_and_lasts_one_statement() {
    let pagefold = Pagefold::serve();
    let (mut db, other) = (pagefold.open("db"), pagefold.open("db"));
    db.run("CREATE TABLE t(n); INSERT INTO t VALUES (0)");
    db.run("CREATE VIRTUAL TABLE temp.zones USING rtree(id, west, east); INSERT INTO zones VALUES (1, 1, 2)");
    db.run("BEGIN; SELECT n FROM t");
    db.trace_v2(TraceEventCodes::SQLITE_TRACE_STMT, Some(|_: TraceEvent<'_>| {})).unwrap();
    // SAFETY: the connection is open. Without the extension's progress handler and authorizer, the next statement goes unheard.
    unsafe {
        rusqlite::ffi::sqlite3_progress_handler(db.handle(), 0, None, std::ptr::null_mut());
        rusqlite::ffi::sqlite3_set_authorizer(db.handle(), None, std::ptr::null_mut());
    }
    db.execute_batch("UPDATE OR ROLLBACK zones SET west = 9").unwrap_err();
    assert_eq!(db.transaction_state(Some("main")), Ok(TransactionState::Read));

    other.run("UPDATE t SET n = 1");
    assert!(db.execute_batch("SELECT n FROM t").is_err_and(|it| is_busy(&it)));
    assert_eq!(db.transaction_state(Some("main")), Ok(TransactionState::None));
    assert_eq!(db.number("SELECT n FROM t"), 1);
}

#[test]
fn a_failed_write_to_an_r_tree_leaves_no_snapshot_under_the_applications_trace_callback() {
    let pagefold = Pagefold::serve();
    for (schema, question) in [("main", "PRAGMA user_version"), ("temp", "SELECT n FROM t")] {
        let (mut db, other) = (pagefold.open(schema), pagefold.open(schema));
        db.run("CREATE TABLE t(n); INSERT INTO t VALUES (0)");
        db.run(&format!("CREATE VIRTUAL TABLE {schema}.zones USING rtree(id, west, east)"));
        db.run("INSERT INTO zones VALUES (1, 1, 2)");
        db.trace_v2(TraceEventCodes::SQLITE_TRACE_STMT, Some(|_: TraceEvent<'_>| {})).unwrap();
        db.execute_batch("UPDATE zones SET west = 9 + (SELECT n FROM t)").unwrap_err();
        other.run("BEGIN; UPDATE t SET n = 1; PRAGMA user_version = 1; COMMIT");
        assert_eq!(db.number(question), 1);
    }
}
