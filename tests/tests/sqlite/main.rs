//! The corners of SQLite's behaviour. None may lose a commit, and none may fake one.

mod attach;
mod auto_vacuum;
mod backup;
mod bad_input;
mod barred_files;
mod begin_immediate;
mod busy_handler;
mod concurrent_writers;
mod conflicts;
mod journal_off;
mod listed_files;
mod loading;
mod named;
mod new_machine;
mod processes;
mod rerun;
mod run;
mod schema_version;
mod settings;
mod silent_loss;
mod snapshots;
mod transactions;
mod unheard;
mod vacuum;

use pagefold_tests::{Pagefold, Sql, retry};
use rusqlite::Connection;

/// A server, and two connections to a database whose one counter is 0.
fn counter() -> (Pagefold, Connection, Connection) {
    let pagefold = Pagefold::serve();
    let one = pagefold.open("db");
    one.run("CREATE TABLE counter(n); INSERT INTO counter VALUES (0)");
    let other = pagefold.open("db");
    (pagefold, one, other)
}

fn count(db: &Connection) -> i64 {
    db.number("SELECT n FROM counter")
}

fn add(db: &Connection, amount: i64) {
    retry(db, || db.execute("UPDATE counter SET n = n + ?", [amount]));
}

/// Adds `rows` rows of 1,000 random bytes to the table `big`.
fn fill(db: &Connection, rows: u32) {
    db.run(&format!(
        "CREATE TABLE IF NOT EXISTS big(id INTEGER PRIMARY KEY, body);
         WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {rows})
         INSERT INTO big(body) SELECT randomblob(1000) FROM n"
    ));
}

/// Enough of every row of `big` to tell two states apart.
fn digest(db: &Connection) -> String {
    db.text("SELECT coalesce(group_concat(id || hex(substr(body, -4))), '') FROM big")
}

fn why(db: &Connection) -> String {
    db.text("PRAGMA pagefold_error")
}
