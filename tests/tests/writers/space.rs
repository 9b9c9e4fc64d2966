//! No page is lost, and freed pages are used again. SQLite's integrity check reports any that is "never used".

use std::io::Write;
use std::process::Child;
use std::thread;
use std::time::Duration;

use pagefold_tests::{Pagefold, Sql, connect, extension, output, retry};
use rusqlite::Connection;

use crate::traffic::{Traffic, transfer};
use crate::waiting::shell;
use crate::{bank, overlap};

/// The traffic's letters fill about 270 pages, and could never fill more than 600.
const MOST_PAGES: i64 = 650;

fn assert_sound(db: &Connection) {
    db.check();
    assert_eq!(db.number("SELECT sum(balance) FROM accounts"), 0);
    assert!(db.number("PRAGMA page_count") <= MOST_PAGES);
}

#[test]
fn the_file_is_sound_during_traffic_and_at_every_past_version() {
    let pagefold = bank("50ms");
    let db = pagefold.open("db");
    db.check();
    let first = db.version();
    Traffic::during(&pagefold, |traffic| {
        for _ in 0..20 {
            assert_sound(&db);
            traffic.wait_for(10);
        }
    });
    for version in (first..=db.version()).take(300) {
        assert_sound(&connect(&format!("{}&version={version}", pagefold.uri("db"))).unwrap());
    }
}

#[test]
fn the_file_does_not_grow_under_steady_churn() {
    let pagefold = bank("50ms");
    // These allocate over ten times `MOST_PAGES`.
    Traffic::during(&pagefold, |traffic| traffic.wait_for(4000));
    assert_sound(&pagefold.open("db"));
}

#[test]
fn the_file_does_not_grow_under_large_commits_beside_other_writers() {
    let pagefold = bank("0");
    let (db, other) = (pagefold.open("db"), pagefold.open("db"));
    for round in 0..30 {
        let body: Vec<u8> = std::iter::repeat_with(|| fastrand::u8(..)).take(1 << 20).collect();
        overlap(&db, &other);
        db.run("BEGIN IMMEDIATE");
        db.execute("INSERT INTO letters VALUES (?, ?)", (round, &body)).unwrap();
        db.run("COMMIT");
        other.run(&format!("DELETE FROM letters WHERE id < {round}"));
        assert!(other.value::<Vec<u8>>("SELECT body FROM letters") == body);
    }
    other.check();
    // Two letters fill 512 pages, and all thirty would fill 7,700.
    assert!(other.number("PRAGMA page_count") < 2500);
}

#[test]
fn large_commits_leave_few_holes_however_much_their_views_are_padded() {
    for page_size in [4096, 65_536] {
        let pagefold = Pagefold::serve_with(&["--turn-lease", "0"]);
        let (db, other) = (pagefold.open("db"), pagefold.open("db"));
        db.run(&format!(
            "PRAGMA page_size = {page_size}; CREATE TABLE large(body); CREATE TABLE small(body)"
        ));
        // Zeros take no room in a message, so these commits are not staged, and they raise the padding.
        let grow = || other.run("INSERT INTO small VALUES (zeroblob(1000000))");
        (0..30).for_each(|_| grow());
        for _ in 0..4 {
            let body: Vec<u8> = std::iter::repeat_with(|| fastrand::u8(..)).take(1 << 20).collect();
            overlap(&db, &other);
            db.run("BEGIN IMMEDIATE");
            db.execute("INSERT INTO large VALUES (?)", [&body]).unwrap();
            // It takes some of the pages that were vacant in the first one's snapshot.
            grow();
            db.run("COMMIT");
            assert!(other.value::<Vec<u8>>("SELECT body FROM large ORDER BY rowid DESC") == body);
        }
        other.check();
        pagefold.command(&["verify", "db"]);
        assert!(other.number("PRAGMA freelist_count") * page_size <= 16 << 20);
    }
}

#[test]
fn the_file_does_not_grow_while_tables_come_and_go_beside_other_writers() {
    let pagefold = bank("50ms");
    let (db, other) = (pagefold.open("db"), pagefold.open("db"));
    for _ in 0..300 {
        overlap(&db, &other);
        retry(&db, || db.execute_batch("BEGIN IMMEDIATE; CREATE TABLE scratch(a); COMMIT"));
        db.run("DROP TABLE scratch");
    }
    other.check();
    // Gaps are put up with until there are 2^18 holes. These roots would leave about 450,000.
    assert!(other.number("PRAGMA page_count") < 270_000);
}

#[test]
fn a_file_with_reserved_bytes_does_not_grow_under_churn() {
    let pagefold = bank("0");
    let mut shell = pagefold.client("sqlite3");
    let load = format!(".load {}", extension().display());
    output(shell.args([
        ":memory:",
        &load,
        ".open file:db?vfs=pagefold",
        ".filectrl reserve_bytes 12",
        "VACUUM",
    ]));
    let (db, other) = (pagefold.open("db"), pagefold.open("db"));
    for round in 0..20 {
        overlap(&db, &other);
        db.run(&format!("REPLACE INTO letters VALUES (1, zeroblob({round} % 2 * 9000))"));
    }
    assert_sound(&db);
}

/// Processes that are in the middle of their transfers.
fn busy_shells(pagefold: &Pagefold) -> Vec<Child> {
    let mut shells: Vec<_> = (0..4).map(|_| shell(pagefold, ".timeout 5000")).collect();
    for shell in &mut shells {
        // Few enough to fit the pipe. After an error the shell skips the rest of the line.
        let script: String = (0..200).map(|_| transfer() + "\nROLLBACK;\n").collect();
        shell.stdin.as_mut().unwrap().write_all(script.as_bytes()).unwrap();
    }
    thread::sleep(Duration::from_millis(fastrand::u64(10..60)));
    shells
}

fn kill(shells: Vec<Child>) {
    for mut shell in shells {
        shell.kill().and_then(|()| shell.wait()).unwrap();
    }
}

#[test]
fn clients_that_die_leak_no_pages() {
    let pagefold = bank("50ms");
    Traffic::during(&pagefold, |_| {
        for _ in 0..5 {
            kill(busy_shells(&pagefold));
            let spilled = "PRAGMA cache_size = 10; BEGIN; INSERT INTO letters VALUES (0, zeroblob(9000000));";
            kill(vec![shell(&pagefold, spilled)]);
        }
    });
    assert_sound(&pagefold.open("db"));
}

#[test]
fn a_server_that_dies_leaks_no_pages() {
    let mut pagefold = bank("50ms");
    for _ in 0..3 {
        let shells = busy_shells(&pagefold);
        pagefold.kill();
        pagefold.start();
        assert_sound(&pagefold.open("db"));
        kill(shells);
    }
    Traffic::during(&pagefold, |traffic| traffic.wait_for(500));
    assert_sound(&pagefold.open("db"));
    pagefold.command(&["verify", "db"]);
}
