//! Every transaction gets through, and one that loses is told why.

use std::sync::Mutex;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use pagefold_tests::{Pagefold, Sql, is_busy, retry};
use rusqlite::Connection;

use crate::traffic::Traffic;
use crate::{bank, overlap, up_to};

/// Without priority, these transactions would lose for ever.
const MOST_ATTEMPTS: u32 = 30;

#[test]
fn a_transaction_that_keeps_losing_commits_in_the_end() {
    let pagefold = bank("50ms");
    let db = pagefold.open("db");
    Traffic::during(&pagefold, |traffic| {
        for begin in ["BEGIN IMMEDIATE", "BEGIN"] {
            traffic.wait_for(50);
            let mut attempts = 0;
            retry(&db, || {
                attempts += 1;
                assert!(attempts <= MOST_ATTEMPTS, "it starves after {begin}");
                db.execute_batch(begin)?;
                let total: i64 = db.query_row("SELECT sum(balance) FROM accounts", [], |row| row.get(0))?;
                assert_eq!(total, 0);
                thread::sleep(Duration::from_millis(200));
                db.execute_batch("UPDATE accounts SET balance = 0; COMMIT")
            });
        }
    });
    assert_eq!(db.number("SELECT sum(balance) FROM accounts"), 0);
}

#[test]
fn an_insert_that_is_followed_by_a_long_pause_commits_beside_other_inserts() {
    let pagefold = bank("50ms");
    let insert = "INSERT INTO letters(body) VALUES ('dear')";
    let (quick, (working, is_done)) = (pagefold.open("db"), mpsc::channel::<()>());
    thread::scope(|scope| {
        let _working = working;
        scope.spawn(move || {
            while is_done.recv_timeout(Duration::from_millis(5)) == Err(RecvTimeoutError::Timeout) {
                _ = quick.execute_batch(insert);
            }
        });
        let is_saved = (0..MOST_ATTEMPTS).any(|_| {
            // A new connection knows nothing of the attempts before.
            let (slow, other) = (pagefold.open("db"), pagefold.open("db"));
            overlap(&slow, &other);
            let begun = slow.execute_batch(&format!("BEGIN IMMEDIATE; {insert}"));
            thread::sleep(Duration::from_secs(1));
            begun.and_then(|()| slow.execute_batch("COMMIT")).is_ok()
        });
        assert!(is_saved, "it starves");
    });
}

#[test]
fn a_transaction_that_needs_very_many_new_pages_commits_under_traffic() {
    let pagefold = bank("50ms");
    let db = pagefold.open("db");
    Traffic::during(&pagefold, |traffic| {
        // The first is sent whole and renumbered. The others are staged, and can't be.
        for (first, pages) in [(1000, 150), (10_000, 3000), (100_000, 12_000)] {
            let insert =
                format!("INSERT INTO letters {} SELECT {first} + i, randomblob(3000) FROM n", up_to(pages));
            let mut attempts = 0;
            retry(&db, || {
                attempts += 1;
                assert!(attempts <= MOST_ATTEMPTS, "it starves with {pages} pages");
                db.execute_batch(&format!("BEGIN IMMEDIATE; {insert}; COMMIT"))
            });
            traffic.wait_for(50);
        }
    });
    assert_eq!(db.number("SELECT count(*) FROM letters WHERE id > 100"), 15_150);
    db.check();
    pagefold.command(&["verify", "db"]);
}

#[test]
fn a_conflict_names_the_table_or_index() {
    let pagefold = bank("0");
    let (db, other) = (pagefold.open("db"), pagefold.open("db"));
    db.run("CREATE INDEX by_balance ON accounts(balance)");
    for (validation, mine, theirs, culprit) in [
        ("rows", "SET note = 'c' WHERE id = 150", "SET note = 'd' WHERE id = 150", "table accounts"),
        ("rows", "SET note = 'c' WHERE balance = -7", "SET balance = -7 WHERE id = 200", "index by_balance"),
        ("pages", "SET note = 'a' WHERE id = 150", "SET note = 'b' WHERE id = 150", "table accounts"),
        ("pages", "SET balance = 1 WHERE id = 1", "SET balance = 1 WHERE id = 200", "index by_balance"),
    ] {
        pagefold.command(&["set", "db", "validation", validation]);
        db.run(&format!("BEGIN IMMEDIATE; INSERT INTO letters(body) VALUES (''); UPDATE accounts {mine}"));
        other.run(&format!("UPDATE accounts {theirs}"));
        assert!(is_busy(&db.execute_batch("COMMIT").unwrap_err()));
        db.run("ROLLBACK");
        let error = db.text("PRAGMA pagefold_error");
        assert!(error.contains(culprit), "{error}");
    }
}

