//! What reads cost, in round trips and bytes, and that no shortcut changes an answer.

mod caches;
mod disk;
mod erasure;
mod prefetch;
mod scouts;
mod staleness;
mod statement_prefetch;

use pagefold_tests::{Pagefold, Sql, connect, extension, output};
use rusqlite::Connection;

/// A connection with a cache and a socket of its own, as in another process. Clients are told apart by
/// their settings, so each `number` spells the URL differently.
fn stranger(pagefold: &Pagefold, number: usize, parameters: &str) -> Connection {
    connect(&format!("{}{}{parameters}", pagefold.uri("db"), "/".repeat(number))).unwrap()
}

/// Makes a table with four rows in each 4 KB leaf.
fn fill(db: &Connection, table: &str, rows: u32) {
    db.run(&format!(
        "CREATE TABLE {table}(id INTEGER PRIMARY KEY, n, body);
         WITH RECURSIVE each(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM each LIMIT {rows})
         INSERT INTO {table} SELECT i, 2, zeroblob(900) FROM each"
    ));
}

/// By how much some work raises one of a connection's counts.
fn cost(db: &Connection, stat: &str, work: impl FnOnce()) -> u64 {
    let before = db.stat(stat);
    work();
    db.stat(stat) - before
}

/// Runs SQL in the `sqlite3` shell, with a page cache of a given size.
fn shell(pagefold: &Pagefold, cache: &str, uri: &str, sql: &str) -> String {
    let (load, open) = (format!(".load {}", extension().display()), format!(".open {uri}"));
    output(
        pagefold
            .client("sqlite3")
            .env("PAGEFOLD_CACHE", cache)
            .args(["-bail", ":memory:", &load, &open, sql]),
    )
}
