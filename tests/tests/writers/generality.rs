//! Statements that take more than a look at their values to be validated by rows.

use pagefold_tests::{Sql, is_busy};

use crate::row_hazards::two_writers;

#[test]
fn a_key_that_cannot_be_foreseen_goes_as_a_row_and_stays_unique() {
    let (_pagefold, one, other) =
        two_writers("CREATE TABLE t(id INTEGER PRIMARY KEY, token TEXT UNIQUE DEFAULT (hex(randomblob(8))))");
    one.run("BEGIN IMMEDIATE; INSERT INTO t(id) VALUES (1)");
    other.run("INSERT INTO t(id) VALUES (2)");
    one.run("COMMIT");
    assert_eq!((one.stat("row_commits"), other.stat("row_commits")), (1, 1));

    // A dry run does not work out `printf` either.
    one.run("BEGIN IMMEDIATE; INSERT INTO t VALUES (3, printf('same'))");
    other.run("INSERT INTO t VALUES (4, printf('same'))");
    assert!(is_busy(&one.execute_batch("COMMIT").unwrap_err()));
    assert_eq!((one.stat("page_statements"), other.stat("row_commits")), (0, 2));
    other.check();
}

#[test]
fn a_cascade_goes_as_rows_and_misses_no_new_child() {
    let (_pagefold, one, other) = two_writers(
        "CREATE TABLE parents(id INTEGER PRIMARY KEY);
         CREATE TABLE children(id INTEGER PRIMARY KEY, parent INT REFERENCES parents ON DELETE CASCADE);
         CREATE INDEX by_parent ON children(parent);
         INSERT INTO parents VALUES (1), (2);
         WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 20)
         INSERT INTO children SELECT i, 1 + i % 2 FROM n",
    );
    let before = one.stat("row_commits");
    one.run("PRAGMA foreign_keys = ON; BEGIN IMMEDIATE; DELETE FROM parents WHERE id = 1");
    other.run("INSERT INTO children VALUES (21, 2)");
    one.run("COMMIT; BEGIN IMMEDIATE; DELETE FROM parents WHERE id = 2");
    other.run("INSERT INTO children VALUES (22, 2)");
    assert!(is_busy(&one.execute_batch("COMMIT").unwrap_err()));
    assert_eq!((one.stat("row_commits") - before, one.stat("page_statements")), (1, 0));
}

#[test]
fn a_key_that_lies_behind_a_long_value_is_followed_and_validated() {
    let (pagefold, one, other) = two_writers(
        "CREATE TABLE posts(id INTEGER PRIMARY KEY, body, author);
         CREATE TABLE authors(id INTEGER PRIMARY KEY, n);
         INSERT INTO posts VALUES (1, zeroblob(20000), 2);
         INSERT INTO authors VALUES (2, 0), (3, 0)",
    );
    let count =
        "BEGIN IMMEDIATE; UPDATE authors SET n = n + 1 WHERE id = (SELECT author FROM posts WHERE id = 1)";
    let before = one.stat("row_commits");
    one.run(count);
    other.run("UPDATE authors SET n = 7 WHERE id = 3");
    one.run("COMMIT");
    one.run(count);
    // The row keeps its length, so only its last overflow page changes.
    pagefold.open("db").run("UPDATE posts SET author = 3 WHERE id = 1");
    assert!(is_busy(&one.execute_batch("COMMIT").unwrap_err()));
    assert_eq!((one.stat("row_commits") - before, one.stat("page_statements")), (1, 0));
}

#[test]
fn all_that_fits_in_one_message_goes_as_rows() {
    let (_pagefold, one, other) = two_writers("CREATE TABLE t(id INTEGER PRIMARY KEY, body)");
    one.run("BEGIN IMMEDIATE; INSERT INTO t VALUES (1, zeroblob(700000))");
    other.run("INSERT INTO t VALUES (2, 0)");
    one.run("COMMIT");
    other.check();
}
