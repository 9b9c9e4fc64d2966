//! Which statements a client runs. They are written for `schema.sql`, and each has one right answer on any plan.

use fastrand::Rng;
use pagefold_protocol::Ids::{Declared, Exact, Loose, Ordered};

use crate::feature::Feature;
use crate::sql::call::Kind::{Blob, Insert, Maintain, Pragma, Read, Savepoint, Write};
use crate::sql::call::{Call, Parameter};

/// A group of statements on related tables.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Topic {
    /// Small reads and writes by key, on small tables that all clients share.
    Keyed,
    /// Triggers, foreign keys, and ids that SQLite assigns.
    Orders,
    /// Single inserts that ask for their ids, with `AUTOINCREMENT` and without.
    Ids,
    /// FTS3, FTS4 and FTS5.
    Text,
    /// An R-tree.
    Zones,
    /// Large values, and blob handles.
    Files,
}

use Topic::*;

/// A database, and the way that its clients use it.
#[derive(Debug)]
pub struct Database {
    pub name: &'static str,
    pub page_size: u32,
    pub encoding: &'static str,
    /// What its `ids` are set to. Its topics must take no loose id that the client isn't told of.
    pub ids: pagefold_protocol::Ids,
    /// The tables that keep exact ids all the same.
    pub exact_tables: &'static [&'static str],
    /// A topic is drawn as often as it is listed.
    topics: &'static [Topic],
    /// How many transactions in a thousand change the schema, the statistics or a module's layout.
    upkeep: u32,
    /// The features that it is there for, or none if every round has it. With any, its upkeep is migrations.
    pub features: &'static [Feature],
}

const USUAL: Database = Database {
    name: "",
    page_size: 512,
    encoding: "UTF-8",
    ids: Exact,
    exact_tables: &[],
    topics: &[],
    upkeep: 0,
    features: &[],
};

/// The databases of the SQL clients. All have the same schema.
pub const DATABASES: [Database; 10] = [
    Database { name: "keyed", page_size: 4096, topics: &[Keyed], ..USUAL },
    Database { name: "shop", encoding: "UTF-16le", topics: &[Keyed, Orders, Orders], upkeep: 30, ..USUAL },
    Database { name: "search", page_size: 1024, topics: &[Text, Text, Text, Keyed], upkeep: 20, ..USUAL },
    Database { name: "maps", topics: &[Zones, Zones, Files, Keyed], upkeep: 10, ..USUAL },
    Database {
        name: "exact",
        page_size: 1024,
        topics: &[Ids, Ids, Orders, Orders, Keyed],
        upkeep: 5,
        ..USUAL
    },
    Database { name: "loose", page_size: 1024, ids: Loose, topics: &[Ids, Orders], upkeep: 5, ..USUAL },
    Database {
        name: "declared",
        page_size: 1024,
        ids: Declared,
        topics: &[Ids, Orders, Orders],
        upkeep: 5,
        ..USUAL
    },
    Database { name: "ordered", page_size: 1024, ids: Ordered, topics: &[Ids, Orders], upkeep: 5, ..USUAL },
    Database {
        name: "changing",
        topics: &[Keyed, Keyed, Orders],
        upkeep: 40,
        features: &[Feature::Migrations, Feature::OnlineIndexes],
        ..USUAL
    },
    Database {
        name: "mixed",
        page_size: 1024,
        ids: Loose,
        exact_tables: &["orders", "jobs"],
        topics: &[Ids, Orders, Orders],
        upkeep: 5,
        ..USUAL
    },
];

/// Each changes what later statements give, so a writer that commits across one differs in the replay.
const MIGRATIONS: [&str; 6] = [
    // Now and then a row that is written during its build is a duplicate.
    "CREATE UNIQUE INDEX IF NOT EXISTS one_long_note ON slots(owner) WHERE length(note) > 250",
    "DROP INDEX IF EXISTS one_long_note",
    "CREATE INDEX IF NOT EXISTS orders_by_total ON orders(total, stamp)",
    "DROP INDEX IF EXISTS orders_by_total",
    "CREATE TRIGGER IF NOT EXISTS slot_added AFTER INSERT ON slots BEGIN \
        UPDATE accounts SET balance = balance + 1 WHERE id = new.owner; END",
    "DROP TRIGGER IF EXISTS slot_added",
];

