//! Files under a text key, a few at a time and now and then a very large one. The table has a hidden rowid, or none.

use super::prelude::*;

pub const WITH_ROWID: Scenario = Scenario {
    mb: 10.0,
    ..Scenario::new(
        "files",
        "one to five inserts under a text key, and now and then one of 700 KB",
        &DATA,
        &[Kind::write("small", 99, 1, small), Kind::write("large", 1, 1, large)],
    )
};
pub const WITHOUT_ROWID: Scenario = Scenario {
    name: "files-without-rowid",
    about: "files, in a WITHOUT ROWID table",
    data: &Data {
        name: "files-without-rowid",
        load: |db, draw, mb, _| load(db, draw, mb, "WITHOUT ROWID"),
        ..DATA
    },
    ..WITH_ROWID
};

const DATA: Data = Data {
    name: "files",
    takes_keys: false,
    load: |db, draw, mb, _| load(db, draw, mb, ""),
    sizes: "SELECT 0",
    balance: "SELECT count(*) FROM files WHERE part = 1",
    rules: &[
        ("a part is missing", "SELECT sum(iif(part = 1, parts, 0)) - count(*) FROM files"),
        ("a body has the wrong length", "SELECT count(*) FROM files WHERE length(body) != size"),
    ],
};

fn add(db: &Db, draw: &mut Draw, parts: i64, size: i64) -> Step {
    (1..=parts).try_for_each(|part| {
        let key = format!("{:016x}", draw.id());
        db.change_one(
            "INSERT INTO files VALUES (?1, ?2, ?3, ?4, randomblob(?4))",
            params![key, part, parts, size],
        )
    })
}

fn small(db: &Db, draw: &mut Draw) -> Step {
    let parts = draw.any_of(5);
    add(db, draw, parts, 100)
}

fn large(db: &Db, draw: &mut Draw) -> Step {
    add(db, draw, 1, 700_000)
}

fn load(db: &Db, draw: &mut Draw, mb: f64, options: &str) -> Step {
    db.script(&format!(
        "CREATE TABLE files(key TEXT PRIMARY KEY, part INT, parts INT, size INT, body BLOB) {options}"
    ))?;
    (0..rows(mb, 500)).try_for_each(|_| small(db, draw))
}
