//! Random schemas: a table of parents, one to four tables of their children, some counters and perhaps a queue.
//!
//! Two columns of every child exist for the checks. The first row of each batch of inserts has the size of the batch in
//! `batch` and 1 in `marks`, the others have 0 in both, and each update adds one to `marks`. So the batches add up to
//! the number of rows, and the marks to the number of writes that committed.

use std::fmt;

use fastrand::Rng;

use super::statement::{Arguments, Statement};
use super::{one_in, pick};
use crate::db::Db;
use crate::draw::Draw;
use crate::ids::Source;
use crate::scenario::Step;

/// The rows that each table of children begins with. Their keys follow from their numbers.
pub const LOADED_ROWS: i64 = 10_000;
const LOADED_JOBS: i64 = 50_000;

pub struct Schema {
    pub parents: i64,
    pub parents_have_uuids: bool,
    /// Whether parents, rows and counters are drawn by Zipf's law, and not uniformly.
    pub is_skewed: bool,
    pub tables: Vec<Table>,
    pub counters: i64,
    pub queue: Option<Queue>,
}

/// A table of children.
pub struct Table {
    pub name: &'static str,
    pub key: Key,
    pub upkeep: Upkeep,
    pub has_large_values: bool,
    has_foreign_key: bool,
    has_unique_index: bool,
    has_index_by_time: bool,
    /// Whether a trigger adds a row to `audits` for each that is inserted.
    is_audited: bool,
    /// The same for the full-text table `words`.
    is_searchable: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Key {
    Serial,
    Autoincrement,
    RandomInteger,
    Uuid { has_rowid: bool },
    Composite { has_rowid: bool },
    Undeclared,
}

/// What becomes of a parent when it gets children.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Upkeep {
    Nothing,
    TouchedAfter,
    CountedBefore,
    CountedAfter,
    CountedByTrigger,
}

/// What becomes of the oldest job when it is claimed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Queue {
    Deleted,
    MarkedDone,
}

impl Schema {
    pub fn random(rng: &mut Rng) -> Self {
        let names = &["t0", "t1", "t2", "t3"][..rng.u32(1..=4) as usize];
        Self {
            parents: pick(rng, &[(1, 10), (2, 100), (3, 1000), (3, LOADED_ROWS)]),
            parents_have_uuids: one_in(rng, 3),
            is_skewed: rng.bool(),
            tables: names.iter().map(|name| Table::random(rng, name)).collect(),
            counters: pick(rng, &[(1, 1), (1, 16), (1, 1000)]),
            queue: pick(rng, &[(6, None), (1, Some(Queue::Deleted)), (1, Some(Queue::MarkedDone))]),
        }
    }

    fn definitions(&self) -> Vec<String> {
        let id_type = if self.parents_have_uuids { "TEXT" } else { "INTEGER" };
        let counted = self.tables.iter().filter(|table| table.is_counted());
        let counts: String = counted.map(|table| format!(", {}_count INT DEFAULT 0", table.name)).collect();
        let mut sql = vec![
            format!("CREATE TABLE parents(id {id_type} PRIMARY KEY, updated INT, body TEXT{counts})"),
            "CREATE TABLE counters(name TEXT PRIMARY KEY, value INT NOT NULL)".into(),
        ];
        if self.tables.iter().any(|table| table.is_audited) {
            sql.push(
                "CREATE TABLE audits(id INTEGER PRIMARY KEY AUTOINCREMENT, source TEXT, sign INT, text TEXT)"
                    .into(),
            );
        }
        if self.tables.iter().any(|table| table.is_searchable) {
            sql.push("CREATE VIRTUAL TABLE words USING fts5(source UNINDEXED, sign UNINDEXED, text)".into());
        }
        sql.extend(self.tables.iter().flat_map(|table| table.definitions(id_type)));
        if self.queue.is_some() {
            sql.push("CREATE TABLE jobs(id INTEGER PRIMARY KEY AUTOINCREMENT, done INT, due INT)".into());
            sql.push("CREATE INDEX jobs_ready ON jobs(done, due)".into());
        }
        sql
    }

