//! A writer waits for its turn for as long as its busy handler says, and never without end.

use std::cell::RefCell;
use std::sync::atomic::{AtomicBool, AtomicI32, Ordering};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use pagefold_tests::{Pagefold, Sql, code, extension};
use rusqlite::Connection;
use rusqlite::ffi::SQLITE_BUSY;
use rusqlite::hooks::{AuthAction, AuthContext, Authorization};

use crate::{count, counter};

/// A connection in the middle of a schema change, whose turn does not lapse, and another.
fn held_up() -> (Pagefold, Connection, Connection) {
    let pagefold = Pagefold::serve_with(&["--turn-lease", "60s"]);
    let (holder, waiter) = (pagefold.open("db"), pagefold.open("db"));
    holder.run("CREATE TABLE t(a)");
    holder.run("BEGIN; CREATE INDEX i ON t(a)");
    (pagefold, holder, waiter)
}

#[test]
fn it_waits_out_its_busy_timeout_or_two_seconds_without_one() {
    let (_pagefold, _holder, db) = held_up();
    for (timeout, at_least) in [(300, 300), (2500, 2500), (0, 2000)] {
        db.busy_timeout(Duration::from_millis(timeout)).unwrap();
        let asked = Instant::now();
        assert_eq!(code(db.execute_batch("INSERT INTO t VALUES (1)")), SQLITE_BUSY);
        assert!(asked.elapsed() >= Duration::from_millis(at_least));
    }
    assert_eq!(db.number("SELECT count(*) FROM t"), 0, "a reader does not wait");
}

#[test]
fn a_handler_of_the_applications_own_ends_the_wait() {
    static LAST_CALL: AtomicI32 = AtomicI32::new(-1);
    let (_pagefold, _holder, mut db) = held_up();
    db.busy_handler(Some(|call| LAST_CALL.swap(call, Ordering::Relaxed) < 4)).unwrap();
    assert_eq!(code(db.execute_batch("BEGIN IMMEDIATE")), SQLITE_BUSY);
    assert_eq!(LAST_CALL.load(Ordering::Relaxed), 5);
}

#[test]
fn a_handler_that_has_given_up_is_not_asked_again_for_a_database_that_is_attached_to_memory() {
    static CALLS: AtomicI32 = AtomicI32::new(0);
    let (pagefold, _holder, _) = held_up();
    let mut db = Connection::open_in_memory().unwrap();
    db.run(&format!("ATTACH '{}' AS p", pagefold.uri("db")));
    db.busy_handler(Some(|call| CALLS.fetch_add(1, Ordering::Relaxed) < 100 && call < 4)).unwrap();
    assert_eq!(code(db.execute_batch("BEGIN IMMEDIATE")), SQLITE_BUSY);
    assert_eq!(CALLS.load(Ordering::Relaxed), 5);
}

#[test]
fn a_turn_that_comes_during_the_wait_is_taken() {
    let (_pagefold, holder, db) = held_up();
    db.busy_timeout(Duration::from_secs(600)).unwrap();
    let waiting = thread::spawn(move || db.run("INSERT INTO t VALUES (1)"));
    thread::sleep(Duration::from_millis(300));
    holder.run("COMMIT");
    waiting.join().unwrap();
    assert_eq!(holder.number("SELECT count(*) FROM t INDEXED BY i"), 1);
}

#[test]
fn a_wait_that_outlasts_the_timeout_for_outages_is_still_busy() {
    let (pagefold, _holder, _) = held_up();
    let (load, open) = (format!(".load {}", extension().display()), format!(".open {}", pagefold.uri("db")));
    let mut shell = pagefold.client("sqlite3");
    shell.env("PAGEFOLD_TIMEOUT", "2s").args([":memory:", &load, &open, ".timeout 3000", "BEGIN IMMEDIATE"]);
    let result = shell.output().unwrap();
    assert_eq!(result.status.code(), Some(SQLITE_BUSY), "{}", String::from_utf8_lossy(&result.stderr));
}

#[test]
fn a_write_that_finds_a_new_schema_at_every_try_waits_and_is_at_worst_busy() {
    static IS_MIGRATING: AtomicBool = AtomicBool::new(true);
    let (_pagefold, mut db, other) = counter();
    let mut steps = 0;
    let migrate = move |context: AuthContext<'_>| {
        if matches!(context.action, AuthAction::Update { .. }) && IS_MIGRATING.load(Ordering::Relaxed) {
            steps += 1;
            other.run(&format!("CREATE TABLE t{steps}(a)"));
        }
        Authorization::Allow
    };
    db.authorizer(Some(migrate)).unwrap();
    db.busy_timeout(Duration::from_millis(50)).unwrap();
    assert_eq!(code(db.execute_batch("UPDATE counter SET n = n + 1")), SQLITE_BUSY);

    let end_migration = |_| {
        IS_MIGRATING.store(false, Ordering::Relaxed);
        true
    };
    db.busy_handler(Some(end_migration)).unwrap();
    db.run("UPDATE counter SET n = n + 1");
    assert_eq!(count(&db), 1);
}

