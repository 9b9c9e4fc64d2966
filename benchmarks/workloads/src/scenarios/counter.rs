//! One row that everybody changes. A transaction that reads it truly conflicts with every other.

use super::prelude::*;
use crate::scenario::Begin::Autocommit;

pub const SCENARIO: Scenario = Scenario::new(
    "counter",
    "one row, which is added to in SQL, or read and written back",
    &DATA,
    &[Kind::write("add", 1, 1, add), Kind::write("rewrite", 1, 1, rewrite)],
)
.portable();
pub const LONE: Scenario = Scenario::new(
    "lone-counter",
    "one row, which is only added to, by a statement without BEGIN",
    &DATA,
    &[Kind::write("add", 1, 1, add).begin(Autocommit)],
)
.portable();
pub const MIXED: Scenario = Scenario::new(
    "mixed",
    "lone-counter, but one transaction in fifty reads the row and writes it back",
    &DATA,
    &[Kind::write("add", 49, 1, add).begin(Autocommit), Kind::write("rewrite", 1, 1, rewrite)],
)
.portable();

const DATA: Data = Data {
    name: "counter",
    takes_keys: false,
    load,
    sizes: "SELECT 0",
    balance: "SELECT n FROM counters",
    rules: &[],
};

fn add(db: &Db, _: &mut Draw) -> Step {
    db.change_one("UPDATE counters SET n = n + 1 WHERE id = ?", [1])
}

fn rewrite(db: &Db, _: &mut Draw) -> Step {
    let [n] = db.one("SELECT n FROM counters WHERE id = ? FOR UPDATE", [1])?;
    db.change_one("UPDATE counters SET n = ? WHERE id = ?", [n + 1, 1])
}

fn load(db: &Db, _: &mut Draw, _: f64, _: Keys) -> Step {
    db.script(
        "CREATE TABLE counters(id INTEGER PRIMARY KEY, n INT NOT NULL); INSERT INTO counters VALUES (1, 0)",
    )
}
