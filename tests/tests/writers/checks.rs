//! What the client does when a hint has misled it. Each test gets past the hints, and reaches one of the checks that
//! hold them against the file: see the top of crates/client/src/rows/mod.rs.

use pagefold_tests::{Sql, is_busy};
use rusqlite::Connection;
use rusqlite::trace::{TraceEvent, TraceEventCodes};

use crate::row_hazards::{COUNTERS, assert_loses, line_for_ids, two_writers, write_and_move};

fn replace_trace_callback(db: &mut Connection) {
    db.trace_v2(TraceEventCodes::SQLITE_TRACE_STMT, Some(|_: TraceEvent<'_>| {})).unwrap();
}

#[test]
fn a_savepoint_is_followed_however_it_is_spelled_and_whoever_hears_of_it() {
    for is_heard in [true, false] {
        let (_pagefold, mut db, other) = two_writers(COUNTERS);
        let before = db.stat("row_commits");
        db.run("BEGIN IMMEDIATE; UPDATE t SET n = 1 WHERE id = 1");
        db.run("\u{feff}SAVEPOINT fee; UPDATE t SET n = 2 WHERE id = 2; INSERT INTO u VALUES (5, zeroblob(9000))");
        if !is_heard {
            replace_trace_callback(&mut db);
        }
        db.run("ROLLBACK TO fee; COMMIT");
        assert_eq!(
            other.text("SELECT group_concat(n) FROM (SELECT n FROM t UNION ALL SELECT n FROM u)"),
            "1,0,0"
        );
        assert_eq!(db.stat("row_commits"), before + 1);
    }
}

#[test]
fn a_rollback_to_a_savepoint_just_before_the_commit_saves_the_rest_on_the_snapshot_that_it_has_moved_to() {
    let (_pagefold, db, other) = two_writers(COUNTERS);
    write_and_move(&db, &other, "INSERT INTO t VALUES (-1, 4); SAVEPOINT s");
    db.run("ROLLBACK TO s; UPDATE t SET n = 5 WHERE id = 1; ROLLBACK TO s; COMMIT");
    assert_eq!(other.text("SELECT group_concat(n) FROM t"), "4,0,7");
}

#[test]
fn a_statement_that_returns_a_page_to_what_it_held_before_a_move_is_no_rollback() {
    let (_pagefold, db, other) = two_writers(COUNTERS);
    db.run("BEGIN IMMEDIATE; UPDATE t SET n = 3 WHERE id = 1; UPDATE t SET n = 4 WHERE id = 1");
    other.run("UPDATE u SET n = 7");
    db.run("INSERT INTO u(n) VALUES (0); UPDATE t SET n = 3 WHERE id = 1; COMMIT");
    assert_eq!((db.stat("snapshot_moves"), other.number("SELECT sum(n) FROM t")), (1, 3));
}

#[test]
fn no_write_starts_on_outdated_pages_that_a_rollback_has_put_in_the_cache() {
    let (_pagefold, mut db, other) = two_writers(&format!("{COUNTERS}; INSERT INTO t VALUES (3, -1)"));
    db.run("PRAGMA ignore_check_constraints = on; UPDATE t SET n = 'text' WHERE id = 3");
    write_and_move(&db, &other, "SAVEPOINT s");
    // No callback tells of a blob, so nothing empties the cache after it.
    db.blob_open("main", "t", "n", 3, true).unwrap();
    replace_trace_callback(&mut db);
    db.run("ROLLBACK TO s");
    replace_trace_callback(&mut db);
    let seen = db.query_row("UPDATE t SET n = n WHERE id = 2 RETURNING n", [], |row| row.get::<_, i64>(0));
    assert!(seen.is_err(), "{seen:?}");
    assert_loses(&db);
}

/// Has SQLite keep its dirty pages without our knowing, and gives the figure for memory just the room to hide one.
fn hide_a_dirty_page(db: &Connection) {
    db.run("ATTACH ':memory:' AS scratch; CREATE TABLE scratch.t(x); PRAGMA scratch.cache_spill = off");
    db.run("INSERT INTO scratch.t VALUES (1); ATTACH ':memory:' AS smaller; DETACH smaller");
    // The process learns that this statement begins a write.
    (0..30).for_each(|_| db.run("BEGIN; SELECT n FROM u WHERE id = 1; UPDATE main.t SET n = 0; COMMIT"));
    db.run("BEGIN; SELECT n FROM u WHERE id = 1");
    db.run("DETACH scratch; ATTACH ':memory:' AS scratch; SELECT 1");
    db.run("UPDATE main.t SET n = 1 WHERE id = 1");
}

#[test]
fn a_page_that_stays_dirty_through_a_cache_flush_erases_no_commit() {
    let (_pagefold, db, other) = two_writers(COUNTERS);
    hide_a_dirty_page(&db);
    other.run("UPDATE t SET n = 7 WHERE id = 2");
    let outcome = db.execute_batch("INSERT INTO u(n) VALUES (0); COMMIT");
    assert!(outcome.is_err_and(|error| is_busy(&error)));
    assert_eq!(other.text("SELECT group_concat(n) FROM t"), "0,7");
}

#[test]
fn a_dirty_page_that_the_figure_for_memory_hides_erases_no_commit() {
    const SCRATCH: &str = "file:hides-a-dirty-page?mode=memory&cache=shared&vfs=unix";
    let (_pagefold, mut db, other) = two_writers(COUNTERS);
    let scratch = Connection::open(SCRATCH).unwrap();
    scratch.run("PRAGMA auto_vacuum = full; CREATE TABLE filler AS SELECT zeroblob(5000)");
    db.run(&format!("ATTACH '{SCRATCH}' AS scratch; PRAGMA scratch.cache_spill = off"));
    // `BEGIN IMMEDIATE` would open both databases, so the process must learn that this begins a write.
    (0..30).for_each(|_| db.run("BEGIN; UPDATE t SET n = 0 WHERE id = 1; COMMIT"));
    // The other database gives up one page just as ours keeps one.
    db.trust_hooks();
    db.update_hook(Some(move |_, _: &str, _: &str, _| scratch.run("DELETE FROM filler"))).unwrap();
    db.run("BEGIN; UPDATE t SET n = 1 WHERE id = 1");
    other.run("UPDATE t SET n = 7 WHERE id = 2; UPDATE u SET n = 7");
    db.run("INSERT INTO u(n) VALUES (0)");
    assert_eq!(db.stat("snapshot_moves"), 1);

    let outcome = db.execute_batch("COMMIT");
    assert_eq!(other.text("SELECT group_concat(n) FROM t"), "0,7");
    assert!(outcome.is_err_and(|error| is_busy(&error)));
    assert!(db.text("PRAGMA pagefold_error").contains("should no longer have had"));
}

#[test]
fn a_change_that_is_missing_from_the_list_costs_one_attempt_and_is_saved_by_the_next() {
    let (_pagefold, db, other) = two_writers(COUNTERS);
    db.run("PRAGMA pagefold_falsify_hints = 1");
    let mut refusals = 0;
    for round in 1..=200 {
        let attempt =
            format!("BEGIN IMMEDIATE; UPDATE u SET n = {round}; INSERT INTO t VALUES (-{round}, 0); COMMIT");
        if db.execute_batch(&attempt).is_err() {
            refusals += i32::from(db.text("PRAGMA pagefold_error").contains("list of changed rows"));
            let row_commits = db.stat("row_commits");
            db.run(&format!("ROLLBACK; {attempt}"));
            assert_eq!(db.stat("row_commits"), row_commits, "the next attempt goes as pages");
        }
        assert_eq!(other.number("SELECT n + (SELECT count(*) FROM t) FROM u"), 2 * round + 2);
    }
    assert!(refusals > 0);
}

#[test]
fn a_statement_that_writes_nothing_is_given_no_id_that_counts_on_others() {
    let (_pagefold, first, second) = line_for_ids("0");
    first.run("ROLLBACK");
    second
        .run("CREATE TABLE seats(id INTEGER PRIMARY KEY CHECK (id <= 3)); INSERT INTO seats VALUES (1), (2)");
    first.run("SELECT * FROM seats; BEGIN IMMEDIATE; INSERT INTO seats VALUES (NULL)");
    // On the second, the dry run can't tell whether anything will be written.
    for insert in ["VALUES (NULL)", "SELECT iif(random() = 0, 0, NULL)"] {
        second.run("BEGIN IMMEDIATE");
        let added = second.execute(&format!("INSERT OR IGNORE INTO seats {insert}"), []);
        assert!(added == Ok(1) || second.execute_batch("COMMIT").is_err(), "{insert}");
        _ = second.execute_batch("ROLLBACK");
    }
}

#[test]
fn a_commit_whose_unused_id_counts_on_others_is_busy_before_any_file_commits() {
    const TAKE: &str = "INSERT OR IGNORE INTO seats SELECT iif(random() = 0, 0, NULL), 0";
    const ADD: &str = "BEGIN IMMEDIATE; INSERT INTO seats(n) VALUES (0)";
    for (log, synchronous) in [("temp.log", "FULL"), ("aux.log", "FULL"), ("aux.log", "OFF")] {
        let (pagefold, first, second) = line_for_ids("60s");
        first.run("ROLLBACK; CREATE TABLE seats(id INTEGER PRIMARY KEY CHECK (id <= 3), n)");
        let attach = format!("ATTACH '{}' AS aux", pagefold.path("log.db").display());
        second
            .run(&format!("{attach}; CREATE TABLE {log}(n); PRAGMA synchronous = {synchronous}; DETACH aux"));
        // The process learns that each of these transactions takes one id.
        [&first, &second].into_iter().for_each(|db| db.run(&format!("{ADD}; COMMIT")));
        (0..3).for_each(|_| second.run(&format!("BEGIN; {TAKE}; ROLLBACK")));
        first.run(ADD);
        second.run(&format!("BEGIN; {TAKE}"));
        assert_eq!(second.changes(), 0, "it was not given the id after the other's");
        // With the file attached from the start, it would have taken the lock.
        second.run(&format!("{attach}; INSERT INTO log VALUES (0)"));
        assert!(second.execute_batch("COMMIT").is_err_and(|error| is_busy(&error)), "{log}");
        assert!(!second.is_autocommit(), "{log}");
        second.run("ROLLBACK");
        assert_eq!(second.number("SELECT count(*) FROM log"), 0);
    }
}

#[test]
fn the_row_that_marks_a_rowid_allocation_is_shown_to_no_statement_beside_its_own() {
    const ADD: &str = "INSERT INTO t(n) VALUES (0) RETURNING id";
    const PEEK: &str = "UPDATE t SET n = 1 WHERE n IS NULL RETURNING id";
    let add = |db: &Connection| db.query_row(ADD, [], |row| row.get::<_, i64>(0)).unwrap();
    // The process learns from each failure, so each case begins afresh.
    let form_line = || {
        let (pagefold, first, second) = line_for_ids("0");
        first.run("ROLLBACK");
        for _ in 0..3 {
            second.run("BEGIN IMMEDIATE");
            add(&second);
            second.run("COMMIT");
        }
        first.run("BEGIN IMMEDIATE; INSERT INTO t(n) VALUES (0)");
        (pagefold, first, second)
    };
    let is_unseen = |db: &Connection| db.query_row(PEEK, [], |_| Ok(())).is_err();

    // It has been reset at its first row, and then nothing more is heard.
    let (pagefold, first, _second) = form_line();
    let mut third = pagefold.open("db");
    third.run("SELECT * FROM t; BEGIN IMMEDIATE");
    assert_eq!(add(&third), first.last_insert_rowid() + 1);
    replace_trace_callback(&mut third);
    assert!(is_unseen(&third));
    third.clear_trace_callback();
    third.run("ROLLBACK");

    // It is still at its first row, and nothing more is heard.
    let (pagefold, first, _second) = form_line();
    let fourth = pagefold.open("db");
    fourth.run("SELECT * FROM t; BEGIN IMMEDIATE");
    let mut open = fourth.prepare(ADD).unwrap();
    let mut rows = open.query([]).unwrap();
    assert_eq!(rows.next().unwrap().unwrap().get(0), Ok(first.last_insert_rowid() + 1));
    fourth.clear_trace_callback();
    assert!(is_unseen(&fourth));
    fourth.clear_trace_callback();
    drop(rows);
    fourth.clear_trace_callback();
    _ = fourth.execute_batch("ROLLBACK");

    let (_pagefold, first, second) = form_line();
    second.run("BEGIN IMMEDIATE");
    let mut open = second.prepare(ADD).unwrap();
    let mut rows = open.query([]).unwrap();
    assert_eq!(rows.next().unwrap().unwrap().get(0), Ok(first.last_insert_rowid() + 1));
    assert!(is_unseen(&second));
    drop(rows);
    assert_loses(&second);
}

/// Runs a statement whose dry run takes `last_insert_rowid()` for 1, though it is `actual` by the time SQLite looks.
#[allow(unsafe_code)]
fn mislead(db: &mut Connection, sql: &str, actual: i64) {
    // SAFETY: the connection outlives the calls, which are made on its own thread.
    let handle = unsafe { db.handle() } as usize;
    let set = move |id| unsafe { rusqlite::ffi::sqlite3_set_last_insert_rowid(handle as *mut _, id) };
    let run = |db: &Connection| {
        let mut statement = db.prepare_cached(sql).unwrap();
        set(1);
        let mut rows = statement.query([]).unwrap();
        while rows.next().unwrap().is_some() {}
    };
    run(db);
    // SQLite calls this after it has told of the statement's start.
    let handler = move || {
        set(actual);
        false
    };
    db.trust_hooks();
    db.progress_handler(1, Some(handler)).unwrap();
    run(db);
    db.progress_handler(0, None::<fn() -> bool>).unwrap();
}

#[test]
fn a_statement_that_does_not_go_as_its_dry_run_did_is_validated_by_its_pages() {
    const READ: &str = "SELECT n FROM t WHERE id = last_insert_rowid()";
    let cases = [
        ("runs another number of opcodes", READ, 3, "INSERT INTO t VALUES (3, 7)"),
        (
            "changes another row",
            "UPDATE t SET n = n + 1 WHERE id = last_insert_rowid()",
            2,
            "UPDATE t SET n = 7 WHERE id = 2",
        ),
        ("reads another page", READ, 5000, "UPDATE t SET n = 7 WHERE id = 5000"),
    ];
    for (what, mine, actual, theirs) in cases {
        let (_pagefold, mut db, other) = two_writers(&format!(
            "{COUNTERS}; WITH RECURSIVE i(id) AS (SELECT 10 UNION ALL SELECT id + 1 FROM i WHERE id < 5000)
             INSERT INTO t SELECT id, 0 FROM i"
        ));
        db.run("BEGIN IMMEDIATE; UPDATE u SET n = 1");
        mislead(&mut db, mine, actual);
        other.run(theirs);
        assert!(db.execute_batch("COMMIT").is_err_and(|error| is_busy(&error)), "one that {what}");
    }
}

#[test]
fn a_rollback_that_puts_outdated_pages_in_the_cache_succeeds_and_the_next_write_is_busy() {
    // After each of these nothing can empty the cache, and only `query_only` can keep a write from it.
    for obstacle in ["CREATE TEMP TABLE scratch(x)", "PRAGMA cache_spill = off"] {
        let (_pagefold, db, other) = two_writers(COUNTERS);
        write_and_move(&db, &other, "SAVEPOINT s");
        db.run(&format!("{obstacle}; SELECT * FROM t"));
        db.run("ROLLBACK TO s; RELEASE s");
        let outcome = db.execute_batch("UPDATE t SET n = n WHERE id = 2");
        assert!(outcome.as_ref().is_err_and(is_busy), "{outcome:?}");
        db.run("ROLLBACK; UPDATE t SET n = n + 1");
        assert_eq!(other.text("SELECT group_concat(n) FROM t"), "1,8");
    }
}
