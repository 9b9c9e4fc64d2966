//! Random schemas, and random statements for them.
//!
//! No statement's result may depend on the plan that SQLite chooses for it.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use fastrand::Rng;
use rusqlite::Connection;
use rusqlite::functions::FunctionFlags;

/// The tables of a round. Each has a number `id`, a text `k` made from it, a counter `n` and a blob `v`.
pub struct Workload {
    page_size: usize,
    tables: Vec<Table>,
    /// Picks the row that everyone probes for a while. One that stayed would soon leave its interior page.
    focus: AtomicU64,
}

struct Table {
    name: String,
    definition: String,
    /// Ids are below this. With few, trees are shallow and keep changing their depth.
    ids: u64,
    /// Keys are up to this long. Long ones make deep trees, with many of their entries in interior pages.
    key_length: usize,
    blob_length: usize,
    has_rowids: bool,
}

/// What a transaction is made of.
#[derive(Clone, Copy)]
pub enum Mix {
    Reads,
    Anything,
    /// Statements that can stop at an entry of an interior page, and ones that move or delete such entries.
    Probes,
    /// Small changes that are likely to split or join a few leaves, and to leave the others alone.
    Splits,
    /// Reads and writes of the ends of a few long rows.
    Tails,
    /// Work at the end of a table. There SQLite adds a leaf without touching the one before it.
    Appends,
}

pub const MIXES: [Mix; 8] = [
    Mix::Reads,
    Mix::Anything,
    Mix::Anything,
    Mix::Probes,
    Mix::Splits,
    Mix::Splits,
    Mix::Tails,
    Mix::Appends,
];

impl Workload {
    pub fn new(rng: &mut Rng) -> Self {
        let page_size = pick(rng, &[512, 512, 512, 1024, 4096]);
        let tables = (0..rng.usize(1..5)).map(|number| Table::new(number, page_size, rng)).collect();
        Self { page_size, tables, focus: AtomicU64::new(0) }
    }

    pub fn page_size(&self) -> usize {
        self.page_size
    }

    /// Creates the tables, and fills them by half.
    pub fn setup(&self) -> Vec<String> {
        let steps = |table: &Table| [table.definition.clone(), table.fill(0, table.ids, 2, 0)];
        self.tables.iter().flat_map(steps).collect()
    }

    /// A query for each thing that the database holds.
    pub fn contents(&self) -> impl Iterator<Item = String> {
        let tables = self.tables.iter().map(|table| format!("SELECT * FROM {}", table.name));
        tables.chain(["SELECT name, sql FROM sqlite_schema".into(), "PRAGMA user_version".into()])
    }

    /// A query that is likely to have several rows, which often change.
    pub fn scan(&self, rng: &mut Rng) -> String {
        format!("SELECT * FROM {} WHERE k < '00030'", self.table(rng).name)
    }

    pub fn statement(&self, mix: Mix, rng: &mut Rng) -> String {
        let (table, low) = (self.table(rng), rng.u64(..20));
        match (mix, rng.u32(..100)) {
            (Mix::Reads, _) | (Mix::Anything, ..20) => table.query(rng),
            (Mix::Anything, ..80) | (Mix::Probes | Mix::Appends, ..40) => table.edit_row(rng),
            (Mix::Anything, ..95) => table.edit_range(rng),
            (Mix::Anything, _) => table.copy_from(self.table(rng), rng),
            (Mix::Probes, _) => self.probe(rng),
            (Mix::Tails, ..50) => table.overwrite(&table.range(low, low + 2, rng), rng),
            (Mix::Tails, _) => {
                format!("SELECT v FROM {} WHERE {}", table.name, table.range(low, low + 4, rng))
            }
            (Mix::Appends, _) => table.at_end(rng),
            (Mix::Splits, _) => table.fill_or_thin(rng),
        }
    }

    /// Grows a table and takes the rows out again. That may leave every page as it was.
    pub fn round_trip(&self, rng: &mut Rng) -> Vec<String> {
        let (table, length) = (self.table(rng), rng.usize(..8 * self.page_size));
        let name = &table.name;
        vec![
            format!("INSERT INTO {name}(id, k, n, v) VALUES (-1, '', 0, filler(0, {length}))"),
            format!("DELETE FROM {name} WHERE k = ''"),
        ]
    }

    /// Statements that leave every table in place.
    pub fn schema_change(&self, rng: &mut Rng) -> Vec<String> {
        let (table, other) = (self.table(rng), self.table(rng));
        let name = &table.name;
        let columns = pick(rng, &["n", "n, k", "k DESC, v"]);
        match rng.u32(..9) {
            0 | 1 => vec![format!("CREATE INDEX IF NOT EXISTS {name}_i ON {name}({columns})")],
            2 => vec![format!("DROP INDEX IF EXISTS {name}_i")],
            3 => vec![format!("ALTER TABLE {name} ADD COLUMN c{} DEFAULT 7", rng.u32(..))],
            4 => vec![format!("DROP TABLE {name}"), table.definition.clone(), table.fill(0, table.ids, 3, 1)],
            5 if other.name > *name => vec![format!(
                "CREATE TRIGGER IF NOT EXISTS {name}_t AFTER DELETE ON {name} \
                 BEGIN UPDATE {} SET n = n + 1 WHERE k = {}; END",
                other.name,
                other.key("old.id")
            )],
            5 | 6 => vec![format!("DROP TRIGGER IF EXISTS {name}_t")],
            7 => vec![format!("REINDEX {name}")],
            _ => vec![format!("PRAGMA user_version = {}", rng.u16(..))],
        }
    }

