//! Sessions under random text keys, so that every b-tree is an index with long keys in its interior.

use super::prelude::*;

pub const SCENARIO: Scenario = Scenario::new(
    "text-keys",
    "sessions keyed by random text, in a WITHOUT ROWID table with a text index",
    &DATA,
    &[Kind::write("open", 3, 1, open), Kind::write("touch", 4, 0, touch), Kind::write("close", 3, -1, close)],
);

const DATA: Data = Data {
    name: "text-keys",
    takes_keys: false,
    load,
    sizes: "SELECT 0",
    balance: "SELECT count(*) FROM sessions",
    rules: &[(
        "a session's visits and trail disagree",
        "SELECT count(*) FROM sessions WHERE visits != length(trail)",
    )],
};

fn token(draw: &mut Draw) -> String {
    format!("{:016x}{:016x}", draw.id(), draw.id())
}

fn open(db: &Db, draw: &mut Draw) -> Step {
    let email = format!("{}.{}@{}.example", draw.word(), draw.id(), draw.word());
    db.change_one("INSERT INTO sessions VALUES (?, ?, 0, '', ?)", params![token(draw), email, draw.note()])
}

fn touch(db: &Db, draw: &mut Draw) -> Step {
    let near = token(draw);
    let [visits] = db.find("SELECT visits FROM sessions WHERE token >= ? ORDER BY token LIMIT 1", [&near])?;
    db.change_one(
        "UPDATE sessions SET visits = ?, trail = trail || '.'
         WHERE token = (SELECT min(token) FROM sessions WHERE token >= ?)",
        params![visits + 1, near],
    )
}

fn close(db: &Db, draw: &mut Draw) -> Step {
    db.change_any(
        "DELETE FROM sessions WHERE token = (SELECT min(token) FROM sessions WHERE token >= ?)",
        [token(draw)],
    )
}

fn load(db: &Db, draw: &mut Draw, mb: f64, _: Keys) -> Step {
    db.script(
        "CREATE TABLE sessions(token TEXT PRIMARY KEY, email TEXT NOT NULL COLLATE NOCASE, visits INT NOT NULL,
                               trail TEXT NOT NULL, agent TEXT) WITHOUT ROWID;
         CREATE INDEX sessions_by_email ON sessions(email);",
    )?;
    (0..rows(mb, 270)).try_for_each(|_| open(db, draw))
}
