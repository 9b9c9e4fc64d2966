//! `PRAGMA schema_version` never meets the cookie that SQLite is shown after a failed read.

use pagefold_tests::{Pagefold, Sql, is_busy};
use rusqlite::{Connection, Result};

const ASK: &str = "PRAGMA schema_version";

fn meet_a_busy_read(db: &Connection, other: &Connection) {
    let mut query = db.prepare("SELECT id FROM todo").unwrap();
    let mut cursor = query.query([]).unwrap();
    cursor.next().unwrap();
    other.run("UPDATE stock SET n = n + 1");
    db.run("BEGIN; UPDATE todo SET done = done + 1 WHERE id = 1; COMMIT");
    assert!(is_busy(&db.query_row("SELECT n FROM stock", [], |_| Ok(())).unwrap_err()));
}

/// Runs a transaction that may be busy once.
fn within<T>(db: &Connection, opening: &str, work: impl Fn() -> Result<T>) -> T {
    db.run(opening);
    let outcome = work().or_else(|error| {
        assert!(is_busy(&error), "{opening}: {error}");
        db.run(&format!("ROLLBACK; {opening}"));
        work()
    });
    db.run("COMMIT");
    outcome.unwrap()
}

#[test]
fn a_transaction_reads_and_sets_the_true_version_after_a_busy_read() {
    let pagefold = Pagefold::serve();
    let (db, other) = (pagefold.open("db"), pagefold.open("db"));
    db.run(
        "CREATE TABLE todo(id INTEGER PRIMARY KEY, done); INSERT INTO todo VALUES (1, 0), (2, 0);
         CREATE TABLE stock(n); INSERT INTO stock VALUES (0); PRAGMA writable_schema = ON",
    );
    for opening in ["BEGIN", "BEGIN IMMEDIATE", "BEGIN; UPDATE stock SET n = n + 1"] {
        let version = other.number(ASK);
        meet_a_busy_read(&db, &other);
        let read = || db.prepare_cached(ASK)?.query_row([], |row| row.get::<_, i64>(0));
        assert_eq!(within(&db, opening, read), version, "{opening}");
        meet_a_busy_read(&db, &other);
        within(&db, opening, || db.execute_batch(&format!("{ASK} = {}", version + 1)));
        assert_eq!(other.number(ASK), version + 1, "{opening}");
    }
    assert_eq!(db.number("PRAGMA writable_schema"), 1);
}
