//! What the rounds of merges add to the schemas and statements: a few hot rows, whose columns are added to, set without
//! a look, and guarded.
//!
//! Each table gets the numbers `a`, `b`, `c` and `stock`, and a time `d`. Most values are small integers, so that a
//! guard's outcome often flips and a column is often set to what it holds. The rest are what a merge could get wrong.

use fastrand::Rng;
use pagefold_tests::Sql;
use rusqlite::Connection;
use rusqlite::types::Value;

use super::schema::{Kind, Table};
use super::statements::Author;
use crate::workload::pick;

const NUMBERS: &[&str] = &["a", "a", "a", "b", "b", "c", "stock", "late"];
const COLUMNS: &[&str] = &["a", "b", "c", "d", "d", "stock", "late"];
pub const INDEXES: &[&str] =
    &["(a)", "(d)", "(g, b)", "(g) WHERE stock > 2", "(k) WHERE b IS NULL", "(a + stock)", "(g)", "(p)"];
/// Sums of these overflow, or cross the size up to which integers are merged.
const LARGE: &[i64] =
    &[i64::MAX, i64::MAX - 2, i64::MIN, i64::MIN + 2, 1 << 62, (1 << 60) - 2, 2 - (1 << 60)];

/// The definitions of the further columns.
pub fn columns(is_strict: bool, rng: &mut Rng) -> String {
    let [b, c, d] = match is_strict {
        true => [&["INT", "ANY"][..], &["INT", "REAL", "TEXT", "ANY"], &["TEXT", "ANY"]],
        false => [&["INT", "", "NUMERIC"][..], &["INT", "REAL", "TEXT", ""], &["DATETIME", "TEXT", ""]],
    }
    .map(|types| pick(rng, types));
    let a =
        pick(rng, &["", "NOT NULL", "NOT NULL ON CONFLICT REPLACE", "CHECK (a < 9)", "CHECK (a <> b + 4)"]);
    let stock = pick(rng, &["", "CHECK (stock >= 0)", "CHECK (stock BETWEEN 0 AND 12)"]);
    let generated = pick(
        rng,
        &["", "", "", "", "w ANY AS (a + 1) STORED,", "w ANY AS (stock - a),", "w ANY AS (b) NOT NULL,"],
    );
    // Then `c` and `d` are on either side of the last column that can be merged.
    let filler_count = if rng.u32(..8) == 0 { rng.usize(51..55) } else { 0 };
    let filler: String = (0..filler_count).map(|number| format!("f{number} INT, ")).collect();
    let b_default = if generated.ends_with("NOT NULL,") { "1" } else { pick(rng, &["NULL", "1"]) };
    let journaled = if is_strict && keeps_rows_after_a_type_error() { ", j ANY AS (abs(0))" } else { "" };
    format!(
        "a INTEGER DEFAULT 0 {a}, {generated} b {b} DEFAULT {b_default}, stock INTEGER NOT NULL DEFAULT 5 {stock}, \
         {filler} c {c} DEFAULT 2, d {d} DEFAULT '2030-01-01'{journaled}"
    )
}

/// SQLite 3.40 opens no statement journal for the type errors of a STRICT table, so a statement that meets one keeps its
/// earlier rows, unless it calls a function. The judge's statements call `new_id`, and would differ in that from the
/// application's. So there every write to such a table is made to call one.
fn keeps_rows_after_a_type_error() -> bool {
    let db = Connection::open_in_memory().unwrap();
    db.run("CREATE TABLE t(n INT) STRICT; BEGIN");
    db.execute_batch("INSERT OR ROLLBACK INTO t VALUES (1), (0.5)").unwrap_err();
    db.number("SELECT count(*) FROM t") > 0
}

