//! FTS5 adds a segment and rewrites one structure record in every commit, whichever rows it touches.

use std::time::Duration;

use super::prelude::*;
use crate::scenario::Companion;

pub const SCENARIO: Scenario = Scenario {
    mb: 20.0,
    ..Scenario::new(
        "fts5",
        "notes with a full-text index",
        &DATA,
        &[
            Kind::write("post", 4, 1, post),
            Kind::write("remove", 2, -1, remove),
            Kind::read("match", 4, search),
        ],
    )
};
pub const NEIGHBOUR: Scenario = Scenario {
    name: "fts5-neighbour",
    about: "fts5, while one writer adds rows to an unrelated table",
    data: &Data { name: "fts5-neighbour", load: load_with_visits, ..DATA },
    companion: Some(Companion { kind: Kind::write("visit", 1, 0, visit), pause: Duration::from_millis(5) }),
    ..SCENARIO
};

// `integrity_check` also compares the index with the text.
const DATA: Data = Data {
    name: "fts5",
    takes_keys: false,
    load,
    sizes: "SELECT 0",
    balance: "SELECT count(*) FROM notes",
    rules: &[(
        "the index does not find every note",
        "SELECT (SELECT count(*) FROM notes) - (SELECT count(*) FROM notes('everyone'))",
    )],
};

fn post(db: &Db, draw: &mut Draw) -> Step {
    let id = draw.id();
    db.change_one(
        "INSERT INTO notes(rowid, body) VALUES (?, ?)",
        params![id, format!("everyone n{id} {}", draw.note())],
    )
}

fn any_note(db: &Db, draw: &mut Draw) -> Step<i64> {
    db.find("SELECT rowid FROM notes WHERE rowid >= ? ORDER BY rowid LIMIT 1", [draw.id()]).map(|[id]| id)
}

fn remove(db: &Db, draw: &mut Draw) -> Step {
    db.change_one("DELETE FROM notes WHERE rowid = ?", [any_note(db, draw)?])
}

fn search(db: &Db, draw: &mut Draw) -> Step {
    let id = any_note(db, draw)?;
    let [found] = db.one("SELECT rowid FROM notes(?)", [format!("n{id}")])?;
    expect(found == id, "a search found another note")
}

fn visit(db: &Db, draw: &mut Draw) -> Step {
    db.change_one("INSERT INTO visits(page) VALUES (?)", [draw.word()])
}

fn load_with_visits(db: &Db, draw: &mut Draw, mb: f64, keys: Keys) -> Step {
    db.script("CREATE TABLE visits(id INTEGER PRIMARY KEY, page TEXT)")?;
    load(db, draw, mb, keys)
}

fn load(db: &Db, draw: &mut Draw, mb: f64, _: Keys) -> Step {
    db.script("CREATE VIRTUAL TABLE notes USING fts5(body)")?;
    (0..rows(mb, 330)).try_for_each(|_| post(db, draw))
}
