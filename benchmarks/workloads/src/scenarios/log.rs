//! The worst case for page checks: every commit writes the same leaf, and every third one splits it.

use super::prelude::*;
use crate::draw::micros_now;

pub const SCENARIO: Scenario = Scenario {
    mb: 10.0,
    ..Scenario::new("log", "an append-only table of 1 KB rows", &DATA, &[Kind::write("append", 1, 1, append)])
};

const DATA: Data = Data {
    name: "log",
    takes_keys: false,
    load,
    sizes: "SELECT 0",
    balance: "SELECT count(*) FROM entries",
    rules: &[
        (crate::ids::GAPS, "SELECT max(id) - count(*) FROM entries"),
        ("an entry has the wrong length", "SELECT count(*) FROM entries WHERE length(body) != 1024"),
    ],
};

fn append(db: &Db, draw: &mut Draw) -> Step {
    db.change_one("INSERT INTO entries VALUES (NULL, ?, ?)", params![micros_now(), draw.text(1024)])?;
    draw.was_given("entries", Source::Append, db.sqlite()?.last_insert_rowid());
    Ok(())
}

fn load(db: &Db, draw: &mut Draw, mb: f64, _: Keys) -> Step {
    db.script("CREATE TABLE entries(id INTEGER PRIMARY KEY, at INT NOT NULL, body TEXT NOT NULL)")?;
    (0..rows(mb, 1365)).try_for_each(|_| append(db, draw))
}
