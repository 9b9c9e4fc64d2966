//! Cases in which validation by rows could give a wrong answer. Most were found by the serial replay.

use pagefold_tests::{Pagefold, Sql};
use rusqlite::Connection;

/// A server that validates every writer by rows and makes none wait, and two connections to a database there.
fn two_writers(setup: &str) -> (Pagefold, Connection, Connection) {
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
fn rows_can_be_forced_on_a_lone_writer() {
    let (_pagefold, db, _) = two_writers("CREATE TABLE t(id INTEGER PRIMARY KEY, n)");
    db.run("INSERT INTO t VALUES (1, 0); BEGIN; UPDATE t SET n = 1 WHERE id = 1; COMMIT");
    assert_eq!(db.stat("row_commits"), 2);
}