    pub fn load(&self, db: &Db, draw: &mut Draw) -> Step {
        db.script(&self.definitions().join(";"))?;
        let mut fill = |count, statement: Statement| {
            (1..=count).try_for_each(|number| statement.run(db, draw, &mut Arguments::loading(self, number)))
        };
        fill(self.parents, Statement::write("INSERT INTO parents(id, body) VALUES (:parent, :text)", 0))?;
        fill(self.counters, Statement::write("INSERT INTO counters VALUES (:counter, 0)", 0))?;
        if self.queue.is_some() {
            fill(LOADED_JOBS, Statement::write("INSERT INTO jobs(done, due) VALUES (0, :row)", 0))?;
        }
        for table in &self.tables {
            fill(LOADED_ROWS, Statement::write(table.insert_loaded_row("1", ":text"), 0))?;
        }
        self.tables.iter().filter(|table| table.is_counted()).try_for_each(|Table { name, .. }| {
            db.script(&format!(
                "UPDATE parents SET {name}_count = (SELECT count(*) FROM {name} WHERE parent = parents.id)"
            ))
        })
    }

    /// Selects the sum that every statement moves by its [`Statement::change`].
    pub fn balance(&self) -> String {
        let mut sums = vec!["(SELECT sum(value) FROM counters)".to_string()];
        sums.extend(self.tables.iter().map(|table| format!("(SELECT sum(marks) FROM {})", table.name)));
        sums.extend(self.queue.map(|_| "(SELECT count(*) FROM jobs WHERE done = 0)".into()));
        format!("SELECT {}", sums.join(" + "))
    }

    /// Each is a complaint, and a query that gives 0 unless it is deserved.
    pub fn rules(&self) -> Vec<(String, String)> {
        let mut rules = Vec::new();
        for table @ Table { name, .. } in &self.tables {
            rules.push((
                format!("a batch of {name} is not whole"),
                format!("SELECT count(*) - sum(batch) FROM {name}"),
            ));
            rules.extend(table.trails().map(|trail| {
                let sql = format!(
                    "SELECT sum(sign) - (SELECT count(*) FROM {name}) FROM {trail} WHERE source = '{name}'"
                );
                (format!("{trail} disagrees with {name}"), sql)
            }));
            if table.is_counted() {
                rules.push((
                    format!("parents have miscounted their rows in {name}"),
                    format!(
                        "SELECT count(*) FROM parents
                         WHERE {name}_count != (SELECT count(*) FROM {name} WHERE parent = parents.id)"
                    ),
                ));
            }
        }
        rules
    }
}

impl fmt::Display for Schema {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let traffic = if self.is_skewed { "by Zipf's law" } else { "uniformly" };
        writeln!(f, "Parents: {}. Counters: {}. Rows are drawn {traffic}.", self.parents, self.counters)?;
        self.definitions().iter().try_for_each(|sql| writeln!(f, "{sql};"))
    }
}

impl Table {
    fn random(rng: &mut Rng, name: &'static str) -> Self {
        use {Key::*, Upkeep::*};
        let has_rowid = !one_in(rng, 3);
        let keys = [
            (2, Serial),
            (3, Autoincrement),
            (1, RandomInteger),
            (3, Uuid { has_rowid }),
            (3, Composite { has_rowid }),
            (1, Undeclared),
        ];
        let upkeeps =
            [(4, Nothing), (1, TouchedAfter), (1, CountedBefore), (1, CountedAfter), (1, CountedByTrigger)];
        Self {
            name,
            key: pick(rng, &keys),
            upkeep: pick(rng, &upkeeps),
            has_large_values: one_in(rng, 6),
            has_foreign_key: rng.bool(),
            has_unique_index: one_in(rng, 3),
            has_index_by_time: one_in(rng, 3),
            is_audited: false,
            is_searchable: false,
        }
    }

    pub fn add_triggers(&mut self, rng: &mut Rng) {
        (self.is_audited, self.is_searchable) = (one_in(rng, 5), one_in(rng, 10));
    }