const UPKEEP: [&str; 6] = [
    "ANALYZE accounts",
    "ANALYZE slots",
    "ANALYZE orders",
    "ANALYZE settings",
    "CREATE INDEX IF NOT EXISTS settings_by_value ON settings(value DESC)",
    "DROP INDEX IF EXISTS settings_by_value",
];

const TEXT_UPKEEP: [&str; 6] = [
    "INSERT INTO text3(text3) VALUES ('optimize')",
    "INSERT INTO text4(text4) VALUES ('merge=8,2')",
    "INSERT INTO text4(text4) VALUES ('integrity-check')",
    "INSERT INTO text5(text5) VALUES ('optimize')",
    "INSERT INTO text5(text5) VALUES ('integrity-check')",
    "INSERT INTO article_index(article_index, rank) VALUES ('integrity-check', 1)",
];

const ORDER: &str = "INSERT INTO orders(customer, stamp) VALUES (?, ?)";

/// As a parameter, stands for the id that the last insert was given that had no such parameter itself.
pub const LAST_ID: Parameter = Parameter::Integer(i64::MIN);

/// What a client does next.
pub enum Script {
    /// Statements outside a transaction.
    Statements(Vec<Call>),
    /// `BEGIN`, the steps, and then `COMMIT` or `ROLLBACK`.
    Transaction { begin: &'static str, steps: Vec<Call>, commits: bool },
}

/// Makes a call whose parameters are integers or [`Parameter`]s.
macro_rules! call {
    ($kind:expr, $sql:expr $(, $parameter:expr)* $(,)?) => {
        Call { parameters: vec![$(Parameter::from($parameter)),*], ..Call::new($kind, $sql) }
    };
}

pub struct Workload {
    database: &'static Database,
    rng: Rng,
    last_stamp: i64,
}

impl Workload {
    pub fn new(database: &'static Database, client: u32, rng: Rng) -> Self {
        Self { database, rng, last_stamp: i64::from(client) * 10_000_000 }
    }

    pub fn next_script(&mut self) -> Script {
        let mut steps = Vec::new();
        if self.rng.u32(..1000) < self.database.upkeep {
            if !self.database.features.is_empty() {
                return self.migration();
            }
            steps.push(self.upkeep());
        } else if self.rng.u8(..100) < 35 {
            return Script::Statements(self.action());
        }
        for _ in 0..self.rng.u8(1..5) {
            let action = self.action();
            steps.extend(if self.rng.u8(..8) == 0 { self.in_savepoint(action) } else { action });
        }
        let begin = self.pick(&["BEGIN", "BEGIN IMMEDIATE"]);
        Script::Transaction { begin, steps, commits: self.rng.u8(..100) >= 8 }
    }

    fn migration(&mut self) -> Script {
        let mut steps = vec![call!(Pragma, "PRAGMA pagefold_online_indexes")];
        if self.rng.u8(..60) == 0 {
            let stamp = self.stamp();
            steps.push(call!(Maintain, format!("ALTER TABLE customers ADD COLUMN c{stamp} DEFAULT {stamp}")));
        }
        steps.push(call!(Maintain, self.pick(&MIGRATIONS)));
        // Some go on to use the table after all.
        if self.rng.u8(..3) == 0 {
            steps.extend(self.action());
        }
        Script::Transaction { begin: self.pick(&["BEGIN", "BEGIN IMMEDIATE"]), steps, commits: true }
    }

    fn upkeep(&mut self) -> Call {
        // On a local file too, the pragma finds fault with an FTS5 table that another connection has just changed.
        let changes_text = self.database.topics.contains(&Text);
        match self.rng.u8(..10) {
            0..6 if changes_text => call!(Maintain, self.pick(&TEXT_UPKEEP)),
            0 => call!(Read, "PRAGMA integrity_check"),
            1 => call!(Read, "SELECT rtreecheck('zones')"),
            _ => call!(Maintain, self.pick(&UPKEEP)),
        }
    }