/// What follows `CREATE TRIGGER name`. A trigger changes only later tables, or another column, so none fires for ever.
pub fn trigger(table: &Table, later: &[Table], rng: &mut Rng) -> String {
    let name = &table.name;
    let message = if rusqlite::version_number() >= 3_047_000 { "old.d" } else { "'no'" };
    let (event, action) = match (rng.choice(later).map(|other| &other.name), rng.u32(..10)) {
        (Some(other), 0) => ("AFTER INSERT", format!("UPDATE {other} SET a = a + 1 WHERE id = new.g")),
        (Some(other), 1) => ("AFTER DELETE", format!("UPDATE {other} SET a = a - 1 WHERE id = old.g")),
        (Some(other), 2) => ("AFTER UPDATE", format!("UPDATE {other} SET a = new.a WHERE id = new.id")),
        (Some(other), 3) => {
            ("AFTER UPDATE", format!("UPDATE {other} SET b = b + new.a - old.a WHERE id = 2"))
        }
        (Some(other), 4) => (
            "BEFORE UPDATE",
            format!("UPDATE {other} SET stock = stock - 1 WHERE id = old.id AND stock > 0 AND old.a > 1"),
        ),
        (_, 0 | 5) => ("AFTER UPDATE OF a", format!("UPDATE {name} SET b = b + 1 WHERE id = new.id")),
        (_, 1 | 6) => ("BEFORE UPDATE OF a", format!("UPDATE {name} SET c = c + 1 WHERE id = old.id")),
        (_, 2 | 7) => {
            ("BEFORE UPDATE", "SELECT RAISE(IGNORE) WHERE new.stock < 2 AND new.stock < old.stock".into())
        }
        (_, 3 | 8) => ("AFTER UPDATE OF a", format!("SELECT RAISE(FAIL, {message}) WHERE new.a > 3")),
        _ => ("AFTER UPDATE", format!("SELECT RAISE(ABORT, 'no') FROM {name} WHERE id = new.id AND a = 4")),
    };
    format!("{event} ON {name} BEGIN {action}; END")
}

