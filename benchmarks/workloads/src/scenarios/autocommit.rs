//! Single statements with no transaction around them. Applications seldom retry these, so every
//! abort that is counted here is an error that a user would see.

use super::prelude::*;
use crate::scenario::Begin::Autocommit;

pub const SCENARIO: Scenario = Scenario::new(
    "autocommit",
    "single statements without BEGIN; each abort is a busy error that reached the application",
    &DATA,
    &[
        Kind::write("count", 4, 1, count).begin(Autocommit),
        Kind::write("upsert", 3, 1, upsert).begin(Autocommit),
        Kind::write("append", 2, 1, append).begin(Autocommit),
        Kind::write("expire", 1, -1, expire).begin(Autocommit),
    ],
);

const DATA: Data = Data {
    name: "autocommit",
    takes_keys: false,
    load,
    sizes: "SELECT max(id) FROM pages",
    balance: "SELECT (SELECT sum(views) FROM pages) + (SELECT sum(writes) FROM settings)
                   + (SELECT count(*) FROM events)",
    rules: &[],
};

fn count(db: &Db, draw: &mut Draw) -> Step {
    db.change_one("UPDATE pages SET views = views + 1 WHERE id = ?", [draw.popular_of(draw.sizes[0])])
}

fn upsert(db: &Db, draw: &mut Draw) -> Step {
    db.change_one(
        "INSERT INTO settings VALUES (?, 1, ?) ON CONFLICT DO UPDATE SET writes = writes + 1, value = excluded.value",
        params![format!("user:{}", draw.any_of(2 * draw.sizes[0])), draw.note()],
    )
}

fn append(db: &Db, draw: &mut Draw) -> Step {
    db.change_one("INSERT INTO events VALUES (NULL, ?)", [draw.note()])
}

fn expire(db: &Db, _: &mut Draw) -> Step {
    db.change_any("DELETE FROM events WHERE id = (SELECT min(id) FROM events)", [])
}

fn load(db: &Db, draw: &mut Draw, mb: f64, _: Keys) -> Step {
    db.script(
        "CREATE TABLE pages(id INTEGER PRIMARY KEY, views INT NOT NULL, title TEXT);
         CREATE TABLE settings(key TEXT PRIMARY KEY, writes INT NOT NULL, value TEXT);
         CREATE TABLE events(id INTEGER PRIMARY KEY, what TEXT);",
    )?;
    draw.sizes[0] = rows(mb, 260);
    (0..draw.sizes[0]).try_for_each(|_| {
        db.change_one("INSERT INTO pages VALUES (NULL, 0, ?)", [draw.note()])?;
        upsert(db, draw)?;
        append(db, draw)
    })
}
