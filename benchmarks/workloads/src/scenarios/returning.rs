//! How an ORM saves one new object outside a transaction. It takes the first row and resets the statement, without
//! looking at what the reset says. So the id is in the application's hands before the commit.

use super::prelude::*;
use crate::scenario::Begin::Autocommit;

pub const SCENARIO: Scenario = Scenario {
    mb: 10.0,
    ..Scenario::new(
        "returning",
        "lone INSERTs with RETURNING into an AUTOINCREMENT table, of which only the first row is taken",
        &DATA,
        &[Kind::write("create", 1, 1, create).begin(Autocommit)],
    )
};

/// Each event names the id that its writer was given before, which shows whether that is the id that was saved.
const DATA: Data = Data {
    name: "returning",
    takes_keys: false,
    load,
    sizes: "SELECT 0",
    balance: "SELECT count(*) FROM events",
    rules: &[
        (
            "an id that RETURNING gave is not that of the row that was saved",
            "SELECT count(*) FROM events
             WHERE previous NOT NULL AND writer IS NOT (SELECT writer FROM events earlier WHERE id = events.previous)",
        ),
        (
            "sqlite_sequence is below an id",
            "SELECT count(*) FROM events WHERE id > (SELECT seq FROM sqlite_sequence WHERE name = 'events')",
        ),
    ],
};

fn create(db: &Db, draw: &mut Draw) -> Step {
    let note = draw.note();
    let id = db.first_row(
        "INSERT INTO events(writer, previous, note) VALUES (?, ?, ?) RETURNING id",
        params![draw.writer.number, draw.writer.last_id, note],
    )?;
    draw.was_given("events", Source::Sequence, id);
    Ok(())
}

fn load(db: &Db, draw: &mut Draw, mb: f64, _: Keys) -> Step {
    db.script("CREATE TABLE events(id INTEGER PRIMARY KEY AUTOINCREMENT, writer INT NOT NULL, previous INT, note TEXT)")?;
    (0..rows(mb, 85)).try_for_each(|_| create(db, draw))
}
