//! Random schemas, with as many as possible of the things that change a statement's program.
//!
//! Every table has the same columns, so any statement fits any table: a key `id`, a second key `k`, a group `g`, a
//! counter `n`, a parent `p`, a payload `v`, and `late`, which is added after the first rows.
//!
//! What stands between `/*[` and `]*/` is a comment for Pagefold. The judge takes it as SQL, and can then dictate ids.

use std::sync::atomic::AtomicI64;

use fastrand::Rng;

use super::{Ids, counters};
use crate::workload::pick;

const INDEXES: &[&str] = &[
    "(g)",
    "(g, n)",
    "(g DESC, k)",
    "(g, id DESC)",
    "(k)",
    "(k DESC, n)",
    "(k COLLATE NOCASE)",
    "(k COLLATE RTRIM, g)",
    "(lower(k))",
    "(g + n)",
    "(g) WHERE n > 5",
    "(k) WHERE p IS NOT NULL",
    "(p)",
    "(p)",
    "(p, g)",
    "(late)",
    "(g, late)",
];
const UNIQUE_INDEXES: &[&str] =
    &["(g, k)", "(k COLLATE NOCASE)", "(lower(k), g)", "(g) WHERE n = 7", "(p, k DESC)"];
/// A statement that uses one of these is likely to be validated by pages.
const AWKWARD_INDEXES: &[&str] = &["(k COLLATE backwards)", "(twice(g))", "(v)"];

pub struct Schema {
    pub page_size: usize,
    pub tables: Vec<Table>,
    /// What every connection sets, the judge's too.
    pub pragmas: String,
    encoding: &'static str,
}

pub struct Table {
    pub name: String,
    pub kind: Kind,
    /// Its first rows have the even ids below this.
    pub span: i64,
    /// The highest rowid that anyone has inserted.
    pub newest: AtomicI64,
    pub has_text_keys: bool,
    pub key_padding: usize,
    pub longest_payload: usize,
    /// The table that `p` refers to, if only in the application's mind.
    pub parent: usize,
    has_counters: bool,
    /// Ends just before where `late` would be.
    columns: String,
    late: &'static str,
    /// The rest of its definition.
    constraints: String,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Serial,
    Autoincrement,
    HiddenRowid,
    WithoutRowid,
}

impl Schema {
    pub fn new(favours_hidden_rowids: bool, rng: &mut Rng) -> Self {
        use Kind::*;
        let kinds = match favours_hidden_rowids {
            true => [Serial, HiddenRowid, Autoincrement, HiddenRowid, HiddenRowid, HiddenRowid],
            false => [Serial, Serial, Autoincrement, Autoincrement, HiddenRowid, WithoutRowid],
        };
        let page_size = pick(rng, &[512, 512, 512, 512, 512, 1024, 1024, 4096, 4096, 65536]);
        let tables = (0..rng.usize(1..5))
            .map(|number| Table::new(number, pick(rng, &kinds), page_size.min(4096), rng))
            .collect();
        let pragmas = format!(
            "PRAGMA foreign_keys = {}; PRAGMA recursive_triggers = {}",
            rng.u32(..4) > 0,
            rng.u32(..4) == 0
        );
        let encoding = if rng.u32(..30) == 0 { pick(rng, &["UTF-16le", "UTF-16be"]) } else { "UTF-8" };
        // A database in UTF-16 is validated by pages, and so never has a loose id.
        Self { page_size, tables, pragmas, encoding: if favours_hidden_rowids { "UTF-8" } else { encoding } }
    }

    /// For tables with an `INTEGER PRIMARY KEY` that are made elsewhere, and have statements of their own.
    pub fn of_tables(names: &[&str], rng: &mut Rng) -> Self {
        let table = |name: &&str| Table {
            name: name.to_string(),
            newest: AtomicI64::new(0),
            ..Table::new(0, Kind::Serial, 512, rng)
        };
        let pragmas = "PRAGMA foreign_keys = off".into();
        Self { page_size: 512, tables: names.iter().map(table).collect(), pragmas, encoding: "UTF-8" }
    }

    /// Gives every table few rows, and the columns of `counters`.
    pub fn with_counters(mut self, rng: &mut Rng) -> Self {
        self.tables.truncate(pick(rng, &[1, 2, 2, 3]));
        self.tables.iter_mut().for_each(|table| table.add_counters(rng));
        Self { encoding: "UTF-8", ..self }
    }