impl Author<'_> {
    /// An update or an upsert that may well be merged.
    pub fn merge(&mut self, table: &Table) -> String {
        let name = &table.name;
        let assignments: Vec<_> =
            (0..self.pick(&[1, 1, 2, 3])).map(|_| self.blind_assignment(table)).collect();
        let (assignments, guard) = (assignments.join(", "), self.guard());
        let statement = match self.shape.u32(..8) {
            0 if table.kind != Kind::HiddenRowid => format!(
                "INSERT INTO {name}(id, k, g) VALUES ({}, {}, {}) ON CONFLICT DO UPDATE SET {assignments} WHERE {guard}",
                self.hot_id(table),
                self.key(table),
                self.group(table)
            ),
            _ => {
                let clause = self.pick(&["", "", "", "", "OR IGNORE", "OR FAIL", "OR REPLACE"]);
                format!("UPDATE {clause} {name} SET {assignments} WHERE {} AND {guard}", self.hot_rows(table))
            }
        };
        match self.shape.u32(..12) {
            0 => format!("{statement} RETURNING {}", self.pick(COLUMNS)),
            1 => format!("{statement} RETURNING id"),
            _ => statement,
        }
    }

    /// Gives one column of a hot row a fresh value. Without this, a round's few other statements soon leave each column
    /// NULL, or far from every guard's limit.
    pub fn stir(&mut self, table: &Table) -> String {
        let column = pick(self.dice, COLUMNS);
        format!("UPDATE {} SET {column} = {} WHERE id = {}", table.name, self.stored(), self.hot_id(table))
    }

    /// Sets one row's time. Two of these often cancel out, and leave its page as it was.
    pub fn touch(&mut self) -> String {
        format!("UPDATE t0 SET d = {} WHERE id = 2", self.time())
    }

    /// A query that looks at only some columns.
    pub fn peek(&mut self, table: &Table) -> String {
        let column = self.pick(COLUMNS);
        let shown = match self.shape.u32(..8) {
            0 => "id".into(),
            1 => format!("typeof({column})"),
            2 => format!("max({column})"),
            _ => column.into(),
        };
        format!("SELECT {shown} FROM {} WHERE {} AND {}", table.name, self.hot_rows(table), self.guard())
    }

    fn blind_assignment(&mut self, table: &Table) -> String {
        let (number, other) = (self.pick(NUMBERS), self.pick(NUMBERS));
        let value = match self.shape.u32(..44) {
            0..8 => format!("{number} + {}", self.amount()),
            8..11 => format!("{number} - {}", self.amount()),
            11 => format!("{} + {number}", self.amount()),
            12 => format!("{} - {number}", self.amount()),
            13 => format!("{number} + {0} - {0}", self.amount()),
            14..17 => format!("coalesce({number}, 0) + {}", self.amount()),
            17 => self.pick(&[number, other]).into(),
            18 => format!("{number} + {other}"),
            19 => format!("{other} + 1"),
            20 => format!("max({other}, {})", self.stored()),
            21 => format!("CASE WHEN {number} < 4 THEN {number} + 1 ELSE 0 END"),
            // The dry run can't tell which way this goes.
            22 => format!("CASE WHEN twice(id) > 4 THEN {number} + 1 ELSE {} END", self.stored()),
            23 => {
                format!("(SELECT {number} FROM {} WHERE id = {}) + 1", self.table().name, self.hot_id(table))
            }
            24 => format!("CAST({number} + 1 AS {})", self.pick(&["INT", "TEXT", "NUMERIC"])),
            25..32 => self.stored(),
            32..35 => return format!("stock = stock {} 1", self.pick(&["-", "-", "+"])),
            35..39 => return format!("d = {}", self.time()),
            39 => return format!("d = printf('%s at %s', {other}, substr(date('now'), 1, 1))"),
            40 => return format!("d = {other}"),
            41 => return format!("v = {}", self.payload(table)),
            42 => return format!("p = {}", self.parent(table)),
            _ => return format!("{number} = {}", self.amount()),
        };
        format!("{number} = {value}")
    }

    fn guard(&mut self) -> String {
        let (number, operator) =
            (self.pick(NUMBERS), self.pick(&["<", "<=", ">", ">=", "=", "<>", "IS NOT"]));
        match self.shape.u32(..24) {
            0..3 => format!("stock >= {}", self.amount()),
            3 => format!("stock - {} >= 0", self.amount()),
            4 | 5 => format!("{number} {operator} {}", self.stored()),
            6 => format!("{} {operator} {number} + 1", self.stored()),
            7 => format!("{number} {operator} {}", self.pick(NUMBERS)),
            8 | 12 => format!("{} IS {} NULL", self.pick(COLUMNS), self.pick(&["", "NOT"])),
            9 => format!("({number}, stock) < ({}, 5)", self.stored()),
            10 => format!("{number} IN (0, 1, {})", self.stored()),
            11 => format!("d < {}", self.time()),
            _ => "true".into(),
        }
    }

    fn hot_rows(&mut self, table: &Table) -> String {
        match self.shape.u32(..10) {
            0 => format!("id BETWEEN {0} AND {0} + 3", self.hot_id(table)),
            1 => format!("id IN ({}, {})", self.hot_id(table), self.hot_id(table)),
            2 => format!("g = {}", self.group(table)),
            _ => format!("id = {}", self.hot_id(table)),
        }
    }

    fn hot_id(&mut self, table: &Table) -> String {
        let id = pick(self.dice, &[2, 2, 2, 2, 0, 4]);
        if self.dice.u32(..8) == 0 { self.id(table) } else { self.bind(Value::Integer(id)) }
    }

    /// What is added to a column.
    fn amount(&mut self) -> String {
        let value = match self.dice.u32(..60) {
            0 => Value::Integer(pick(self.dice, LARGE)),
            1 => pick(self.dice, &[0.1, 1.0]).into(),
            2 => pick(self.dice, &[Some("1"), Some("x"), None]).map(String::from).into(),
            _ => Value::Integer(self.dice.i64(-2..3)),
        };
        self.bind(value)
    }

    /// What a column is set to.
    fn stored(&mut self) -> String {
        let value = match self.dice.u32(..30) {
            0 | 1 => Value::Integer(pick(self.dice, LARGE)),
            2 => pick(self.dice, &[0.1, 2.0, 1e19]).into(),
            3 | 4 => Value::Text(pick(self.dice, &["3", "3.5", "x", ""]).into()),
            5..9 => Value::Null,
            _ => Value::Integer(self.dice.i64(0..5)),
        };
        self.bind(value)
    }

    fn time(&mut self) -> String {
        let time = format!("2030-01-01 00:00:0{}", self.dice.u32(..4));
        self.bind(Value::Text(time))
    }
}