    fn in_savepoint(&mut self, action: Vec<Call>) -> Vec<Call> {
        let mut calls = vec![call!(Savepoint, "SAVEPOINT step")];
        calls.extend(action);
        if self.rng.bool() {
            calls.push(call!(Savepoint, "ROLLBACK TO step"));
        }
        calls.push(call!(Savepoint, "RELEASE step"));
        calls
    }

    fn action(&mut self) -> Vec<Call> {
        match self.pick(self.database.topics) {
            Keyed => match self.rng.u8(..10) {
                0..3 => self.accounts(),
                3..5 => vec![self.settings()],
                5..9 => vec![self.slots()],
                _ => vec![self.jobs()],
            },
            Orders => self.orders(),
            Ids if self.rng.u8(..3) == 0 => vec![self.jobs()],
            Ids => vec![call!(Insert, format!("{ORDER} RETURNING id"), self.key(30), self.stamp())],
            Text => vec![self.text()],
            Zones => self.zones(),
            Files => vec![self.files()],
        }
    }

    fn accounts(&mut self) -> Vec<Call> {
        const PAY: &str = "UPDATE accounts SET balance = balance + ?, stamp = ? WHERE id = ?";
        let (one, other, amount, stamp) = (self.key(100), self.key(100), self.rng.i64(1..200), self.stamp());
        let call = match self.rng.u8(..10) {
            0..2 => call!(Read, "SELECT balance, stamp FROM accounts WHERE id = ?", one),
            2 => call!(Read, "SELECT id, balance FROM accounts WHERE name = ?", format!("ACCOUNT {one}")),
            3 => {
                call!(Read, "SELECT id FROM accounts WHERE balance > 1000 ORDER BY balance DESC, id LIMIT 3")
            }
            4 => call!(Write, format!("{PAY} RETURNING balance"), amount - 100, stamp, one),
            // Two of these that cross would each be right at its snapshot, and wrong together.
            5 => call!(
                Write,
                "UPDATE accounts SET balance = (SELECT balance FROM accounts WHERE id = ?), stamp = ? WHERE id = ?",
                other,
                stamp,
                one,
            ),
            _ => {
                return vec![
                    call!(Write, PAY, -amount, stamp, one),
                    call!(Write, PAY, amount, self.stamp(), other),
                ];
            }
        };
        vec![call]
    }

    fn settings(&mut self) -> Call {
        const UPSERT: &str = "INSERT INTO settings VALUES (?, ?, 1, ?) \
            ON CONFLICT DO UPDATE SET value = value + 1, stamp = excluded.stamp";
        let (scope, name, stamp) = (self.key(10), format!("nâme {}", self.key(8)), self.stamp());
        match self.rng.u8(..10) {
            0..2 => {
                call!(Read, "SELECT value, stamp FROM settings WHERE scope = ? AND name = ?", scope, name)
            }
            2 => call!(Read, "SELECT name, value FROM settings WHERE scope = ? ORDER BY name", scope),
            3..6 => call!(Write, UPSERT, scope, name, stamp),
            6 => call!(Write, format!("{UPSERT} RETURNING value"), scope, name, stamp),
            7 => call!(Write, "INSERT OR IGNORE INTO settings VALUES (?, ?, 0, ?)", scope, name, stamp),
            _ => call!(Write, "DELETE FROM settings WHERE scope = ? AND name = ?", scope, name),
        }
    }