    /// Makes the database, in one commit.
    pub fn setup(&self, rng: &mut Rng) -> String {
        let mut statements = Vec::new();
        for table in &self.tables {
            let Table { name, columns, constraints, late, .. } = table;
            statements.push(format!("CREATE TABLE {name}({columns}{constraints}"));
            statements.extend((rng.u32(..10) > 0).then(|| table.fill()));
            statements.push(format!("ALTER TABLE {name} ADD COLUMN {late}"));
            statements.extend((0..rng.usize(..4)).map(|slot| table.index(slot, false, rng)));
        }
        let trigger_count = pick(rng, &[0, 0, 1, 2, 4]);
        statements.extend((0..trigger_count).map(|slot| self.trigger(slot, rng)));
        statements.extend((rng.u32(..5) == 0).then(|| "ANALYZE".into()));
        format!(
            "PRAGMA page_size = {}; PRAGMA encoding = '{}'; PRAGMA foreign_keys = off; BEGIN;\n{};\nCOMMIT",
            self.page_size,
            self.encoding,
            statements.join(";\n")
        )
    }

    pub fn has_sequences(&self) -> bool {
        self.tables.iter().any(|table| table.kind == Kind::Autoincrement)
    }

    /// Statements after which every other statement still makes sense.
    pub fn change(&self, may_drop_tables: bool, rng: &mut Rng) -> Vec<String> {
        let (table, slot) = (&self.tables[rng.usize(..self.tables.len())], rng.usize(..4));
        let Table { name, columns, late, constraints, .. } = table;
        match rng.u32(..12) {
            0..3 => vec![table.index(slot, true, rng)],
            3..5 => vec![format!("DROP INDEX IF EXISTS {name}_{slot}")],
            5 => vec![format!("ALTER TABLE {name} ADD COLUMN c{} DEFAULT 7", rng.u32(..))],
            6 => vec![self.trigger(slot, rng)],
            7 | 8 => vec![format!("DROP TRIGGER IF EXISTS trigger_{slot}")],
            9 if may_drop_tables => vec![
                format!("DROP TABLE {name}"),
                format!("CREATE TABLE {name}({columns}, {late}{constraints}"),
                table.fill(),
            ],
            10 => vec![format!("REINDEX {name}")],
            _ => vec![format!("PRAGMA user_version = {}", rng.u16(..))],
        }
    }

    /// A trigger inserts only into later tables, so that none fires for ever.
    fn trigger(&self, slot: usize, rng: &mut Rng) -> String {
        let number = rng.usize(..self.tables.len());
        let (name, later) = (&self.tables[number].name, &self.tables[number + 1..]);
        if self.tables[number].has_counters && rng.u32(..4) > 0 {
            let definition = counters::trigger(&self.tables[number], later, rng);
            return format!("CREATE TRIGGER IF NOT EXISTS trigger_{slot} {definition}");
        }
        let (event, row) = pick(
            rng,
            &[
                ("AFTER INSERT", "new"),
                ("AFTER INSERT", "new"),
                ("AFTER UPDATE", "new"),
                ("BEFORE UPDATE OF n, k", "old"),
                ("AFTER DELETE", "old"),
                ("BEFORE DELETE", "old"),
            ],
        );
        let action = |rng: &mut Rng| {
            let refusal = pick(rng, &["ABORT, 'no'", "FAIL, 'no'", "IGNORE", "ROLLBACK, 'no'"]);
            let Some(other) = rng.choice(later).filter(|_| rng.u32(..6) > 0) else {
                return match (event, rng.bool()) {
                    ("AFTER INSERT", true) => format!("UPDATE {name} SET late = new.id WHERE id = new.id"),
                    _ => format!("SELECT RAISE({refusal}) FROM {name} WHERE id = {row}.g AND n = 3"),
                };
            };
            let (target, (id_column, id)) = (&other.name, other.id_for_trigger(row));
            match rng.u32(..7) {
                0 => format!("UPDATE {target} SET n = (n + {row}.n) % 10 WHERE id = {row}.g"),
                1 => format!("UPDATE {target} SET n = (n + 1) % 10 WHERE p = {row}.id"),
                2 => format!("DELETE FROM {target} WHERE id = {row}.id"),
                3 => format!("SELECT RAISE({refusal}) FROM {target} WHERE g = {row}.g AND n = 4"),
                4 => format!("INSERT INTO {target}({id_column} g, v) VALUES ({id} {row}.g, {row}.id)"),
                5 => format!("INSERT OR IGNORE INTO {target}({id_column} k, g) VALUES ({id} {row}.k, 1)"),
                _ => format!(
                    "INSERT INTO {target}({id_column} k, g) VALUES ({id} {row}.k, {row}.g) \
                     ON CONFLICT DO UPDATE SET n = (n + 1) % 10"
                ),
            }
        };
        let body: String = (0..rng.u32(1..3)).map(|_| action(rng) + "; ").collect();
        let condition = if rng.bool() { format!("WHEN {row}.n > 3") } else { String::new() };
        format!("CREATE TRIGGER IF NOT EXISTS trigger_{slot} {event} ON {name} {condition} BEGIN {body} END")
    }
}

