//! How writers behave toward each other, and what they do to the file.

mod checks;
mod exact_tables;
mod exclusive;
mod first_attempts;
mod generality;
mod kept_pages;
mod late_commits;
mod lone_statements;
mod loops;
mod loose_rowids;
mod merges;
mod moving_snapshots;
mod one_writer;
mod online_index;
mod open_statements;
mod ordered_ids;
mod predicate_locks;
mod programs;
mod progress;
mod readers;
mod reclaiming;
mod row_hazards;
mod space;
mod traffic;
mod trees;
mod views;
mod waiting;

use pagefold_tests::{Pagefold, Sql};
use rusqlite::Connection;

/// Longer than any test should take, so a wait that outlasts it never ends by itself.
const LONG_LEASE: &str = "60s";

/// A server with a database `db`, whose 200 accounts lie on many leaves and always add up to zero.
fn bank(turn_lease: &str) -> Pagefold {
    let pagefold = Pagefold::serve_with(&["--turn-lease", turn_lease]);
    let db = pagefold.open("db");
    db.run(
        "CREATE TABLE accounts(id INTEGER PRIMARY KEY, balance, note);
         CREATE TABLE letters(id INTEGER PRIMARY KEY, body)",
    );
    db.run(&format!("INSERT INTO accounts {} SELECT i, 0, zeroblob(400) FROM n", up_to(200)));
    pagefold
}

/// The start of a query that has a table `n` of the numbers `i` from 1 on.
fn up_to(last: u32) -> String {
    format!("WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {last})")
}

/// Lets the owner see two writers at once. It then treats those that follow as concurrent.
fn overlap(one: &Connection, other: &Connection) {
    for sql in ["BEGIN IMMEDIATE", "ROLLBACK"] {
        one.run(sql);
        other.run(sql);
    }
}