    /// The tables to which its triggers add a row for each of its own that comes or goes.
    fn trails(&self) -> impl Iterator<Item = &'static str> {
        self.is_audited.then_some("audits").into_iter().chain(self.is_searchable.then_some("words"))
    }

    fn is_counted(&self) -> bool {
        !matches!(self.upkeep, Upkeep::Nothing | Upkeep::TouchedAfter)
    }

    fn definitions(&self, parent_type: &str) -> Vec<String> {
        let name = self.name;
        let (id, constraint) = match self.key {
            Key::Serial | Key::RandomInteger => ("id INTEGER PRIMARY KEY, ", ""),
            Key::Autoincrement => ("id INTEGER PRIMARY KEY AUTOINCREMENT, ", ""),
            Key::Uuid { .. } => ("id TEXT PRIMARY KEY, ", ""),
            Key::Composite { .. } => ("id INT, ", ", PRIMARY KEY(parent, created, id)"),
            Key::Undeclared => ("", ""),
        };
        let references = if self.has_foreign_key { " REFERENCES parents" } else { "" };
        let options = match self.key {
            Key::Uuid { has_rowid: false } | Key::Composite { has_rowid: false } => " WITHOUT ROWID",
            _ => "",
        };
        let mut sql = vec![format!(
            "CREATE TABLE {name}({id}parent {parent_type}{references}, created INT, code INT, batch INT, \
             marks INT, body TEXT{constraint}){options}"
        )];
        if constraint.is_empty() {
            sql.push(format!("CREATE INDEX {name}_by_parent ON {name}(parent, created)"));
        }
        if self.has_unique_index {
            sql.push(format!("CREATE UNIQUE INDEX {name}_by_code ON {name}(code)"));
        }
        if self.has_index_by_time {
            sql.push(format!("CREATE INDEX {name}_by_time ON {name}(created)"));
        }
        if self.upkeep == Upkeep::CountedByTrigger {
            sql.extend([("INSERT", '+', "new"), ("DELETE", '-', "old")].map(|(event, sign, row)| {
                format!(
                    "CREATE TRIGGER {name}_{row} AFTER {event} ON {name} BEGIN \
                     UPDATE parents SET {name}_count = {name}_count {sign} 1 WHERE id = {row}.parent; END"
                )
            }));
        }
        for trail in self.trails() {
            sql.extend([("INSERT", 1, "new"), ("DELETE", -1, "old")].map(|(event, sign, row)| {
                format!(
                    "CREATE TRIGGER {name}_{row}_{trail} AFTER {event} ON {name} BEGIN \
                     INSERT INTO {trail}(source, sign, text) VALUES ('{name}', {sign}, substr({row}.body, 1, 40)); END"
                )
            }));
        }
        sql
    }

    /// The parameter for a new `body`.
    pub fn body(&self) -> &'static str {
        if self.has_large_values { ":large_text" } else { ":text" }
    }

    /// Where its ids come from, if SQLite assigns them and the application sees them.
    pub fn id_source(&self) -> Option<Source> {
        match self.key {
            Key::Serial => Some(Source::Append),
            Key::Autoincrement => Some(Source::Sequence),
            _ => None,
        }
    }

    pub fn insert_new_row(&self) -> String {
        let (column, id) = match self.key {
            Key::Serial | Key::Autoincrement | Key::Undeclared => ("", ""),
            Key::RandomInteger | Key::Composite { .. } => ("id, ", ":random, "),
            Key::Uuid { .. } => ("id, ", ":random_uuid, "),
        };
        format!(
            "INSERT INTO {}({column}parent, created, code, batch, marks, body) \
             VALUES ({id}:parent, :now, :random, :batch, :is_first, {})",
            self.name,
            self.body()
        )
    }

    pub fn insert_loaded_row(&self, marks: &str, body: &str) -> String {
        let (column, id) = self.id_of_loaded_row();
        format!(
            "INSERT INTO {}({column}, parent, created, code, batch, marks, body) \
             VALUES ({id}, :row_parent, :row, :row_hash, 1, {marks}, {body})",
            self.name
        )
    }

    /// The condition that finds a loaded row by its key.
    pub fn is_loaded_row(&self) -> String {
        let (column, id) = self.id_of_loaded_row();
        match self.key {
            Key::Composite { .. } => format!("parent = :row_parent AND created = :row AND {column} = {id}"),
            _ => format!("{column} = {id}"),
        }
    }

    fn id_of_loaded_row(&self) -> (&'static str, &'static str) {
        match self.key {
            Key::Serial | Key::Autoincrement => ("id", ":row"),
            Key::RandomInteger | Key::Composite { .. } => ("id", ":row_hash"),
            Key::Uuid { .. } => ("id", ":row_uuid"),
            Key::Undeclared => ("rowid", ":row"),
        }
    }
}