impl Table {
    fn new(number: usize, kind: Kind, page_size: usize, rng: &mut Rng) -> Self {
        use Kind::*;
        let (id, constraints) = match kind {
            Serial => (pick(rng, &["INTEGER PRIMARY KEY", "INTEGER PRIMARY KEY ON CONFLICT REPLACE"]), ")"),
            Autoincrement => ("INTEGER PRIMARY KEY AUTOINCREMENT", ")"),
            HiddenRowid => (pick(rng, &["INT PRIMARY KEY", "UNIQUE", "INTEGER PRIMARY KEY DESC"]), ")"),
            WithoutRowid => pick(
                rng,
                &[
                    ("INTEGER PRIMARY KEY", ") WITHOUT ROWID"),
                    ("NUMERIC PRIMARY KEY DESC", ") WITHOUT ROWID"),
                    ("INTEGER UNIQUE", ", PRIMARY KEY(g, id)) WITHOUT ROWID"),
                    ("INTEGER UNIQUE", ", PRIMARY KEY(k DESC, g)) WITHOUT ROWID"),
                ],
            ),
        };
        let affinity = pick(rng, &["TEXT", "TEXT", "TEXT", "TEXT", "", "NUMERIC", "INTEGER", "REAL"]);
        let collation = pick(rng, &["", "", "", "COLLATE NOCASE", "COLLATE RTRIM"]);
        let clause =
            pick(rng, &["", "", "", "ON CONFLICT REPLACE", "ON CONFLICT IGNORE", "ON CONFLICT FAIL"]);
        let uniqueness = if rng.bool() { format!("UNIQUE {clause}") } else { String::new() };
        let parent = rng.usize(..=number);
        let actions = ["NO ACTION", "NO ACTION", "CASCADE", "CASCADE", "SET NULL", "SET DEFAULT", "RESTRICT"];
        // SQLite 3.40 overlooks a broken key of that kind if REPLACE is given a rowid, as it is by the judge.
        let may_refer_to_itself = kind == WithoutRowid || rusqlite::version_number() >= 3_041_000;
        let reference = match rng.u32(..if parent == number { 8 } else { 3 }) {
            0 | 1 if parent < number || may_refer_to_itself => format!(
                "REFERENCES t{parent}(id) ON DELETE {} ON UPDATE {} {}",
                pick(rng, &actions),
                pick(rng, &actions),
                pick(rng, &["", "DEFERRABLE INITIALLY DEFERRED"])
            ),
            _ => String::new(),
        };
        let generated =
            pick(rng, &["", "", "", "z AS (g * 2 + n),", "z AS (upper(k)) STORED,", "z AS (k || g) UNIQUE,"]);
        let columns = format!(
            "id {id}, k {affinity} {collation} {uniqueness}, {generated} g {}, \
             n INTEGER NOT NULL DEFAULT 0 CHECK (n < 12), p {} {reference}, v",
            pick(rng, &["INTEGER", "INTEGER", "INTEGER", "", "TEXT", "REAL"]),
            pick(rng, &["INTEGER", "INTEGER", ""]),
        );
        let span = pick(rng, &[10, 30, 30, 100, 100, 500]);
        Self {
            name: format!("t{number}"),
            kind,
            span,
            newest: AtomicI64::new(span),
            has_text_keys: affinity == "TEXT" || affinity.is_empty() && rng.bool(),
            key_padding: page_size * pick(rng, &[0, 0, 0, 2, 4, 4, 15]) / 40,
            longest_payload: page_size * pick(rng, &[1, 4, 10, 20, 100]) / 40,
            parent,
            has_counters: false,
            columns,
            late: pick(rng, &["late", "late DEFAULT 7", "late INTEGER DEFAULT '3'", "late TEXT DEFAULT 5"]),
            constraints: constraints.into(),
        }
    }