    fn probe(&self, rng: &mut Rng) -> String {
        if rng.u32(..10) == 0 {
            self.focus.store(rng.u64(..), Relaxed);
        }
        let mut shared = Rng::with_seed(self.focus.load(Relaxed));
        let table = self.table(&mut shared);
        // Tables start with their even ids.
        table.probe(shared.u64(..table.ids) & !1, rng)
    }

    fn table(&self, rng: &mut Rng) -> &Table {
        &self.tables[rng.usize(..self.tables.len())]
    }
}

impl Table {
    fn new(number: usize, page_size: usize, rng: &mut Rng) -> Self {
        let name = format!("t{number}");
        // An actor pauses inside this collation, and so between the pages of one seek.
        let k = pick(rng, &["k TEXT", "k TEXT COLLATE RTRIM"]);
        let kind = rng.u32(..8);
        let definition = match kind {
            0 => format!("CREATE TABLE {name}(id INTEGER PRIMARY KEY AUTOINCREMENT, {k} UNIQUE, n, v)"),
            1..4 => format!("CREATE TABLE {name}(id INTEGER PRIMARY KEY, {k} UNIQUE, n, v)"),
            _ => format!("CREATE TABLE {name}(id, {k} PRIMARY KEY, n, v) WITHOUT ROWID"),
        };
        let has_rowids = kind < 4;
        let blob_length = page_size * pick(rng, if has_rowids { &[1, 20, 100] } else { &[0, 1, 1, 40] }) / 40;
        let key_length = page_size / pick(rng, &[40, 10, 7, 7, 3]);
        Self {
            name,
            definition,
            ids: pick(rng, &[30, 100, 300, 1000, 1000, 2000]),
            key_length,
            blob_length,
            has_rowids,
        }
    }

    /// The key that goes with an id. Keys are in the order of their ids, and differ in length.
    fn key(&self, id: impl std::fmt::Display) -> String {
        format!("printf('%05d%.*c', {id}, {0} - {id} * 7 % {1}, '_')", self.key_length, self.key_length / 2)
    }

    fn blob(&self, rng: &mut Rng) -> String {
        format!("filler({}, {})", rng.u16(..), rng.usize(..=self.blob_length))
    }

    /// Picks out the ids from `low` up to `high`, in either of the table's trees.
    fn range(&self, low: u64, high: u64, rng: &mut Rng) -> String {
        if self.has_rowids && rng.bool() {
            format!("id >= {low} AND id < {high}")
        } else {
            format!("k >= '{low:05}' AND k < '{high:05}'")
        }
    }

    fn span(&self, rng: &mut Rng) -> (u64, u64) {
        let (low, longest) = (rng.u64(..self.ids), pick(rng, &[4, 4, 12, 12, 12, 40, self.ids]));
        (low, (low + rng.u64(1..=longest)).min(self.ids))
    }

    fn row(&self, id: u64, rng: &mut Rng) -> String {
        format!(
            "{}(id, k, n, v) VALUES ({id}, {}, {}, {})",
            self.name,
            self.key(id),
            rng.u8(2..9),
            self.blob(rng)
        )
    }

    fn fill(&self, low: u64, high: u64, step: u64, seed: u16) -> String {
        format!(
            "INSERT OR IGNORE INTO {}(id, k, n, v) \
             WITH RECURSIVE r(x) AS (SELECT {low} UNION ALL SELECT x + {step} FROM r WHERE x + {step} < {high}) \
             SELECT x, {}, 2, filler(x + {seed}, (x + {seed}) * 37 % {}) FROM r",
            self.name,
            self.key("x"),
            self.blob_length + 1
        )
    }

    fn query(&self, rng: &mut Rng) -> String {
        let (name, (low, high)) = (&self.name, self.span(rng));
        match rng.u32(..40) {
            0 => format!("SELECT count(*) FROM {name}"),
            1 => format!("SELECT count(*), total(id) FROM {name} WHERE n = {}", rng.u8(2..9)),
            2..6 => format!("SELECT {}(k) FROM {name}", pick(rng, &["min", "max"])),
            6..10 => format!("SELECT k FROM {name} WHERE k < '{high:05}' ORDER BY k DESC LIMIT 3"),
            10..20 => format!("SELECT * FROM {name} WHERE {}", self.range(low, high, rng)),
            _ => format!("SELECT * FROM {name} WHERE k = {}", self.key(low)),
        }
    }

