//! Values of 2 to 40 KB, always being deleted and added. Their amount is steady, so the file's size should be.

use rusqlite::OptionalExtension;

use super::prelude::*;
use crate::scenario::Stop;

pub const SCENARIO: Scenario = Scenario {
    mb: 200.0,
    ..Scenario::new(
        "blobs",
        "large values on overflow pages, replaced and rewritten in steady churn",
        &DATA,
        &[Kind::write("replace", 3, 1, replace), Kind::write("rewrite", 1, 1, rewrite)],
    )
};

const DATA: Data = Data {
    name: "blobs",
    takes_keys: false,
    load,
    sizes: "SELECT 0",
    balance: "SELECT sum(generation) FROM files",
    rules: &[(
        "a value has the wrong length",
        "SELECT count(*) FROM files WHERE length(body) != 2000 + seed % 38000",
    )],
};

/// A value follows from its seed, so that a page of another value in its chain would show.
fn body(seed: i64) -> Vec<u8> {
    let mut body = vec![0; 2000 + seed as usize % 38_000];
    fastrand::Rng::with_seed(seed as u64).fill(&mut body);
    body
}

/// Reads and checks a random file, and returns its id and generation.
fn pick(db: &Db, draw: &mut Draw) -> Step<(i64, i64)> {
    let mut query =
        db.sqlite()?.prepare_cached("SELECT id, generation, seed, body FROM files WHERE id >= ? LIMIT 1")?;
    let found = query.query_row([draw.id()], |row| <(i64, i64, i64, Vec<u8>)>::try_from(row)).optional()?;
    let (id, generation, seed, stored) = found.ok_or(Stop::NothingToDo)?;
    expect(stored == body(seed), "a value is not what was stored")?;
    Ok((id, generation))
}

fn insert(db: &Db, draw: &mut Draw, generation: i64) -> Step {
    let seed = draw.id();
    db.change_one("INSERT INTO files VALUES (?, ?, ?, ?)", params![draw.id(), generation, seed, body(seed)])
}

fn replace(db: &Db, draw: &mut Draw) -> Step {
    let (id, generation) = pick(db, draw)?;
    db.change_one("DELETE FROM files WHERE id = ?", [id])?;
    insert(db, draw, generation + 1)
}

fn rewrite(db: &Db, draw: &mut Draw) -> Step {
    let (id, generation) = pick(db, draw)?;
    let seed = draw.id();
    let sql = "UPDATE files SET generation = ?, seed = ?, body = ? WHERE id = ?";
    db.change_one(sql, params![generation + 1, seed, body(seed), id])
}

fn load(db: &Db, draw: &mut Draw, mb: f64, _: Keys) -> Step {
    db.script(
        "CREATE TABLE files(id INTEGER PRIMARY KEY, generation INT NOT NULL, seed INT NOT NULL, body BLOB)",
    )?;
    (0..rows(mb, 22_000)).try_for_each(|_| insert(db, draw, 0))
}