    fn add_counters(&mut self, rng: &mut Rng) {
        let is_strict = rng.u32(..4) == 0;
        if is_strict {
            let (id, rest) = match self.kind {
                Kind::Serial => ("INTEGER PRIMARY KEY", ") STRICT"),
                Kind::Autoincrement => ("INTEGER PRIMARY KEY AUTOINCREMENT", ") STRICT"),
                Kind::HiddenRowid => ("INT PRIMARY KEY", ") STRICT"),
                Kind::WithoutRowid => ("INTEGER PRIMARY KEY", ") STRICT, WITHOUT ROWID"),
            };
            self.columns =
                format!("id {id}, k ANY, g INT, n INT NOT NULL DEFAULT 0 CHECK (n < 12), p INT, v ANY");
            (self.late, self.constraints) = ("late INT DEFAULT 7", rest.into());
        }
        self.columns = format!("{}, {}", self.columns, counters::columns(is_strict, rng));
        (self.has_counters, self.span) = (true, pick(rng, &[6, 10, 30]));
        self.newest = self.span.into();
    }

    /// Whether `id` is the rowid.
    pub fn assigns_ids(&self) -> bool {
        matches!(self.kind, Kind::Serial | Kind::Autoincrement)
    }

    pub fn has_loose_ids(&self, ids: Ids) -> bool {
        match ids {
            Ids::Exact => false,
            Ids::Declared => self.kind == Kind::HiddenRowid && self.columns.contains("PRIMARY KEY"),
            Ids::Ordered | Ids::Loose => self.kind != Kind::WithoutRowid,
        }
    }

    /// The name of the rowid, or of the next best thing.
    pub fn rowid(&self) -> &'static str {
        if self.kind == Kind::WithoutRowid { "id" } else { "rowid" }
    }

    /// What leaves the rowid to SQLite, at the start of a list of columns and of a list of values. In a *batch*,
    /// SQLite may work out all the rows before it inserts any.
    pub fn new_rowid(&self, is_batch: bool) -> (String, String) {
        match self.kind {
            Kind::WithoutRowid => Default::default(),
            _ => ("/*[rowid,]*/".into(), format!("/*[new_id('{}', {is_batch}),]*/", self.name)),
        }
    }

    fn id_for_trigger(&self, row: &str) -> (String, String) {
        let (column, value) = self.new_rowid(false);
        if self.assigns_ids() { (column, value) } else { (column + "id,", format!("{value}{row}.id,")) }
    }

    fn index(&self, slot: usize, may_be_awkward: bool, rng: &mut Rng) -> String {
        let (kind, choices) = match rng.u32(..20) {
            0..3 => ("UNIQUE INDEX", UNIQUE_INDEXES),
            3 if may_be_awkward => ("INDEX", AWKWARD_INDEXES),
            10.. if self.has_counters => ("INDEX", counters::INDEXES),
            _ => ("INDEX", INDEXES),
        };
        format!("CREATE {kind} IF NOT EXISTS {0}_{slot} ON {0}{1}", self.name, pick(rng, choices))
    }

    fn fill(&self) -> String {
        let Self { name, span, key_padding, longest_payload, .. } = self;
        let key = match self.has_text_keys {
            true => format!("printf('k%03d%s', x, substr(hex(zeroblob({key_padding})), 1, {key_padding}))"),
            false => "x".into(),
        };
        format!(
            "INSERT OR IGNORE INTO {name}(id, k, g, n, p, v) \
             WITH RECURSIVE r(x) AS (SELECT 0 UNION ALL SELECT x + 2 FROM r WHERE x + 2 < {span}) \
             SELECT x, {key}, x / 6, x % 7, CASE WHEN x % 3 = 0 THEN x % 10 END, \
             zeroblob(x * 37 % {longest_payload}) FROM r"
        )
    }
}
