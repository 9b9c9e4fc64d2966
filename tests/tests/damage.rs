//! Damage has an error of its own, which no application takes for a conflict or for an unknown outcome.

use pagefold_tests::{Pagefold, Sql, code, connect, is_busy};
use rusqlite::Connection;
use rusqlite::ffi::SQLITE_IOERR_DATA;

/// About 2 MB that does not compress, all of it in packs.
fn filled(table: &str) -> Pagefold {
    let pagefold = Pagefold::serve_with(&["--metrics=+1"]);
    pagefold.open("db").run(&format!(
        "BEGIN; {table};
         WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 2000)
         INSERT INTO t(rowid, body) SELECT i, hex(randomblob(1000)) FROM n; COMMIT"
    ));
    pagefold.command(&["gc", "db"]);
    pagefold
}

/// Another address for the same server has another cache, so its pages must come from the server.
fn uncached(pagefold: &Pagefold) -> Connection {
    connect(&pagefold.uri("db").replace("127.0.0.1", "localhost")).unwrap()
}

#[test]
fn a_commit_that_meets_damage_says_so_and_is_counted() {
    let mut pagefold = filled("CREATE TABLE t(body, n)");
    let db = pagefold.open("db");
    let version = db.version();
    db.run("BEGIN; UPDATE t SET n = 1 WHERE rowid = 1000");
    assert_eq!(pagefold.counter("damage"), 0);
    pagefold.damage_a_pack();

    assert_eq!(code(db.execute_batch("COMMIT")), SQLITE_IOERR_DATA);
    assert!(db.text("PRAGMA pagefold_error").contains("damaged"));
    assert!(pagefold.counter("damage") > 0);
    let other = pagefold.open("db");
    other.run("SELECT 1 FROM t WHERE rowid = 1");
    assert_eq!(other.version(), version);
}

#[test]
fn a_statement_that_meets_damage_says_so() {
    let mut pagefold = filled("CREATE TABLE t(body, n)");
    pagefold.damage_a_pack();
    for sql in ["SELECT max(body) FROM t", "UPDATE t SET n = 1", "BEGIN IMMEDIATE; DELETE FROM t WHERE body"]
    {
        assert_eq!(code(uncached(&pagefold).execute_batch(sql)), SQLITE_IOERR_DATA, "{sql}");
    }
}

#[test]
fn damage_under_a_virtual_table_is_not_called_busy() {
    let mut pagefold = filled("CREATE VIRTUAL TABLE t USING fts5(body)");
    pagefold.damage_a_pack();
    for sql in ["SELECT max(body) FROM t", "BEGIN; INSERT INTO t(t) VALUES ('rebuild'); COMMIT"] {
        let error = uncached(&pagefold).execute_batch(sql).unwrap_err();
        assert!(!is_busy(&error), "{sql}: {error}");
    }
}

#[test]
fn an_open_that_meets_damage_says_so() {
    let mut pagefold = filled("CREATE TABLE t(body, n)");
    let version = pagefold.open("db").version();
    pagefold.open("db").run("UPDATE t SET n = 1");
    pagefold.command(&["gc", "db"]);
    pagefold.stop();
    pagefold.packs().iter().for_each(|pack| std::fs::write(pack, "cut short").unwrap());
    pagefold.start();
    let uri = format!("{}&version={version}", pagefold.uri("db").replace("127.0.0.1", "localhost"));
    assert_eq!(code(connect(&uri).and_then(|db| db.execute_batch("SELECT * FROM t"))), SQLITE_IOERR_DATA);
}
