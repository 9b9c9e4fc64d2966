//! A first-in, first-out queue: all producers meet on its last leaf, and all consumers on its first.

use super::prelude::*;

pub const SCENARIO: Scenario = Scenario {
    mb: 10.0,
    ..Scenario::new(
        "queue",
        "a work queue: add at the tail, take from the head",
        &DATA,
        &[Kind::write("add", 1, 1, add), Kind::write("take", 1, 1, take)],
    )
};

const DATA: Data = Data {
    name: "queue",
    takes_keys: false,
    load,
    sizes: "SELECT 0",
    balance: "SELECT (SELECT count(*) FROM waiting) + 2 * (SELECT count(*) FROM done)",
    rules: &[
        (
            "a job is both waiting and done",
            "SELECT count(*) FROM waiting WHERE job IN (SELECT job FROM done)",
        ),
        (
            "a job was taken out of turn",
            "SELECT count(*) - coalesce(max(place) - min(place) + 1, 0) FROM waiting",
        ),
    ],
};

fn add(db: &Db, draw: &mut Draw) -> Step {
    db.change_one("INSERT INTO waiting VALUES (NULL, ?, ?)", params![draw.id(), draw.note()])
}

/// A job that is taken twice breaks the primary key of `done`.
fn take(db: &Db, draw: &mut Draw) -> Step {
    let [place, job] = db.find("SELECT place, job, payload FROM waiting ORDER BY place LIMIT 1", [])?;
    db.change_one("DELETE FROM waiting WHERE place = ?", [place])?;
    db.change_one("INSERT INTO done VALUES (?, ?)", params![job, draw.note()])
}

fn load(db: &Db, draw: &mut Draw, mb: f64, _: Keys) -> Step {
    db.script(
        "CREATE TABLE waiting(place INTEGER PRIMARY KEY, job INT NOT NULL, payload TEXT);
         CREATE TABLE done(job INTEGER PRIMARY KEY, result TEXT);",
    )?;
    let jobs = rows(mb, 95);
    (0..jobs).try_for_each(|_| add(db, draw))?;
    (0..jobs * 9 / 10).try_for_each(|_| take(db, draw))
}