    /// Rows come and go, and grow and shrink, so that leaves split and merge under readers of absent keys.
    fn slots(&mut self) -> Call {
        let (id, owner, stamp) = (self.key(300), self.key(20), self.stamp());
        let longest = self.pick(&[10, 10, 60, 300]);
        let note = self.pick(&["a", "B", "é"]).repeat(self.rng.usize(..longest));
        match self.rng.u8(..20) {
            0..3 => call!(Read, "SELECT * FROM slots WHERE id = ?", id),
            3 => call!(Read, format!("SELECT stamp FROM slots WHERE id IN ({id}, {owner}) ORDER BY id")),
            4 => call!(Read, "SELECT id, stamp FROM slots WHERE id BETWEEN ?1 AND ?1 + 5 ORDER BY id", id),
            5 => call!(Read, "SELECT id, stamp FROM slots WHERE id < ? ORDER BY id DESC LIMIT 2", id),
            6 => call!(Read, "SELECT count(*), sum(stamp) FROM slots WHERE owner = ?", owner),
            7 => call!(Read, "SELECT count(*), min(id) FROM slots WHERE length(note) = ?", owner),
            8 => call!(
                Read,
                "SELECT s.stamp, balance FROM slots s JOIN accounts a ON a.id = owner WHERE s.id = ?",
                id
            ),
            9..12 => call!(Insert, "INSERT INTO slots VALUES (?, ?, ?, ?)", id, owner, note, stamp),
            12 => call!(Insert, "REPLACE INTO slots VALUES (?, ?, ?, ?)", id, owner, note, stamp),
            13..15 => call!(
                Write,
                "UPDATE slots SET owner = ?, note = ?, stamp = ? WHERE id = ?",
                owner,
                note,
                stamp,
                id
            ),
            15 => call!(Write, "UPDATE slots SET stamp = ?2 WHERE id BETWEEN ?1 AND ?1 + 3", id, stamp),
            16 => call!(Write, "UPDATE slots SET id = ?, stamp = ? WHERE id = ?", self.key(300), stamp, id),
            17 => call!(Write, "DELETE FROM slots WHERE id = ? RETURNING stamp", id),
            _ => call!(Write, "DELETE FROM slots WHERE id = ?", id),
        }
    }

    fn jobs(&mut self) -> Call {
        const ADD: &str = "INSERT INTO jobs(priority, stamp) VALUES (?, ?)";
        let (priority, stamp) = (self.rng.i64(0..100), self.stamp());
        match self.rng.u8(..10) {
            0..2 => call!(Insert, ADD, priority, stamp),
            2..4 => call!(Insert, format!("{ADD} RETURNING id"), priority, stamp),
            4 => call!(Read, "SELECT count(*), max(id) FROM jobs"),
            5 => call!(Write, "DELETE FROM jobs WHERE id = (SELECT max(id) FROM jobs)"),
            _ => call!(Write, "DELETE FROM jobs WHERE id = (SELECT min(id) FROM jobs) RETURNING id, stamp"),
        }
    }

    fn orders(&mut self) -> Vec<Call> {
        let (customer, stamp) = (self.key(30), self.stamp());
        let call = match self.rng.u8(..20) {
            0..8 => return self.new_order(customer),
            8..10 => call!(Read, "SELECT * FROM customers WHERE id = ?", customer),
            10..12 => call!(
                Read,
                "SELECT id, total, line, slot FROM orders JOIN items ON \"order\" = id WHERE customer = ? \
                 ORDER BY id DESC, line LIMIT 4",
                customer,
            ),
            12 => call!(Read, "SELECT name, seq FROM sqlite_sequence ORDER BY name"),
            13 => call!(
                Write,
                "DELETE FROM orders WHERE id = (SELECT max(id) FROM orders WHERE customer = ?)",
                customer
            ),
            14..16 => call!(Write, "DELETE FROM customers WHERE id = ? RETURNING orders", customer),
            _ => call!(
                Write,
                "INSERT INTO customers(id, stamp) VALUES (?, ?) ON CONFLICT DO UPDATE SET stamp = excluded.stamp",
                customer,
                stamp,
            ),
        };
        vec![call]
    }

    fn new_order(&mut self, customer: i64) -> Vec<Call> {
        const ITEM: &str = "INSERT INTO items(\"order\", line, price, slot, stamp) \
            VALUES (?, ?, ?, (SELECT id FROM slots WHERE id = ?), ?)";
        let returning = self.pick(&["", " RETURNING id"]);
        let order = format!("{ORDER}{returning}");
        let mut calls = vec![call!(Insert, order, customer, self.stamp())];
        for line in 0..self.rng.i64(0..4) {
            calls.push(call!(Insert, ITEM, LAST_ID, line, self.rng.i64(1..90), self.key(300), self.stamp()));
        }
        calls
    }

