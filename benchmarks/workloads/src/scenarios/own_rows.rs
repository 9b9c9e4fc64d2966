//! Small tables in which each writer has rows of its own. No two writers share a row, and all share a few leaves.

use super::prelude::*;
use crate::draw::micros_now;

pub const SUMMARIES: Scenario = Scenario::new(
    "summaries",
    "each writer updates its own row of a table of 200",
    &DATA,
    &[Kind::write("count", 1, 1, count)],
);
pub const SETTINGS: Scenario = Scenario::new(
    "settings",
    "summaries, and each writer upserts, deletes or rewrites one of its own ten text keys",
    &DATA,
    &[
        Kind::write("upsert", 6, 1, upsert),
        Kind::write("delete", 2, 1, delete),
        Kind::write("rewrite", 2, 1, rewrite),
    ],
);

const USERS: i64 = 200;
const KEYS_EACH: i64 = 10;

/// A summary's `lengths` has six bits for each of the user's keys: the length of its value, or 0 if it has none.
/// So every setting can be checked, and a transaction needs no statement for that.
const DATA: Data = Data {
    name: "own-rows",
    takes_keys: false,
    load,
    sizes: "SELECT 0",
    balance: "SELECT sum(edits) FROM summaries",
    rules: &[(
        "a setting is not what its writer left",
        "WITH places(n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM places WHERE n < 9)
         SELECT count(*) FROM summaries CROSS JOIN places
         WHERE (lengths >> (6 * n)) & 63
            != coalesce((SELECT length(value) FROM settings WHERE key = 'user' || user || '/' || n), 0)",
    )],
};

struct Setting {
    user: i64,
    place: i64,
}

impl Setting {
    fn draw(draw: &mut Draw) -> Self {
        Self { user: user(draw), place: draw.below(KEYS_EACH) }
    }

    fn key(&self) -> String {
        format!("user{}/{}", self.user, self.place)
    }

    fn upsert(&self, db: &Db, draw: &mut Draw) -> Step {
        let value = value(draw);
        db.change_one(
            "INSERT INTO settings VALUES (?, ?) ON CONFLICT(key) DO UPDATE SET value = excluded.value",
            params![self.key(), value],
        )?;
        self.summarize(db, &value)
    }

    fn summarize(&self, db: &Db, value: &str) -> Step {
        let shift = 6 * self.place;
        db.change_one(
            "UPDATE summaries SET edits = edits + 1, edited_at = ?, lengths = lengths & ? | ? WHERE user = ?",
            [micros_now(), !(63 << shift), (value.len() as i64) << shift, self.user],
        )
    }
}

fn user(draw: &Draw) -> i64 {
    draw.writer.number % USERS
}

fn value(draw: &mut Draw) -> String {
    let length = 10 + draw.below(41);
    draw.text(length as usize)
}

fn count(db: &Db, draw: &mut Draw) -> Step {
    db.change_one(
        "UPDATE summaries SET edits = edits + 1, edited_at = ? WHERE user = ?",
        [micros_now(), user(draw)],
    )
}

fn upsert(db: &Db, draw: &mut Draw) -> Step {
    Setting::draw(draw).upsert(db, draw)
}

fn delete(db: &Db, draw: &mut Draw) -> Step {
    let setting = Setting::draw(draw);
    db.change("DELETE FROM settings WHERE key = ?", [setting.key()])?;
    setting.summarize(db, "")
}

fn rewrite(db: &Db, draw: &mut Draw) -> Step {
    let (setting, value) = (Setting::draw(draw), value(draw));
    if db.rows::<0>("SELECT value FROM settings WHERE key = ?", [setting.key()])?.count == 0 {
        return count(db, draw);
    }
    db.change_one("UPDATE settings SET value = ? WHERE key = ?", params![value, setting.key()])?;
    setting.summarize(db, &value)
}

fn load(db: &Db, draw: &mut Draw, _: f64, _: Keys) -> Step {
    db.script(
        "CREATE TABLE summaries(user INTEGER PRIMARY KEY, edits INT, edited_at INT, lengths INT);
         CREATE TABLE settings(key TEXT PRIMARY KEY, value TEXT);",
    )?;
    (0..USERS).try_for_each(|user| db.change_one("INSERT INTO summaries VALUES (?, 0, 0, 0)", [user]))?;
    for place in 0..KEYS_EACH {
        for user in 0..USERS {
            // Upserts come three times as often as deletes, so in the long run three keys of four are there.
            if draw.below(4) > 0 {
                Setting { user, place }.upsert(db, draw)?;
            }
        }
    }
    Ok(())
}