#[test]
fn the_tries_of_a_write_that_keeps_finding_a_new_schema_share_one_busy_timeout() {
    static STEPS: AtomicI32 = AtomicI32::new(0);
    let (_pagefold, mut db, other) = counter();
    let migrate_slowly = move |context: AuthContext<'_>| {
        if matches!(context.action, AuthAction::Update { .. }) {
            other.run(&format!("CREATE TABLE t{}(a)", STEPS.fetch_add(1, Ordering::Relaxed)));
            thread::sleep(Duration::from_millis(100));
        }
        Authorization::Allow
    };
    db.authorizer(Some(migrate_slowly)).unwrap();
    db.busy_timeout(Duration::from_millis(250)).unwrap();
    assert_eq!(code(db.execute_batch("UPDATE counter SET n = n + 1")), SQLITE_BUSY);
    // One is for its first try, and three outlast the timeout.
    assert!(STEPS.load(Ordering::Relaxed) <= 4, "{STEPS:?} steps");
}

#[test]
fn a_write_that_keeps_finding_a_new_schema_is_not_busy_before_its_timeout_is_over() {
    let (_pagefold, mut db, other) = counter();
    let mut steps = 0;
    let migrate = move |context: AuthContext<'_>| {
        if matches!(context.action, AuthAction::Update { .. }) {
            steps += 1;
            other.run(&format!("CREATE TABLE t{steps}(a)"));
        }
        Authorization::Allow
    };
    db.authorizer(Some(migrate)).unwrap();
    let (timeout, asked) = (Duration::from_secs(5), Instant::now());
    db.busy_timeout(timeout).unwrap();
    assert_eq!(code(db.execute_batch("UPDATE counter SET n = n + 1")), SQLITE_BUSY);
    assert!(asked.elapsed() >= timeout, "it was busy after {:?}", asked.elapsed());
}

#[test]
fn a_write_catches_up_though_the_schema_changes_whenever_its_busy_handler_sleeps() {
    thread_local!(static MIGRATOR: RefCell<Option<Connection>> = const { RefCell::new(None) });
    static STEPS: AtomicI32 = AtomicI32::new(0);
    fn step() {
        let sql = format!("CREATE TABLE t{}(a)", STEPS.fetch_add(1, Ordering::Relaxed));
        // It may be busy if the write has its turn by now.
        _ = MIGRATOR.with_borrow(|it| it.as_ref().unwrap().execute_batch(&sql));
    }
    let (pagefold, _, other) = counter();
    MIGRATOR.set(Some(other));
    let mut app = Connection::open_in_memory().unwrap();
    app.run(&format!("ATTACH '{}' AS p", pagefold.uri("db")));
    let begin_migration = |context: AuthContext<'_>| {
        if matches!(context.action, AuthAction::Update { .. }) && STEPS.load(Ordering::Relaxed) < 3 {
            step();
        }
        Authorization::Allow
    };
    app.authorizer(Some(begin_migration)).unwrap();
    let sleep_through_a_step = |call| {
        if call == 0 {
            step();
        }
        thread::sleep(Duration::from_millis(10));
        call < 1000
    };
    app.busy_handler(Some(sleep_through_a_step)).unwrap();
    app.run("UPDATE counter SET n = n + 1");
    assert_eq!(count(&MIGRATOR.take().unwrap()), 1);
}

#[test]
fn a_try_that_goes_at_once_gets_no_new_busy_timeout() {
    let (_pagefold, mut db, other) = counter();
    let (timeout, (sender, locked), mut steps) = (Duration::from_secs(8), mpsc::channel(), 0);
    let migrate = move |context: AuthContext<'_>| {
        if matches!(context.action, AuthAction::Update { .. }) {
            steps += 1;
            if steps < 3 {
                other.run(&format!("CREATE TABLE t{steps}(a)"));
            } else if steps == 3 {
                thread::sleep(timeout);
                other.run("BEGIN EXCLUSIVE; CREATE TABLE last(a)");
                sender.send(Instant::now()).unwrap();
            }
        }
        Authorization::Allow
    };
    db.authorizer(Some(migrate)).unwrap();
    db.busy_timeout(timeout).unwrap();
    assert_eq!(code(db.execute_batch("UPDATE counter SET n = n + 1")), SQLITE_BUSY);
    let waited = locked.try_recv().unwrap().elapsed();
    assert!(waited < timeout, "it waited another {waited:?}");
}

/// In Ruby no other thread runs until then, not even the one that is waited for.
#[test]
fn a_handler_that_does_its_own_sleeping_is_called_without_the_usual_delay() {
    static FIRST_CALL: std::sync::Mutex<Option<Instant>> = std::sync::Mutex::new(None);
    let (_pagefold, _holder, mut db) = held_up();
    let handler = |call| {
        FIRST_CALL.lock().unwrap().get_or_insert_with(Instant::now);
        call < 2
    };
    db.busy_handler(Some(handler)).unwrap();
    db.run("BEGIN; SELECT * FROM t WHERE a = 1; COMMIT");
    let is_prompt = |_| {
        let asked = Instant::now();
        assert_eq!(code(db.execute_batch("BEGIN IMMEDIATE")), SQLITE_BUSY);
        FIRST_CALL.lock().unwrap().take().unwrap() < asked + Duration::from_millis(40)
    };
    assert!((0..1000).any(is_prompt));
}