#[test]
fn a_lone_statement_that_loses_is_run_again_as_rows() {
    let pagefold = bank("0");
    let insert = |db: &Connection| db.run("INSERT INTO letters(body) VALUES ('dear')");
    let count = |db: &Connection, name| -> i64 {
        let stats: String = db.query_row("PRAGMA pagefold_stats", [], |row| row.get(0)).unwrap();
        db.query_row("SELECT ?1 ->> ?2", (stats, name), |row| row.get(0)).unwrap()
    };
    let (mut db, other) = (pagefold.open("db"), pagefold.open("db"));
    overlap(&db, &other);
    insert(&db);
    // The other connection gets in between the first run's read and its commit.
    let other = Mutex::new(Some(other));
    db.trust_hooks();
    db.update_hook(Some(move |_, _: &str, _: &str, _| {
        other
            .lock()
            .unwrap()
            .take()
            .inspect(|other| other.run("UPDATE accounts SET balance = balance + 1 WHERE id = 1"));
    }))
    .unwrap();
    let before = count(&db, "row_commits");
    db.run("UPDATE accounts SET balance = 1 * balance + 1 WHERE id = 1");
    assert_eq!((count(&db, "conflicts"), count(&db, "row_commits") - before), (1, 1));
    assert_eq!(db.number("SELECT balance FROM accounts WHERE id = 1"), 2);
}

#[test]
fn a_lone_insert_that_turns_out_to_add_no_row_is_not_busy_beside_another() {
    let pagefold = Pagefold::serve_with(&["--force-rows", "--turn-lease", "1s"]);
    let (db, other) = (pagefold.open("db"), pagefold.open("db"));
    db.busy_timeout(Duration::from_secs(600)).unwrap();
    db.run(
        "CREATE TABLE log(id INTEGER PRIMARY KEY, v); CREATE TABLE offer(id INTEGER PRIMARY KEY, ends);
         INSERT INTO offer VALUES (1, '2020-01-01')",
    );
    overlap(&db, &other);
    for round in 1..=4 {
        // Its id is the next, so the one that is kept for the conditional insert counts on its commit.
        other.run("BEGIN IMMEDIATE; INSERT INTO log(v) VALUES (1)");
        let added =
            db.execute("INSERT INTO log(v) SELECT 2 FROM offer WHERE id = 1 AND ends > datetime('now')", []);
        assert_eq!(added, Ok(0));
        other.run("COMMIT");
        assert_eq!(db.text("SELECT count(*) || ':' || max(id) FROM log"), format!("{round}:{round}"));
    }
}

#[test]
fn a_lone_insert_whose_row_is_left_out_of_a_partial_index_is_not_busy() {
    let pagefold = Pagefold::serve_with(&["--force-rows", "--turn-lease", "1s"]);
    let (db, other) = (pagefold.open("db"), pagefold.open("db"));
    db.busy_timeout(Duration::from_secs(600)).unwrap();
    db.run(
        "CREATE TABLE users(id INTEGER PRIMARY KEY, doc);
         CREATE UNIQUE INDEX emails ON users(json_extract(doc, '$.email'))
         WHERE json_extract(doc, '$.email') IS NOT NULL",
    );
    overlap(&db, &other);
    for round in 1..=4 {
        // It holds the next id, so the lone insert is given one that is further ahead.
        other.run(&format!("BEGIN IMMEDIATE; INSERT INTO users(doc) VALUES ('{{\"email\": {round}}}')"));
        assert_eq!(db.execute(r#"INSERT INTO users(doc) VALUES ('{"phone": 1}')"#, []), Ok(1));
        let id = db.last_insert_rowid();
        // It has been overtaken, and may lose.
        let _ = other.execute_batch("COMMIT").or_else(|_| other.execute_batch("ROLLBACK"));
        let saved = "SELECT count(*) || ':' || max(id) FROM users WHERE doc LIKE '%phone%'";
        assert_eq!(db.text(saved), format!("{round}:{id}"));
    }
    assert_eq!(db.text("PRAGMA integrity_check"), "ok");
}

#[test]
fn the_first_write_of_a_process_beside_other_writers_goes_as_rows() {
    // Such a server always expects other writers.
    let pagefold = pagefold_tests::Pagefold::serve_with(&["--force-rows"]);
    pagefold.open("db").run("CREATE TABLE letters(id INTEGER PRIMARY KEY, body)");
    // This process has learned nothing of the fork.
    pagefold.command(&["fork", "db", "new"]);
    let db = pagefold.open("new");
    assert_eq!(db.number("SELECT count(*) FROM letters"), 0);
    db.run("INSERT INTO letters(body) VALUES ('dear')");
    assert_eq!(db.stat("row_commits"), 1);
}