    fn text(&mut self) -> Call {
        let (table, id) = (self.pick(&["text3", "text4", "text5", "text5"]), self.key(100));
        let word = format!("w{}", self.key(40));
        let words: Vec<_> = (0..self.rng.u8(1..12)).map(|_| format!("w{}", self.key(40))).collect();
        let body = format!("{} s{}", words.join(" "), self.stamp());
        match self.rng.u8(..20) {
            0..3 => {
                call!(Read, format!("SELECT count(*), sum(rowid) FROM {table} WHERE {table} MATCH ?"), word)
            }
            // A rank depends on totals that the module keeps in memory, and stores with each commit.
            3 => call!(Read, "SELECT rowid, bm25(text5) FROM text5(?) ORDER BY 2, 1 LIMIT 2", word),
            4 => call!(Read, "SELECT rowid, matchinfo(text4, 'nal') FROM text4(?) ORDER BY 1 LIMIT 2", word),
            5 => call!(Read, "SELECT rowid, body FROM article_index(?) ORDER BY rank, 1 LIMIT 2", word),
            6..9 => call!(Write, format!("INSERT INTO {table}(rowid, body) VALUES (?, ?)"), id, body),
            9..12 => call!(Write, format!("REPLACE INTO {table}(rowid, body) VALUES (?, ?)"), id, body),
            12..14 => call!(Write, format!("UPDATE {table} SET body = ? WHERE rowid = ?"), body, id),
            14..16 => call!(Write, format!("DELETE FROM {table} WHERE rowid = ?"), id),
            16..18 => call!(Insert, "INSERT INTO articles VALUES (?, ?) RETURNING id", id, body),
            _ => call!(Write, "DELETE FROM articles WHERE id = ?", id),
        }
    }

    fn zones(&mut self) -> Vec<Call> {
        const BOX: &str = "?1, ?1 + 9, ?2, ?2 + 9, ?3";
        let (id, x, y, stamp) = (self.key(600), self.rng.i64(0..1000), self.rng.i64(0..1000), self.stamp());
        let call = match self.rng.u8(..10) {
            0 => call!(Read, "SELECT * FROM zones WHERE id = ?", id),
            1..3 => call!(
                Read,
                "SELECT id FROM zones WHERE east >= ?1 AND west <= ?1 + 60 AND north >= ?2 AND south <= ?2 + 60 \
                 ORDER BY id",
                x,
                y,
            ),
            3..5 => call!(Write, format!("REPLACE INTO zones VALUES (?4, {BOX})"), x, y, stamp, id),
            5 => call!(
                Write,
                "UPDATE zones SET west = ?1, east = ?1 + 5, stamp = ?2 WHERE id = ?3",
                x,
                stamp,
                id
            ),
            6 => call!(Write, "DELETE FROM zones WHERE id = ?", id),
            _ => {
                let add = call!(Insert, format!("INSERT INTO zones VALUES (NULL, {BOX})"), x, y, stamp);
                let oldest = "SELECT min(rowid) FROM zones_rowid WHERE rowid >= 600 HAVING count(*) > 50";
                return vec![add, call!(Write, format!("DELETE FROM zones WHERE id = ({oldest})"))];
            }
        };
        vec![call]
    }

    /// No file is deleted or shorter than 2,000 bytes, so a blob handle always finds its place.
    fn files(&mut self) -> Call {
        let (row, stamp) = (self.key(12), self.stamp() as u64);
        let content = Parameter::Blob { length: self.rng.usize(2000..12_000), seed: stamp };
        match self.rng.u8(..4) {
            0 => call!(Read, "SELECT content FROM files WHERE id = ?", row),
            1 => call!(Write, "UPDATE files SET content = ? WHERE id = ?", content, row),
            _ => call!(Blob { row, offset: self.rng.usize(..1990), bytes: stamp }, "files"),
        }
    }

    /// One of so many keys. A quarter of the draws go to the first four, so that clients meet on rows as on pages.
    fn key(&mut self, count: i64) -> i64 {
        let count = if self.rng.u8(..4) == 0 { 4 } else { count };
        self.rng.i64(0..count)
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.rng.usize(..choices.len())]
    }

    fn stamp(&mut self) -> i64 {
        self.last_stamp += 1;
        self.last_stamp
    }
}
