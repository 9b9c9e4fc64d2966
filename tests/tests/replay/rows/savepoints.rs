//! Rounds in which a rollback to a savepoint is hard to read, since a leaf often comes back to what it was.
//!
//! The ledger's last leaf has room for a short row and never for a long one. So after another's long row, a move of the
//! snapshot takes a transaction's short row to a new leaf. And a number's record is that of the mark for a rowid allocation.

use std::sync::atomic::Ordering::Relaxed;

use fastrand::Rng;

use super::schema::Schema;
use super::session::Query;

pub const TABLES: [&str; 3] = ["ledger", "accounts", "numbers"];

pub const SETUP: &str = "PRAGMA page_size = 512; BEGIN;
    CREATE TABLE ledger(id INTEGER PRIMARY KEY, n, v); INSERT INTO ledger VALUES (0, 0, zeroblob(300));
    CREATE TABLE accounts(id INTEGER PRIMARY KEY, n);
    WITH RECURSIVE r(x) AS (SELECT 0 UNION ALL SELECT x + 1 FROM r WHERE x < 19) INSERT INTO accounts SELECT x, 0 FROM r;
    CREATE TABLE numbers(id INTEGER PRIMARY KEY); INSERT INTO numbers VALUES (1), (2), (3);
    COMMIT";

/// The statements of one attempt.
pub fn attempt(schema: &Schema, rng: &mut Rng) -> Vec<Query> {
    let newest = schema.tables[0].newest.load(Relaxed);
    let statements = match rng.u32(..6) {
        0 | 1 => vec![append(newest + rng.i64(-3..2), 300)],
        2 => vec![NEW_NUMBER.into()],
        _ => undone(newest, rng),
    };
    statements.iter().map(|sql| Query::plain(sql)).collect()
}

const NEW_NUMBER: &str = "INSERT INTO numbers VALUES (/*[coalesce(new_id('numbers', false),]*/NULL/*[)]*/)";

/// Most of a fixed series of writes, with a savepoint somewhere among them.
fn undone(newest: i64, rng: &mut Rng) -> Vec<String> {
    let number = "(SELECT max(id) FROM numbers)";
    let near_the_end = format!("(SELECT max(id) FROM ledger WHERE id < {})", newest - rng.i64(0..4));
    let mut statements = match rng.u32(..4) {
        0 => vec![format!("DELETE FROM numbers WHERE id = {number}"), NEW_NUMBER.into()],
        _ => vec![
            append(newest + 3, 1),
            format!("UPDATE accounts SET n = 1 - n WHERE id = {}", rng.u32(..20)),
            NEW_NUMBER.into(),
            format!("UPDATE ledger SET n = 1 - n WHERE id = {near_the_end}"),
        ],
    };
    statements.retain(|_| rng.u32(..10) > 0);
    let place = if rng.bool() { 0 } else { rng.usize(..=statements.len()) };
    statements.insert(place, "SAVEPOINT a".into());
    statements.insert(0, "BEGIN IMMEDIATE".into());
    statements.extend(["ROLLBACK TO a".into(), "COMMIT".into()]);
    statements
}

fn append(id: i64, length: usize) -> String {
    format!("INSERT OR IGNORE INTO ledger VALUES ({id}, 0, zeroblob({length}))")
}