    fn probe(&self, id: u64, rng: &mut Rng) -> String {
        let name = &self.name;
        match rng.u32(..10) {
            0..3 => format!("INSERT OR IGNORE INTO {}", self.row(id, rng)),
            3..7 => format!("SELECT {} IN (SELECT k FROM {name})", self.key(id)),
            7 => format!(
                "INSERT INTO {} ON CONFLICT DO UPDATE SET n = n % 7 + 2 RETURNING n",
                self.row(id, rng)
            ),
            _ => format!("DELETE FROM {name} WHERE k = {}", self.key(id)),
        }
    }

    /// A row that keeps its length is overwritten in place, which may touch only its last overflow page.
    fn overwrite(&self, rows: &str, rng: &mut Rng) -> String {
        format!("UPDATE {} SET v = filler({}, length(v)) WHERE {rows}", self.name, rng.u16(..))
    }

    fn edit_row(&self, rng: &mut Rng) -> String {
        let (name, id) = (&self.name, rng.u64(..self.ids));
        let this = self.range(id, id + 1, rng);
        match rng.u32(..20) {
            0..3 => format!("INSERT INTO {}", self.row(id, rng)),
            3..6 => format!("INSERT OR IGNORE INTO {}", self.row(id, rng)),
            6..8 => format!("REPLACE INTO {}", self.row(id, rng)),
            8..11 => format!("INSERT INTO {} ON CONFLICT DO UPDATE SET n = n + 1", self.row(id, rng)),
            11..14 => format!("UPDATE {name} SET v = {} WHERE {this}", self.blob(rng)),
            14 => self.overwrite(&this, rng),
            15 => format!("UPDATE {name} SET n = n + 1 WHERE {this} RETURNING n"),
            _ => format!("DELETE FROM {name} WHERE {this}"),
        }
    }

    fn at_end(&self, rng: &mut Rng) -> String {
        let (name, last) = (&self.name, if self.has_rowids { "id" } else { "k" });
        match rng.u32(..10) {
            0..4 => format!(
                "INSERT OR IGNORE INTO {name}(k, n, v) VALUES ({} || '+', 2, {}) RETURNING id",
                self.key(rng.u64(..self.ids)),
                self.blob(rng)
            ),
            4..9 => format!("SELECT max({last}) FROM {name}"),
            _ => format!("DELETE FROM {name} WHERE {last} = (SELECT max({last}) FROM {name})"),
        }
    }

    fn fill_or_thin(&self, rng: &mut Rng) -> String {
        let low = rng.u64(..self.ids);
        let high = low + rng.u64(2..9);
        match rng.bool() {
            true => self.fill(low, high, 1, rng.u16(..)),
            false => format!("DELETE FROM {} WHERE {}", self.name, self.range(low, high, rng)),
        }
    }

    fn edit_range(&self, rng: &mut Rng) -> String {
        let (name, (low, high)) = (&self.name, self.span(rng));
        let these = self.range(low, high, rng);
        match rng.u32(..100) {
            0 => format!("DELETE FROM {name}"),
            1..35 => format!("DELETE FROM {name} WHERE {these}"),
            35..50 => format!("UPDATE {name} SET v = {}, n = n + 1 WHERE {these}", self.blob(rng)),
            _ => self.fill(low, high, rng.u64(1..3), rng.u16(..)),
        }
    }

    /// A write that depends on a read elsewhere.
    fn copy_from(&self, source: &Self, rng: &mut Rng) -> String {
        let (low, high) = source.span(rng);
        format!(
            "UPDATE {} SET n = (SELECT total(n) % 100 FROM {} WHERE {}) WHERE k = {}",
            self.name,
            source.name,
            source.range(low, high, rng),
            self.key(rng.u64(..self.ids))
        )
    }
}

/// Defines `filler(seed, length)`: bytes that look like b-tree pages and links wherever a page cuts them.
/// The seed shows only in the last two.
pub fn define_filler(db: &Connection) {
    let flags = FunctionFlags::SQLITE_DETERMINISTIC | FunctionFlags::SQLITE_INNOCUOUS;
    let filler = db.create_scalar_function("filler", 2, flags, |call| {
        let (seed, length) = (call.get::<u32>(0)?, call.get::<u32>(1)? as usize);
        let (mut rng, mut bytes) = (Rng::with_seed(length as u64), Vec::new());
        while bytes.len() < length {
            bytes.extend([pick(&mut rng, &[2, 5, 10, 13]), 0, 0, 0, 1, 1, 0xf0, 0]);
            bytes.extend(rng.u32(2..2000).to_be_bytes());
            bytes.extend([1, 0xf0]);
        }
        bytes.truncate(length);
        bytes.iter_mut().rev().zip((seed as u16).to_le_bytes()).for_each(|(byte, new)| *byte = new);
        Ok(bytes)
    });
    filler.unwrap();
}

pub fn pick<T: Copy>(rng: &mut Rng, choices: &[T]) -> T {
    choices[rng.usize(..choices.len())]
}
