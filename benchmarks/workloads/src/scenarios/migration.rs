//! Quayline's writers, while a deployment changes the schema of a table that they write to.

use std::time::Duration;

use super::prelude::*;
use super::quayline::{DATA, HOT};
use crate::scenario::Companion;

pub const SCENARIO: Scenario = Scenario {
    name: "migration",
    about: "hot, while a column and an index are added or dropped every two seconds",
    data: &Data { name: "migration", ..DATA },
    postgres: None,
    mb: 50.0,
    companion: Some(Companion { kind: Kind::write("migrate", 1, 0, migrate), pause: Duration::from_secs(2) }),
    ..HOT
};

fn migrate(db: &Db, _: &mut Draw) -> Step {
    db.script(match db.number("SELECT count(*) FROM sqlite_schema WHERE name = 'customers_by_notes'")? {
        0 => {
            "ALTER TABLE customers ADD COLUMN tier INT NOT NULL DEFAULT 0;
             CREATE INDEX customers_by_notes ON customers(notes, tier);"
        }
        _ => "DROP INDEX customers_by_notes; ALTER TABLE customers DROP COLUMN tier;",
    })
}
